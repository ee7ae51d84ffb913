// Package audit is how a steward sees for itself whether a peer serves a block.
//
// Lacking a copy is no offence: the peer may be new, or have lost a sector. So
// the steward hands it the copy and asks again, several times. Only a peer that
// is alive, reachable and seated throughout, gives no reason that an honest one
// could have, and never once serves the bytes, or never once proves that its
// newest revision is at least that one, is guilty. A wrong conviction costs
// a volunteer its place for good, so every doubt acquits.
//
// But a peer that always has a reason, such as being busy, is of no use either.
// If it serves nothing for as long as it may be silent, it is unfit for its seats.
package audit

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	rounds = 3

	// A round is made of waits, each at most this many heartbeats long.
	patienceHeartbeats = 2

	// maxLogPages bounds the search for an order to prune.
	maxLogPages = 16

	stalls = "stalls"
)

var errPruned = errors.New("the owner had it pruned")

// A Duty is what can be expected of the accused.
type Duty uint8

const (
	Excused   Duty = iota // nothing: it is unseated or silent
	Restarted             // since the case began, so it may have lost what it was handed
	Arriving              // it is seated, but may not know that yet
	Serving               // it has said that it is ready in its seat
)

// A Verdict is the end of a case.
type Verdict uint8

const (
	Inconclusive Verdict = iota
	Innocent
	Guilty
	Unfit
)

func (v Verdict) String() string {
	return [...]string{"inconclusive", "innocent", "guilty", "unfit"}[v]
}

// A Case is an accusation that a peer does not serve one revision.
type Case struct {
	Accused  proof.Contact
	Item     proof.Verified
	Accuser  proof.Contact
	Fellows  []proof.Contact // the other members of its cohort
	Duty     func() Duty     // as of now
	Verifier *proof.Verifier
}

// A hearing is a case under way.
type hearing struct {
	*Case
	link     rpc.Link
	patience time.Duration

	copy    *wire.Copy // the item with its bytes, from anyone
	served  bool       // the accused has sent those bytes, however late
	current bool       // and has proved a newest revision that is no older
	excuse  error      // that the accused gave
	reached bool       // the accused has answered something in this round
	offence string     // its latest failure to serve
}

// Hear audits the accused, and returns the verdict with its reason.
func (c *Case) Hear(l rpc.Link) (Verdict, string) {
	h := &hearing{Case: c, link: l, patience: patienceHeartbeats * c.Verifier.Genesis().Timing.Heartbeat.Std()}
	began := l.Now()
	verdict, why := h.try()
	if verdict == Inconclusive && h.watch(began) {
		return Unfit, fmt.Sprintf("for %v it has not served revision %v, which its fellows do: %s", l.Now().Sub(began).Round(time.Second), c.Item.Revision(), why)
	}
	return verdict, why
}

// try looks for guilt.
func (h *hearing) try() (Verdict, string) {
	h.challenge()
	holders := append([]proof.Contact{h.Accuser}, h.Fellows...)
	for i := 0; i < len(holders) && h.copy == nil && h.open(); i++ {
		h.ask(holders[i], h.patience/2, h.fetch())
	}
	for round := 0; round < rounds && h.copy != nil && h.open(); round++ {
		h.reached = false
		if h.offence == stalls {
			// This costs a peer nothing, so it tells a stall from a broken path.
			h.link.Ask(h.Accused, new(wire.Nudge), h.patience)
		}
		h.ask(h.Accused, h.patience/2, &wire.Publish{Copy: *h.copy})
		h.ask(h.Accused, h.patience/4) // nothing, for long enough to drop it
		h.challenge()
		if !h.reached && h.open() {
			h.excuse = errors.New("it cannot be reached")
		}
	}
	if h.copy != nil && !h.served && h.open() {
		h.seekPruneOrder()
	}
	switch {
	case h.cleared():
		return Innocent, "it served the bytes"
	case !h.open():
		return Inconclusive, h.excuse.Error()
	case h.copy == nil:
		return Inconclusive, "nobody else serves the bytes either"
	}
	return Guilty, fmt.Sprintf("handed revision %v %d times, it still %s", h.Item.Revision(), rounds, h.offence)
}

// watch goes on asking, whatever the excuse, and reports whether the accused has
// failed for a whole Silence to serve what an honest fellow does.
func (h *hearing) watch(began time.Time) bool {
	genesis := h.Verifier.Genesis()
	pending := func() bool {
		return !h.cleared() && !errors.Is(h.excuse, errPruned) && h.link.Err() == nil && h.Duty() != Excused
	}
	serving := 0
	for i := 0; i < len(h.Fellows) && serving <= genesis.Faults() && pending(); i++ {
		if h.holds(h.ask(h.Fellows[i], h.patience/2, h.fetch())) {
			serving++
		}
	}
	if serving <= genesis.Faults() {
		return false
	}
	silence := genesis.Timing.Silence.Std()
	for round := 0; pending() && (round < rounds || h.link.Now().Sub(began) < silence); round++ {
		h.ask(h.Accused, h.patience/2, &wire.Publish{Copy: *h.copy})
		h.ask(h.Accused, silence/8)
		h.challenge()
	}
	if pending() && !h.served {
		h.seekPruneOrder()
	}
	return pending()
}

// holds reports whether a reply has the item's bytes.
func (h *hearing) holds(reply wire.Message) bool {
	c, ok := reply.(*wire.Copy)
	return ok && h.Item.Proof().Proposal.CheckContent(c.Bytes) == nil
}

