package quorum

import (
	"errors"
	"fmt"
	"strings"

	"lanternpost.org/lanternpost/internal/protocol/common/seats"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// overdraftSetbacks makes a write wait about a second for the few members that can second it. Each failed try leaves them a copy.
const overdraftSetbacks = 5

func lacksRoom(err error) bool { return errors.Is(err, wire.ErrQuota) || errors.Is(err, wire.ErrFull) }

// nameTheFull adds to a write's failure which members have said that their disks are full.
// They may be too few to be believed, so it does not change what kind of error that is.
func (w *write) nameTheFull(err error) error {
	if err == nil || errors.Is(err, ErrConflict) {
		return err
	}
	var ids []string
	for _, id := range w.full {
		if w.route.Charter.Seat(id) >= 0 {
			ids = append(ids, id.Short())
		}
	}
	if len(ids) == 0 {
		return err
	}
	return fmt.Errorf("%w; these members say that their disks are full: %s", err, strings.Join(ids, ", "))
}

// overdraw gets votes for a pending change that there is no room for, so that a prune or a delete can follow it.
// The members that have it pending vote first, and the others go by their votes. If f or fewer have it, the
// write reserves again, and does without those.
func (w *write) overdraw(change proof.Change, bytes []byte, under *proof.Reservation) (v proof.Verified, err error) {
	route, first := w.route, w.propose(under.Bid, change, under)
	first.Bytes, first.Finishing = bytes, new(proof.Quorum) // a draft would be refused
	w.setbacks = max(w.setbacks, overdraftSetbacks)
	seconded := *first
	if seconded.Finishing, err = w.seconds(first); err == nil && w.route == route {
		v, err = w.collect(&seconded)
	} else if err == nil {
		err = errNotOpen
	}
	return v, err
}

// seconds gets f+1 votes.
func (w *write) seconds(request *wire.Propose) (*proof.Quorum, error) {
	var voters seats.Set
	votes, members, digest := new(proof.Quorum), w.route.Charter.Members, proof.VoteDigest(request.Proposal.Hash())
	return votes, w.roundOf(w.genesis.Faults()+1, func(int) wire.Message { return request }, func(seat int, reply wire.Message) seats.Set {
		if vote, ok := reply.(*wire.Vote); ok && members[seat].VotingKey.Signed(digest, vote.Signature) {
			votes.Add(seat, vote.Signature)
			voters.Add(seat)
		}
		return voters
	})
}
