// Package council is how peers and clients ask things of the stewards, when
// any one steward may be dead, behind or lying.
package council

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// Timeout bounds one call to a steward.
	Timeout = wire.SubmitWait + time.Second
	// seedTimeout allows a distant seed a few round trips.
	seedTimeout = 2 * time.Second
	// hedge is how long one steward has before the next is asked as well.
	hedge = 400 * time.Millisecond
)

// Any asks the stewards in turn, from a random one, and returns the first reply
// that check accepts. Check may be nil. If all fail, the error wraps a
// wire.Reason only if so many gave it that one of them is honest.
func Any[R wire.Message](link rpc.Link, v *proof.Verifier, request wire.Message, check func(R) error) (R, error) {
	stewards := v.Council()
	var failures []error
	for first, asked := anySeat(link, stewards), 0; len(failures) < len(stewards) && link.Err() == nil; {
		wait := Timeout
		if asked < len(stewards) {
			link.Ask(stewards[(first+asked)%len(stewards)].Contact, request, Timeout)
			asked, wait = asked+1, hedge
		}
		a, ok := link.Next(link.Now().Add(wait))
		if !ok && wait == Timeout {
			break
		}
		if !ok || a.Request != request {
			continue
		}
		reply, err := rpc.As[R](a)
		if err == nil && check != nil {
			err = check(reply)
		}
		if err == nil {
			return reply, nil
		}
		failures = append(failures, err)
		if verdict(stewards, failures) != nil && !errors.Is(err, wire.ErrMissing) && !errors.Is(err, wire.ErrBusy) {
			break
		}
	}
	var none R
	if err := verdict(stewards, failures); err != nil {
		return none, err
	}
	return none, fmt.Errorf("%w from the stewards: %v", rpc.ErrUnreachable, errors.Join(append(failures, link.Err())...))
}

// answersTo yields the answers to a request that so many nodes have just been sent, until all have come or the time is up.
func answersTo(link rpc.Link, request wire.Message, asked int, timeout time.Duration) iter.Seq[rpc.Answer] {
	return func(yield func(rpc.Answer) bool) {
		for until := link.Now().Add(timeout); asked > 0; {
			a, ok := link.Next(until)
			if ok && a.Request != request {
				continue
			}
			if asked--; !ok || !yield(a) {
				return
			}
		}
	}
}

// anySeat spreads callers over the stewards. It draws on the link's clock, so that a simulated run can be replayed.
func anySeat(link rpc.Link, stewards proof.Council) int {
	return rand.New(rand.NewPCG(uint64(link.Now().UnixNano()), 0)).IntN(len(stewards))
}

func verdict(stewards proof.Council, failures []error) error {
	given := make(map[wire.Reason]int)
	for _, err := range failures {
		if reason := wire.Reason(0); errors.As(err, &reason) {
			given[reason]++
			if given[reason] > stewards.Faults() {
				return err
			}
		}
	}
	return nil
}

// Submit hands a transaction to some steward. Success is only that steward's
// word, so look for the effect, and submit again if it does not come.
func Submit(link rpc.Link, v *proof.Verifier, tx *record.Tx, wait bool) error {
	_, err := Any[*wire.Done](link, v, &wire.Submit{Tx: *tx, Wait: wait}, nil)
	return err
}

// Follow teaches v the successions that the stewards know of. It fails only if none of them answers.
// If too few do, they may have been replaced, so it also asks the seeds.
func Follow(link rpc.Link, v *proof.Verifier) error {
	known, request := v.Council(), &wire.AskLedger{AfterReport: math.MaxUint64}
	for _, s := range known {
		link.Ask(s.Contact, request, Timeout)
	}
	answered, failures := 0, error(nil)
	for until := link.Now().Add(Timeout); answered < known.Quorum() && link.Waiting() > 0; {
		a, ok := link.Next(until)
		if !ok {
			break
		}
		if a.Request != request {
			continue
		}
		reply, err := rpc.As[*wire.Ledger](a)
		if err == nil {
			err = v.Follow(reply.Successions)
		}
		if failures = errors.Join(failures, err); err == nil {
			answered++
		}
	}
	if answered < known.Quorum() && followSeeds(link, v) {
		return Follow(link, v)
	}
	if answered == 0 {
		return fmt.Errorf("no steward answered: %w", errors.Join(failures, link.Err(), rpc.ErrUnreachable))
	}
	return nil
}

// followSeeds reports whether one of the genesis's seeds has shown a succession that v lacked.
func followSeeds(link rpc.Link, v *proof.Verifier) bool {
	seeds, request := v.Genesis().Seeds, &wire.Locate{Successions: len(v.Successions())}
	for _, seed := range seeds {
		link.Ask(seed, request, seedTimeout)
	}
	for a := range answersTo(link, request, len(seeds), seedTimeout) {
		if reply, err := rpc.As[*wire.Located](a); err == nil && v.Follow(reply.Successions) == nil && len(v.Successions()) > request.Successions {
			return true
		}
	}
	return false
}

// Collection returns the registry's entry for a collection, or wire.ErrUnregistered.
// An old entry is as genuine as a new one, and an honest steward may be far behind. So it takes
// the newest from a quorum, which has an honest steward in common with the signers of any entry.
func Collection(link rpc.Link, v *proof.Verifier, owner proof.Key) (*record.Collection, error) {
	stewards, request := v.Council(), &wire.FetchCollection{Owner: owner}
	for _, s := range stewards {
		link.Ask(s.Contact, request, Timeout)
	}
	var newest *record.Collection
	for heard, until := 0, link.Now().Add(Timeout); heard < stewards.Quorum(); {
		if link.Waiting() == 0 || link.Err() != nil || !link.Now().Before(until) {
			return nil, fmt.Errorf("%w from the stewards: only %d showed the collection's entry", rpc.ErrUnreachable, heard)
		}
		a, ok := link.Next(until)
		if !ok || a.Request != request {
			continue
		}
		page, err := rpc.As[*wire.Collections](a)
		if errors.Is(err, wire.ErrUnregistered) {
			heard++
		} else if err == nil && len(page.Collections) == 1 && page.Collections[0].Owner == owner && page.Collections[0].Check(v) == nil {
			heard++
			if newest == nil || page.Collections[0].Version > newest.Version {
				newest = &page.Collections[0].Collection
			}
		}
	}
	if newest == nil {
		return nil, wire.ErrUnregistered
	}
	return newest, nil
}