// open reports whether the accused can still be found guilty.
func (h *hearing) open() bool {
	if h.excuse == nil {
		h.excuse = h.link.Err()
	}
	if h.excuse == nil && h.Duty() <= Restarted {
		h.excuse = errors.New("it is silent, restarted or unseated")
	}
	return !h.cleared() && h.excuse == nil
}

func (h *hearing) cleared() bool { return h.served && h.current }

func (h *hearing) fetch() *wire.Fetch {
	return &wire.Fetch{Ref: h.Item.Ref(), MaxBytes: proof.MaxBlockBytes}
}

// challenge asks what a reader would, as far as the accused has yet to answer it truly.
func (h *hearing) challenge() {
	var requests []wire.Message
	if !h.current {
		requests = append(requests, &wire.Query{Block: h.Item.Ref().Block, WithProof: true, MaxBytes: h.Item.Proof().Proposal.Size})
	}
	if !h.served {
		requests = append(requests, h.fetch())
	}
	h.offence = stalls
	h.ask(h.Accused, h.patience, requests...)
}

// ask weighs answers until it has those to the requests, and returns the last
// reply. One that outlasts its patience still counts when it comes, so a slow
// peer has the length of the whole hearing to clear itself.
func (h *hearing) ask(to proof.Contact, patience time.Duration, requests ...wire.Message) wire.Message {
	for _, request := range requests {
		h.link.Ask(to, request, 3*rounds*h.patience)
	}
	for until, left := h.link.Now().Add(patience), len(requests); !h.cleared(); {
		a, ok := h.link.Next(until)
		if !ok {
			break
		}
		h.weigh(a)
		if slices.Contains(requests, a.Request) {
			left--
			if left == 0 {
				return a.Reply
			}
		}
	}
	return nil
}

func (h *hearing) weigh(a rpc.Answer) {
	item := h.Item.Proof()
	reply, isCopy := a.Reply.(*wire.Copy)
	good := h.holds(a.Reply)
	if good {
		h.copy = &wire.Copy{Proof: *item, Bytes: reply.Bytes}
	}
	if a.From.ID != h.Accused.ID || errors.Is(a.Err, rpc.ErrUnreachable) {
		return
	}
	h.reached = true
	switch a.Request.(type) {
	case *wire.Fetch:
		switch {
		case good:
			h.served = true
		case isCopy && len(reply.Bytes) > 0:
			h.offence = "serves other bytes"
		default:
			h.offence = "denies having it"
		}
		if errors.Is(a.Err, wire.ErrBusy) {
			h.excuse = a.Err
		}
	case *wire.Query:
		h.weighHead(a)
	case *wire.Log:
		// A flood shuts out long replies first, and this one may be its defence.
		if errors.Is(a.Err, wire.ErrBusy) {
			h.excuse = a.Err
		}
	case *wire.Publish:
		if _, unseated := a.Reply.(*wire.NotOpen); unseated && h.Duty() != Serving {
			h.excuse = errors.New("it has yet to learn of its seat")
		}
		// A full disk, an overload or a failing store are misfortunes.
		if a.Err != nil && !errors.Is(a.Err, wire.ErrMissing) {
			h.excuse = a.Err
		}
	}
}

// weighHead catches a peer that serves what is asked for by name, but lies about what is newest.
func (h *hearing) weighHead(a rpc.Answer) {
	if a.Err != nil && !errors.Is(a.Err, wire.ErrMissing) {
		h.excuse = a.Err
	}
	head, ok := a.Reply.(*wire.Head)
	if !ok || head.Copy == nil {
		h.offence = "shows no proof of a newest revision"
		return
	}
	v, err := h.Verifier.Verify(&head.Copy.Proof, proof.At(h.link.Now()))
	switch {
	case errors.Is(err, proof.ErrUnknownCouncil):
		h.excuse = err // it is we who are behind
	case err != nil || v.Ref() != proof.Ref{Block: h.Item.Ref().Block, Revision: head.Revision, Hash: head.Hash}:
		h.offence = "claims a newest revision that it does not prove"
	case h.Item.Revision().After(head.Revision):
		h.offence = "passes off an older one as the newest"
	case len(head.Copy.Bytes) > 0 && v.Proof().Proposal.CheckContent(head.Copy.Bytes) != nil:
		h.offence = "serves other bytes"
	default:
		h.current = true
	}
}

// seekPruneOrder excuses the accused if it shows that the owner had the item
// pruned. Otherwise an accuser who kept a pruned copy could evict anyone.
func (h *hearing) seekPruneOrder() {
	item := h.Item.Ref()
	var before proof.Revision
	for range maxLogPages {
		h.reached = false
		page, ok := h.ask(h.Accused, h.patience, &wire.Log{Block: item.Block, Before: before}).(*wire.Proofs)
		if !h.reached && h.offence != stalls {
			h.excuse = errors.New("its log did not come in time to rule out an order to prune")
		}
		if !ok || len(page.Proofs) == 0 {
			return
		}
		for i := range page.Proofs {
			v, err := h.Verifier.Verify(&page.Proofs[i], proof.At(h.link.Now()))
			if err != nil || v.Ref().Block != item.Block || !v.Revision().After(item.Revision) {
				return
			}
			if v.Proof().Proposal.KeepFrom.After(item.Revision) {
				h.excuse = errPruned
				return
			}
		}
		last := page.Proofs[len(page.Proofs)-1].Proposal.Revision
		if !page.More || !before.IsZero() && !before.After(last) {
			return
		}
		before = last
	}
	h.excuse = errors.New("too many later revisions to rule out an order to prune")
}
