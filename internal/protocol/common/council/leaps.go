package council

import (
	"fmt"
	"math"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Leaps returns where the ledger's date has leapt, by the word of a quorum of the stewards. Its date is the earliest that any has told, so the ledger has reached it.
// The reply is empty if too few of them run a release that can tell, and the network is then below level 8.
func Leaps(link rpc.Link, v *proof.Verifier) (*wire.Leaps, error) {
	stewards := v.Council()
	asked, err := stewards, error(nil)
	if record.FirstLevel(v.Genesis()) < record.Level8 {
		if asked, err = supporting(link, stewards, record.Level8); len(asked) < stewards.Quorum() {
			return new(wire.Leaps), err
		}
	}
	earliest := proof.Time(math.MaxInt64)
	told, err := concurAmong(link, asked, stewards.Quorum(), new(wire.AskLeaps), nil, func(m *wire.Leaps) proof.Hash {
		earliest = min(earliest, m.Date)
		return proof.Digest("reply", &wire.Leaps{Level: m.Level, Leaps: m.Leaps})
	})
	if err != nil {
		return nil, err
	}
	return &wire.Leaps{Level: told.Level, Leaps: told.Leaps, Date: earliest}, nil
}

// supporting returns the stewards that say that their release supports a level, or all of them once an honest one says that it is in force.
// It fails if it has heard too few to know whether the level is in force.
func supporting(link rpc.Link, stewards proof.Council, level record.Level) (able proof.Council, _ error) {
	request := &wire.AskLedger{AfterReport: math.MaxUint64, WithLevels: true}
	for _, s := range stewards {
		link.Ask(s.Contact, request, Timeout)
	}
	risen, below := 0, 0
	for a := range answersTo(link, request, len(stewards), Timeout) {
		reply, err := rpc.As[*wire.Ledger](a)
		if err != nil || reply.Levels == nil {
			continue
		}
		if reply.Levels.Now < level {
			below++
		} else if risen++; risen > stewards.Faults() {
			return stewards, nil
		}
		if reply.Levels.Runs.Supports >= level {
			able = append(able, stewards[stewards.Seat(a.From.ID)])
		}
		if len(able) >= stewards.Quorum() || risen+below-len(able) > len(stewards)-stewards.Quorum() {
			return able, nil
		}
	}
	if below <= stewards.Faults() {
		return nil, fmt.Errorf("%w from the stewards: only %d showed the level", rpc.ErrUnreachable, risen+below)
	}
	return able, nil
}
