package flow

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A member has an uplink on which the largest block has a turn of 400 ms. It has just made a probe.
type member struct {
	Downlink
	now    time.Time
	copies int
}

const blockTurn = 400 * time.Millisecond

func newMember() *member {
	m := &member{now: noon}
	m.Uplink, m.probeAt = func() float64 { return proof.MaxBlockBytes / blockTurn.Seconds() }, noon.Add(time.Hour)
	return m
}

// book asks for a turn for a new copy of the largest block.
func (m *member) book(sender, collection byte, need wire.Need) (Copy, wire.Turn) {
	m.copies++
	c := Copy{Sender: proof.Key{sender}, Collection: proof.Key{collection}, Ref: proof.Ref{Revision: proof.Revision{Seq: uint64(m.copies)}}, Bytes: proof.MaxBlockBytes}
	return c, m.Book(m.now, c, wire.TurnRequest{Need: need})
}

func about(got, want time.Duration) bool { return (got - want).Abs() <= time.Millisecond }

func TestTurnsFollowEachOtherAndAFullLineIsKeptForThoseWhoNeedIt(t *testing.T) {
	m := newMember()
	for i := range 12 {
		want, need := time.Duration(i)*blockTurn, wire.Spare
		if want > spareWait {
			if _, turn := m.book(byte(i), 0, wire.Spare); !turn.Full {
				t.Errorf("behind %d copies, a spare one is given %+v", i, turn)
			}
			need = wire.Needed
		}
		c, turn := m.book(byte(i), 0, need)
		if turn.Full != (i > 10) || !turn.Full && !(about(turn.Wait, want) && about(turn.Pace, blockTurn/wire.MaxPieces)) {
			t.Errorf("behind %d copies: %+v", i, turn)
		}
		if again := m.Book(m.now, c, wire.TurnRequest{Need: need}); again != turn {
			t.Errorf("asked twice: %+v, and then %+v", turn, again)
		}
	}
}

func TestADistantWriterStartsEarlierByItsRoundTrip(t *testing.T) {
	m := newMember()
	m.book(1, 0, wire.Spare)
	if turn := m.Book(m.now, Copy{Bytes: proof.MaxBlockBytes}, wire.TurnRequest{Need: wire.Spare, Trip: blockTurn / 4}); !about(turn.Wait, blockTurn*3/4) {
		t.Errorf("%+v", turn)
	}
}

// The greedy collection asks for all that it can get, under ever new identities, and sends nothing.
func TestTurnsThatAreNotUsedSoonHoldUpNobody(t *testing.T) {
	m := newMember()
	for i := range 200 {
		for range 5 {
			m.book(byte(i), 1, wire.Needed)
		}
		most := othersWait
		if m.now.Sub(noon) > blockTurn+lapseAfter {
			most = 0
		}
		c, turn := m.book(255, 2, wire.Spare)
		if turn.Full || turn.Wait > most {
			t.Fatalf("after %v, another collection is given %+v", m.now.Sub(noon), turn)
		}
		m.Arrived(m.now, c.Ref, 0)
		m.now = m.now.Add(100 * time.Millisecond)
	}
}

func TestManyCollectionsCannotKeepAnotherFromATurnThatItNeeds(t *testing.T) {
	m := newMember()
	for i := range 100 {
		m.book(byte(i), byte(i%20), wire.Needed)
	}
	if _, turn := m.book(255, 255, wire.Needed); turn.Full || turn.Wait > wire.LongestWait {
		t.Errorf("%+v", turn)
	}
}

// The line carries a copy a second, whatever the member thinks. The writer has any number to send.
func TestAMemberWhoseLineIsSlowerThanItSeemsIsNotSentEverMore(t *testing.T) {
	for _, known := range []bool{true, false} {
		m := newMember()
		if !known {
			m.Uplink = nil
		}
		var queue []Copy
		for second := range 60 {
			for c, turn := m.book(1, 0, wire.Spare); !turn.Full; c, turn = m.book(1, 0, wire.Spare) {
				queue = append(queue, c)
			}
			if len(queue) > 8 {
				t.Fatalf("after %d s, %d copies are on their way; the uplink is known: %v", second, len(queue), known)
			}
			m.now = m.now.Add(time.Second)
			m.Arrived(m.now, queue[0].Ref, 0)
			queue = queue[1:]
		}
	}
}

func TestTurnsThatRunLatePutOffThoseOfOtherSenders(t *testing.T) {
	m := newMember()
	c, _ := m.book(1, 0, wire.Spare)
	m.now = m.now.Add(blockTurn)
	m.Arrived(m.now, c.Ref, c.Bytes/2)
	if _, turn := m.book(2, 0, wire.Spare); !about(turn.Wait, blockTurn/2-overrun) {
		t.Errorf("%+v", turn)
	}
}

func TestProbesFindADownlinkThatIsFasterThanTheUplinkAndAreRareOtherwise(t *testing.T) {
	for _, faster := range []time.Duration{1, 10} {
		m, probes := newMember(), 0
		m.probeAt = noon
		var last wire.Turn
		for range 600 {
			c, turn := m.book(1, 0, wire.Spare)
			if turn.Pace == 0 {
				probes++
			} else {
				last = turn
			}
			m.Arrived(m.now.Add(max(blockTurn*9/10/faster, turn.Pace*wire.MaxPieces)), c.Ref, 0)
			m.now = m.now.Add(time.Second)
		}
		if share := float64(blockTurn*9/10/faster) / float64(last.Pace*wire.MaxPieces); share < 0.6 || share > 0.91 || probes > 10 {
			t.Errorf("on a line %d times as fast, turns take %.2f of it, after %d probes", faster, share, probes)
		}
	}
}
