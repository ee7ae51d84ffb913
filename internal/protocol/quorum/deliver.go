package quorum

import (
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/internal/protocol/upload"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// deliver returns once t members say that they have a change's bytes, if those are too long to go with its proposal.
// It has nothing to do after a lost race.
func (w *write) deliver(change *proof.Change, bytes []byte) error {
	if !upload.InPieces(change.Size) || w.uploads(change) && w.deliveredTo == w.route {
		return nil
	}
	draft := wire.Draft{Bid: proof.Bid{Network: w.genesis.Network, Collection: w.Collection, Name: w.Name, Grant: w.Grant}, Change: *change}
	if !w.uploads(change) {
		w.upload = upload.New(w.link, w.peers, w.genesis, &draft.Bid, change, bytes)
		w.link, w.upload.Progress = w.upload, w.Progress
	}
	// A member answers a draft as it would a request for a permit.
	err := w.canvass(func(seat int) wire.Message {
		if seat == 0 {
			w.upload.Restart()
		}
		signed := draft
		signed.Signature = w.Writer.Sign(draft.Digest(w.route.Charter.Members[seat].ID))
		return &signed
	})
	if err != nil {
		return err
	}
	w.upload.Start()
	route, began := w.route, w.link.Now()
	for sought := false; w.route == route && w.link.Err() == nil; {
		switch done, err := w.upload.Done(); {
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

// uploads reports whether the write has been sending a change's bytes in pieces.
func (w *write) uploads(change *proof.Change) bool { return w.upload != nil && w.upload.Of(change) }

// isGathering reports whether a member that lacks the bytes will soon have them.
func (w *write) isGathering(seat int) bool {
	return w.upload != nil && w.upload.Expects(w.route.Charter.Members[seat].ID)
}
