package council

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// agreed returns the reply that a quorum of the stewards give alike, once it is one that ready accepts.
// Any two quorums share an honest steward, so no reply is older than one that was returned before.
func agreed[R wire.Message](link rpc.Link, v *proof.Verifier, request wire.Message, ready func(R) bool) (R, error) {
	return concur(link, v, request, ready, func(reply R) proof.Hash { return proof.Digest("reply", reply) })
}

// concur is agreed for replies that are alike if they have the same gist, which must not be zero.
func concur[R wire.Message](link rpc.Link, v *proof.Verifier, request wire.Message, ready func(R) bool, gist func(R) proof.Hash) (reply R, err error) {
	return concurAmong(link, v.Council(), v.Council().Quorum(), request, ready, gist)
}

// concurAmong is concur for a request that only some of the stewards may be sent.
func concurAmong[R wire.Message](link rpc.Link, stewards proof.Council, quorum int, request wire.Message, ready func(R) bool, gist func(R) proof.Hash) (reply R, err error) {
	latest, asked := make(map[proof.Key]proof.Hash), make(map[proof.Key]bool)
	for until := link.Now().Add(Timeout); link.Now().Before(until) && link.Err() == nil; {
		// Stewards who differ are mostly a block apart, so they are asked again.
		for _, s := range stewards {
			if !asked[s.ID] {
				asked[s.ID] = true
				link.Ask(s.Contact, request, Timeout)
			}
		}
		for round := link.Now().Add(hedge); ; {
			a, ok := link.Next(round)
			if !ok {
				break
			}
			if a.Request != request {
				continue
			}
			asked[a.From.ID] = false
			if reply, err = rpc.As[R](a); err != nil || ready != nil && !ready(reply) {
				continue
			}
			latest[a.From.ID] = gist(reply)
			differs := func(s proof.Steward) bool { return latest[s.ID] != latest[a.From.ID] }
			if len(slices.DeleteFunc(slices.Clone(stewards), differs)) >= quorum {
				return reply, nil
			}
		}
	}
	var none R
	return none, fmt.Errorf("%w on which %d of the %d stewards agree", rpc.ErrUnreachable, quorum, len(stewards))
}

// Motions returns the motions that have some votes, but not yet enough.
func Motions(link rpc.Link, v *proof.Verifier) ([]record.OpenMotion, error) {
	motions, err := agreed[*wire.Motions](link, v, new(wire.ListMotions), nil)
	if err != nil {
		return nil, err
	}
	return motions.Open, nil
}

// ErrUnconfirmed reports a transaction that was handed in, and may or may not take effect.
var ErrUnconfirmed = errors.New("it was sent, but the stewards have not confirmed it")

// Vote casts or withdraws a steward's vote, and returns the stewards whose votes for the
// motion are then open. After a vote there are none only if the motion has been seen to take effect.
func Vote(link rpc.Link, v *proof.Verifier, voter proof.Secret, vote *record.Vote) ([]proof.Key, error) {
	return VoteBy(link, v, voter, vote, time.Time{})
}

// VoteBy is Vote for a link that lasts until a deadline. It waits for a slow ledger
// for as long as that leaves time to take the vote back.
func VoteBy(link rpc.Link, v *proof.Verifier, voter proof.Secret, vote *record.Vote, deadline time.Time) ([]proof.Key, error) {
	changes := len(v.Successions())
	before, err := agreed[*wire.Motions](link, v, &wire.ListMotions{Voter: voter.Key()}, nil)
	if err != nil {
		return nil, err
	}
	tx := record.SignSerial(v.Genesis().Network, voter, nextSerial(before.Serial, link.Now(), vote), vote)
	stands := func(m *wire.Motions) bool {
		return !vote.Withdraw && slices.Contains(votersFor(m, &vote.Motion), voter.Key())
	}
	after, err := settle(link, v, tx, deadline, &wire.ListMotions{Voter: voter.Key()}, func(m *wire.Motions) bool {
		return m.Serial >= tx.Serial || m.Serial > before.Serial && stands(m)
	})
	if err != nil {
		// Whoever saw the vote could hand it in later, when it might count. Using up its serial prevents that.
		// If this fails too, the steward's next vote does it.
		broadcast(link, v, record.SignSerial(v.Genesis().Network, voter, tx.Serial, &record.Vote{Motion: vote.Motion, Withdraw: true}))
		return nil, err
	}
	if after.Serial != tx.Serial && !stands(after) {
		return nil, errOvertaken
	}
	earlier, voters := votersFor(before, &vote.Motion), votersFor(after, &vote.Motion)
	switch {
	case len(voters) == 0 && !vote.Withdraw:
		err := seeEffect(link, v, &vote.Motion, changes, true)
		for err != nil && link.Err() == nil && link.Now().Before(deadline) {
			err = seeEffect(link, v, &vote.Motion, changes, true)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: the motion is not open, and has not been seen to take effect; if the council has changed meanwhile, the votes are void and must be cast again", ErrUnconfirmed)
		}
	case slices.Contains(voters, voter.Key()) == vote.Withdraw:
		return nil, errOvertaken
	case vote.Withdraw && !slices.Contains(earlier, voter.Key()):
		return nil, ErrNoVote
	case len(voters) == 0: // the last votes may have come just before the withdrawal
		if err := seeEffect(link, v, &vote.Motion, changes, false); err != nil && (err != errNoTrace || len(earlier) > 1) {
			return nil, fmt.Errorf("%w: the motion may have been carried before the vote was taken back", ErrUnconfirmed)
		}
	}
	return voters, nil
}

