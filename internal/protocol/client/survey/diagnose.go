package survey

import (
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// The causes for which a call can fail.
var (
	ErrOffline  = errors.New("nobody answers, not even the stewards; check this machine's connection, and that its genesis file is a recent one")
	ErrStewards = errors.New("the stewards are not working")
	ErrCohort   = errors.New("the block's cohort is not working")
)

// NoPeer marks a cause that was found with no sign of any peer: none has answered, and no working council takes any for live.
type NoPeer struct{ Cause error }

func (n NoPeer) Error() string { return n.Cause.Error() }
func (n NoPeer) Unwrap() error { return n.Cause }

// seedsProbed is enough that one of them is likely to be up.
const seedsProbed = 4

// Diagnose asks the stewards and a cohort how they are, all at once, and returns why a call
// to that cohort cannot succeed, or nil if it sees no reason. It goes by the answers that have
// come when the link ends. Without members, it diagnoses a call that needs only the stewards.
func (s Surveyor) Diagnose(link rpc.Link, block proof.BlockID, members []proof.Contact) (cause error) {
	g, l := s.Verifier.Genesis(), &ledger{council: s.Verifier.Council()}
	for _, steward := range l.council {
		link.Ask(steward.Contact, &wire.AskLedger{AfterReport: noReports}, askTimeout)
	}
	for _, member := range members {
		link.Ask(member, &wire.Query{Block: block}, askTimeout)
	}
	awaited := link.Waiting()
	for _, seed := range g.Seeds[:min(len(g.Seeds), seedsProbed)] { // only to tell whether the caller's own line works
		link.Ask(seed, &wire.Locate{Block: block}, askTimeout)
	}
	var anyone, anyPeer bool
	defer func() {
		if cause != nil && !anyPeer && (!errors.Is(cause, ErrCohort) || l.live() == 0) {
			cause = NoPeer{cause}
		}
	}()
	var answering, open int
	for until := link.Now().Add(2 * askTimeout); awaited > 0 || !anyone && link.Waiting() > 0; { // a cookie may take as long as the answer
		a, ok := link.Next(until)
		if !ok {
			break
		}
		awaited -= count(!rpc.Is[*wire.Locate](a.Request))
		if a.Reply != nil || errors.As(a.Err, new(*wire.Failure)) {
			anyone, anyPeer = true, anyPeer || !rpc.Is[*wire.AskLedger](a.Request)
		}
		switch reply := a.Reply.(type) {
		case *wire.Ledger:
			if l.council.Seat(a.From.ID) >= 0 {
				l.heard, l.replies = append(l.heard, l.council[l.council.Seat(a.From.ID)]), append(l.replies, reply)
			}
		case *wire.Head:
			answering++
			if reply.Open {
				open++
			}
		}
		if open >= g.Threshold {
			return nil
		}
	}
	switch stewards := l.stewardship(g, l.council); {
	case !anyone:
		return ErrOffline
	case stewards.Stewards < stewards.Quorum:
		return fmt.Errorf("%w: only %d of the %d answer, and it takes %d to keep the network writing", ErrStewards, stewards.Stewards, stewards.Council, stewards.Quorum)
	case stewards.stalled(g):
		return fmt.Errorf("%w: their ledger is stuck, so no new term can begin", ErrStewards)
	case len(members) == 0:
		return nil
	case answering >= g.Threshold && stewards.Stewards-stewards.CutOff < stewards.Quorum: // stewards do not hear dead peers either
		return fmt.Errorf("%w: only %d of the %d hear most peers and the other stewards, and it takes %d to keep the network writing",
			ErrStewards, stewards.Stewards-stewards.CutOff, stewards.Council, stewards.Quorum)
	}
	// What a quorum does not hear is no longer live, so none of them seems cut off. But evicted members answer too, and are not live either.
	// Fewer than t of one cohort are evicted, or its proofs would be worthless.
	fewLive := answering >= g.Threshold && l.live() < g.Threshold
	if fewLive && l.eligible() >= g.Threshold && l.live() < answering-min(l.evicted(), g.Threshold-1) {
		return fmt.Errorf("%w: they hear only %d peers in all, though %d members of the block's cohort answer", ErrStewards, l.live(), answering)
	}
	err := fmt.Errorf("%w: %d of its %d members answer, %d have an open term, and it takes %d", ErrCohort, answering, len(members), open, g.Threshold)
	if fewLive {
		err = fmt.Errorf("%w; the stewards take only %d peers for live and have evicted %d, so too few are left, or they do not hear the rest", err, l.live(), l.evicted())
	} else if answering >= g.Threshold {
		err = fmt.Errorf("%w; they may be taking over, or be cut off from some of the stewards", err)
	}
	return err
}
