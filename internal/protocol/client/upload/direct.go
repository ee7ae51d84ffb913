package upload

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// This file is for a writer whose line has room for a copy to every member. The members' uplinks are then left to readers.

// Choose decides, before the drafts are sent, whether they are to ask for turns. The trip is that to the median member.
func (u *Upload) Choose(trip time.Duration) {
	if !u.direct && !u.saved {
		u.choose(trip)
	}
}

// isDirect reports whether the writer supplies every member itself. Once it does, it goes on doing so.
func (u *Upload) isDirect() bool {
	if !u.direct && len(u.members) > 0 {
		u.Choose(MedianTrip(u.peers, len(u.members), func(i int) proof.Key { return u.members[i].ID }))
		for _, m := range u.members { // it is too late to ask, and the upload has lost round trips already
			m.turn.given = u.direct
		}
	}
	return u.direct
}

func (u *Upload) choose(trip time.Duration) {
	ownRate := 0.0
	// The pieces of a short upload reach too few members to teach the line anything. A liar that
	// acknowledges them early gains little, since it cannot seem to be nearer than its fellows.
	if u.all.Len() <= u.genesis.Faults() && !u.first.doneAt.IsZero() {
		ownRate = float64(len(u.bytes)) / max(u.first.doneAt.Sub(u.first.since), trip, time.Microsecond).Seconds()
	}
	further := (u.genesis.CohortSize - relayedCopies) * len(u.bytes)
	if u.direct = u.line.affords(u.Now(), bid{len(u.bytes), further, trip, ownRate, u.Bulk}); u.direct {
		if u.line.enqueue(u.Now(), further); u.Direct != nil {
			u.Direct()
		}
	}
}

// MedianTrip returns the least round trip to the median of so many members.
func MedianTrip(peers *flow.Peers, members int, id func(int) proof.Key) time.Duration {
	trips := make([]time.Duration, members)
	for i := range trips {
		trips[i] = peers.RoundTrip(id(i)).Least
	}
	slices.Sort(trips)
	return trips[members/2]
}

// lead is called once the drafts have been sent. If the line has room, a block of one piece follows them at once.
func (u *Upload) lead() {
	if !u.first.since.IsZero() || !u.direct || u.all.Len() > 1 {
		return
	}
	for _, m := range u.members {
		if m.state == drafted {
			u.deliver(m)
		}
	}
}

// OnTheirWay reports whether t members that have taken the draft have been sent all the bytes over a line with room
// to spare. A proposal can then follow without waiting for their word. It is only ever so in the first round of drafts.
func (u *Upload) OnTheirWay() bool {
	return u.direct && u.rounds == 1 && u.count(func(m *member) bool { return m.state >= willing && m.has|m.supplying == u.all }) >= u.genesis.Threshold
}

// deliver sends a member all the bytes in one request.
func (u *Upload) deliver(m *member) {
	request := &wire.Deliver{Draft: *m.draft, Bytes: u.bytes}
	request.Draft.Turn = wire.TurnRequest{}
	u.noteSupply(m, u.all)
	u.send(m, request, deliverTimeout)
}

// measure tells the line that some of our pieces have reached a member. Liars can acknowledge what has yet
// to arrive, so the f members who have acknowledged most count for no more than the next.
func (u *Upload) measure(m *member, pieces wire.PieceSet) {
	m.received += pieces.Len() * len(u.bytes) / u.all.Len()
	received := make([]int, len(u.members))
	for i, m := range u.members {
		received[i] = m.received
	}
	slices.Sort(received)
	credible, most := 0, received[max(len(received)-1-u.genesis.Faults(), 0)]
	for _, bytes := range received {
		credible += min(bytes, most)
	}
	if credible > u.credited {
		u.line.deliver(u.Now(), credible-u.credited, u.first.since)
		u.credited = credible
	}
}

// unload takes the block out of the line's load.
func (u *Upload) unload() {
	u.line.addLoad(u.Now(), -u.load)
	u.load = 0
}

// Close must be called when the upload is no longer used.
func (u *Upload) Close() {
	u.unload()
	u.Restart() // so that it sends nothing more, though it may go on serving as a link
}