// ErrNoVote reports a withdrawal that took nothing back. It still keeps any vote that is on its way from counting.
var ErrNoVote = errors.New("nothing was withdrawn, since this steward has no open vote for that; a motion that has been carried stands")

var errOvertaken = fmt.Errorf("%w: another vote of this steward has overtaken it", ErrUnconfirmed)

// nextSerial goes by the time, so that the later of two votes is the higher, and by the vote, so that they differ even on a coarse clock.
// The ledger's serial then shows which was applied. A clock that is far ahead blocks no later vote, since each exceeds the last.
func nextSerial(last uint64, now time.Time, vote *record.Vote) uint64 {
	digest := proof.Digest("serial", vote)
	return max(last, uint64(max(now.UnixNano(), 0))) + 1 + binary.BigEndian.Uint64(digest[:])%uint64(time.Millisecond)
}

func votersFor(motions *wire.Motions, motion *record.Motion) []proof.Key {
	for _, m := range motions.Open {
		if m.ID() == motion.ID() {
			return m.Voters
		}
	}
	return nil
}

// settle submits a transaction, and returns the reply to request in which a quorum shows its effect.
// A lying steward may take the transaction and drop it, so all the others are given it too.
// It looks for the effect once, and again while another call would still fit in before the deadline.
func settle[R wire.Message](link rpc.Link, v *proof.Verifier, tx *record.Tx, deadline time.Time, request wire.Message, applied func(R) bool) (reply R, err error) {
	refusal := Submit(link, v, tx, true)
	if errors.Is(refusal, wire.ErrForbidden) || errors.Is(refusal, wire.ErrInvalid) {
		return reply, refusal
	}
	broadcast(link, v, tx)
	// A steward calls a transaction out of date also when another has just had it applied, so only the ledger can tell.
	stale := errors.Is(refusal, wire.ErrMissing)
	ready := func(r R) bool { return stale || applied(r) }
	reply, err = agreed(link, v, request, ready)
	for err != nil && link.Err() == nil && link.Now().Add(2*Timeout+hedge).Before(deadline) {
		reply, err = agreed(link, v, request, ready)
	}
	if err != nil {
		return reply, fmt.Errorf("%w: %w", ErrUnconfirmed, err)
	}
	if !applied(reply) {
		return reply, refusal
	}
	return reply, nil
}

// broadcast gives a transaction to every steward, and waits until an honest one has applied or refused it.
func broadcast(link rpc.Link, v *proof.Verifier, tx *record.Tx) {
	stewards, request := v.Council(), &wire.Submit{Tx: *tx, Wait: true}
	for _, s := range stewards {
		link.Ask(s.Contact, request, Timeout)
	}
	for answered, until := 0, link.Now().Add(Timeout); answered <= stewards.Faults(); {
		a, ok := link.Next(until)
		if !ok {
			return
		}
		if a.Request == request && !errors.Is(a.Err, rpc.ErrUnreachable) {
			answered++
		}
	}
}

// Inviters returns the keys that may invite now.
func Inviters(link rpc.Link, v *proof.Verifier) ([]proof.Key, error) {
	// No invitation has the highest id, so the reply does not change as guests arrive.
	highest := proof.Hash(slices.Repeat([]byte{0xff}, len(proof.Hash{})))
	page, err := agreed[*wire.Invitations](link, v, &wire.ListInvitations{From: highest}, nil)
	if err != nil {
		return nil, err
	}
	return page.Inviters, nil
}

// Invitations returns the invitations that have been used or cancelled, and are not long expired.
func Invitations(link rpc.Link, v *proof.Verifier) (all []record.InvitationStatus, err error) {
	for from := (proof.Hash{}); ; {
		page, err := agreed[*wire.Invitations](link, v, &wire.ListInvitations{From: from}, nil)
		if err != nil {
			return nil, err
		}
		if all, from = append(all, page.Invitations...), page.Next; from == (proof.Hash{}) {
			return all, nil
		}
	}
}

// Cancel has the ledger note that an inviter cancels an invitation, and returns what the ledger then has of it, and who may then invite.
// That stops the invitation only if this inviter made it. That it was stopped before is no error.
func Cancel(link rpc.Link, v *proof.Verifier, inviter proof.Secret, invitation proof.Hash) (*record.InvitationStatus, []proof.Key, error) {
	tx := record.Sign(v.Genesis().Network, inviter, &record.Cancel{Invitation: invitation})
	page, err := settle(link, v, tx, time.Time{}, &wire.ListInvitations{From: invitation}, func(page *wire.Invitations) bool {
		status := statusIn(page, invitation)
		return status.Overruled || slices.Contains(status.CancelledBy, inviter.Key())
	})
	if err != nil {
		return nil, nil, err
	}
	return statusIn(page, invitation), page.Inviters, nil
}

// statusIn returns what a page that begins at an invitation has of it.
func statusIn(page *wire.Invitations, id proof.Hash) *record.InvitationStatus {
	if len(page.Invitations) > 0 && page.Invitations[0].ID == id {
		return &page.Invitations[0]
	}
	return &record.InvitationStatus{ID: id}
}
