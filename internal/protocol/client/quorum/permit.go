package quorum

import (
	"errors"

	"lanternpost.org/lanternpost/internal/protocol/common/seats"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// This file is what a write asks before it signs anything. Asking is cheaper than
// uploading to a cohort that has moved on. And only a write that has sent no proposal
// can be refused outright: a liar could keep one, for a later write to finish.

// An author is a writer in one collection.
type author struct{ collection, writer proof.Key }

func (w *write) author() author { return author{w.Collection, w.Writer.Key()} }

func forbidden(err error) bool {
	return errors.Is(err, wire.ErrForbidden) || errors.Is(err, wire.ErrUnregistered) || errors.Is(err, wire.ErrQuota) || errors.Is(err, wire.ErrRetained)
}

func (w *write) wasOpenLately() bool { return w.route.openWithin(w.now(), w.genesis.Timing.Lease) }

// askPermit returns once t members would allow the write. It does not ask a cohort
// that was open lately, for a writer who has had a permit before, unless the write erases.
func (w *write) askPermit() error {
	if _, ok := w.allowed.Get(w.author()); ok && w.wasOpenLately() && w.Change.KeepFrom.IsZero() {
		return nil
	}
	err := w.canvass(func(int) wire.Message { return w.mayWrite() })
	if err == nil {
		w.notePermit()
	}
	return err
}

// notePermit remembers that t members have allowed the writer, unless that was for this name alone.
func (w *write) notePermit() {
	if w.limitedBy.Len() <= w.genesis.Faults() {
		w.allowed.Put(w.author(), struct{}{})
	}
}

func (w *Write) mayWrite() *wire.MayWrite {
	return &wire.MayWrite{Bid: proof.Bid{Collection: w.Collection, Name: w.Name, Grant: w.Grant}, Change: new(w.Change)}
}

// awaitApproval asks the write's caller, once.
func (w *write) awaitApproval() error {
	if w.Approve == nil {
		return nil
	}
	if !w.Approve() {
		return errors.New("the caller has not approved the write")
	}
	w.Approve = nil
	return w.link.Err()
}

// awaitOpen returns once t members say that the term is open, unless they have said so lately.
func (w *write) awaitOpen() error {
	if w.wasOpenLately() {
		return nil
	}
	return w.canvass(func(int) wire.Message { return &wire.Query{Block: w.block} })
}

// canvass puts a question to the cohort until t members answer it in an open term.
func (w *write) canvass(question func(seat int) wire.Message) error {
	for n := 0; ; n++ {
		route := w.route
		err := w.poll(question, n > 0)
		if w.route != route {
			continue
		}
		if errors.Is(err, wire.ErrBusy) && w.backOff(wire.Write, n, w.trip, w.Change.ID[0]) {
			continue
		}
		if !errors.Is(err, errNotOpen) || w.awaitTurn() != nil {
			return err
		}
	}
}

// poll puts a question to the cohort once, and succeeds if t members answer it in an open term.
//
// A member that is far behind hurries its handover only while writers ask for the term, and it takes a query for a reader's.
// So a write that is waiting asks such a member for a permit too, and does not heed the answer.
func (w *write) poll(question func(seat int) wire.Message, waiting bool) error {
	var open seats.Set
	return w.round(question, func(seat int, reply wire.Message) seats.Set {
		var standing wire.Standing
		switch reply := reply.(type) {
		case *wire.Head:
			if standing = reply.Standing; waiting && standing.Term == w.route.Charter.Term && !standing.Open {
				w.link.Ask(w.route.Contact(seat), w.mayWrite(), callTimeout)
			}
		case *wire.Staged:
			standing = reply.Standing
		case *wire.Obstacle:
			w.obstacles = append(w.obstacles, *reply)
		case *wire.Permit:
			if standing = reply.Standing; reply.Limited {
				w.limitedBy.Add(seat)
			}
		}
		if w.stands(seat, standing) {
			open.Add(seat)
		}
		return open
	})
}
