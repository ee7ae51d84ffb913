package quorum

import (
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A rumourMill holds the rival bids that a write has been shown, and does not yet dare to go above.
type rumourMill struct {
	rumours  []proof.Revision // that only liars may have shown, and that members may not take yet
	doubted  int              // how often it has dropped those on the word of too few members
	outbidBy []proof.Key      // the members that have outbid it in those rounds
}

// neverSeq is more than members will take in any term, and far from overflowing.
const neverSeq = 2 * wire.PlainSeq

// rumourSetbacks makes a write wait about a second for the members that would let it do without those who show a rumour.
// Liars can make up the permits for a seq that some honest member does not take yet, and the write could not go back.
const rumourSetbacks = 5

// rumourLosses is how many rounds a write tries without the rumours, if the bids that have cost it those may all be liars'.
const rumourLosses = 3

// doubtRumours drops the rumours of a lost round if the next may do without the members who showed them. The round
// was short by so many even with those who have yet to answer, and so many showed bids that the next will be above.
// An honest member that outbids it for the first time may only have been unheard before, so such a round does not count as a loss.
func (w *write) doubtRumours(short, overtaken int, by []proof.Key) {
	if len(w.rumours) == 0 || w.setbacks >= rumourSetbacks || short > overtaken {
		return
	}
	if short > 0 && overtaken <= w.genesis.Faults() {
		if by = slices.DeleteFunc(by, func(id proof.Key) bool { return slices.Contains(w.outbidBy, id) }); len(by) > 0 {
			w.outbidBy = append(w.outbidBy, by...)
		} else if w.doubted++; w.doubted > rumourLosses {
			return
		}
	}
	w.rumours = nil
}

// weighRumours asks the members whether they would take seqs as high as the rumours, before anything is signed there.
// A bid that they would take only later cannot be saved now, and the write could not go back below it:
// a liar would keep the bid, and bring it to life above the writes that had been saved meanwhile.
func (w *write) weighRumours() {
	for _, rumour := range w.rumours {
		request := &wire.MayWrite{Bid: proof.Bid{Collection: w.Collection, Name: w.Name, Grant: w.Grant, Revision: rumour}}
		if rumour.After(w.above) && w.poll(func(int) wire.Message { return request }, false) == nil {
			w.raise(rumour)
		}
	}
	w.rumours = nil
}
