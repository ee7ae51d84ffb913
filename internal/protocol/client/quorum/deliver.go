package quorum

import (
	"errors"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/upload"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A shipment is how far the bytes of a large block have got.
type shipment struct {
	inline      bool           // the write's own bytes go with its proposal
	upload      *upload.Upload // which is also the write's link
	deliveredTo *Route         // whose members last had the bytes, or were about to
	delivery    time.Duration  // how long that took
	// earlyTrip is set while a proposal is ahead of its bytes. It is the time of the drafts' round, which unlike the votes' waits for no bytes.
	earlyTrip time.Duration
}

// chooseInline decides whether the write's own bytes go with its proposal.
func (w *write) chooseInline() {
	if w.inline = !upload.InPieces(w.Change.Size); w.inline {
		return
	}
	if w.inline = !w.Bulk && w.line.Inlines(w.link.Now(), w.Change.Size, len(w.route.Charter.Members), w.medianTrip()); w.inline && w.Progress.Direct != nil {
		w.Progress.Direct()
	}
}

func (w *write) medianTrip() time.Duration {
	members := w.route.Charter.Members
	return upload.MedianTrip(w.peers, len(members), func(i int) proof.Key { return members[i].ID })
}

// deliver returns once t members have a change's bytes or are about to, if those are too long to go with its proposal.
// It has nothing to do after a lost race.
func (w *write) deliver(change *proof.Change, bytes []byte) error {
	early := w.earlyTrip > 0
	w.earlyTrip = 0
	switch announced := w.uploads(change) && w.deliveredTo == w.route; {
	case !upload.InPieces(change.Size), w.inline && change.Content == w.Change.Content, announced && !early:
		return nil
	case announced:
		return w.awaitBytes(false)
	}
	if err := w.announce(change, bytes); err != nil {
		return err
	}
	return w.awaitBytes(true)
}

// announce returns once t members have taken a draft.
func (w *write) announce(change *proof.Change, bytes []byte) error {
	draft := wire.Draft{Bid: proof.Bid{Network: w.genesis.Network, Collection: w.Collection, Name: w.Name, Grant: w.Grant}, Change: *change}
	if !w.uploads(change) {
		w.closeUpload()
		w.upload = upload.New(w.link, &w.line, w.peers, w.genesis, &draft.Bid, change, bytes)
		w.link, w.upload.Progress, w.upload.Bulk = w.upload, w.Progress, w.Bulk
	}
	// A member answers a draft as it would a request for a permit.
	err := w.canvass(func(seat int) wire.Message {
		if seat == 0 {
			w.upload.Restart()
			w.upload.Choose(w.medianTrip())
		}
		signed := draft
		signed.Signature = w.Writer.Sign(draft.Digest(w.route.Charter.Members[seat].ID))
		return &signed
	})
	if err == nil {
		w.upload.Start()
	}
	return err
}

// awaitBytes returns once t members say that they have the bytes or, if it may be early, once those are on their way to t.
func (w *write) awaitBytes(mayBeEarly bool) error {
	route, began := w.route, w.link.Now()
	for sought := false; w.route == route && w.link.Err() == nil; {
		switch done, err := w.upload.Done(); {
		case !done && mayBeEarly && w.upload.OnTheirWay():
			w.earlyTrip = max(w.trip, minPatience)
			fallthrough
		case done:
			w.deliveredTo, w.delivery = route, w.link.Now().Sub(began)
			return nil
		case !sought && w.upload.Unheard() && (err != nil || w.link.Now().Sub(began) >= callTimeout/2):
			// Those who hold it up may be liars, and one who has not answered may be at another address.
			sought = true
			w.checkAddresses()
			continue
		case errors.Is(err, wire.ErrBusy):
			return err
		case err != nil:
			return fmt.Errorf("%w: %v", errNotOpen, err)
		}
		if a, ok := w.link.Next(w.link.Now().Add(callTimeout / 2)); ok {
			w.followed(a)
		} else {
			w.askForNews(nil)
		}
	}
	return fmt.Errorf("%w: the bytes were still on their way", errNotOpen)
}

func (w *write) closeUpload() {
	if w.upload != nil {
		w.upload.Close()
	}
}

// uploads reports whether the write has been sending a change's bytes in pieces.
func (w *write) uploads(change *proof.Change) bool { return w.upload != nil && w.upload.Of(change) }

// isGathering reports whether a member that lacks the bytes will soon have them.
func (w *write) isGathering(seat int) bool {
	return w.upload != nil && w.upload.Expects(w.route.Charter.Members[seat].ID)
}
