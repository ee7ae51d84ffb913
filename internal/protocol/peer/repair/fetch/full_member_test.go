package fetch_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// lossBesideBytesThatDoNotFit has five full members sweep for two days. They lack a lost revision, and one that the other two serve.
// It returns how many report the loss.
func lossBesideBytesThatDoNotFit(t *testing.T, claimed bool) (reports int) {
	w, peers := NewWorld(t)
	full, served, lost := peers[2:], w.Commit("atlas", 1, 100, peers[:2]...), w.Commit("folio", 1, 100)
	for _, p := range full {
		p.Give(WithoutBytes(served, lost)...)
		p.Disk.SetCapacity(16 << 10)
		p.Store.Full() // which measures the room
	}
	if claimed {
		peers[0].Lie = func(request wire.Message) wire.Message {
			if m, ok := request.(*wire.Survey); ok {
				return &wire.Surveyed{Custody: slices.Repeat([]wire.Custody{wire.Has}, len(m.Holdings))}
			}
			return nil
		}
	}
	for end := w.Clock.Add(48 * time.Hour); w.Clock.Before(end); w.Clock = w.Clock.Add(20 * time.Minute) {
		for _, p := range full {
			_, _ = p.Fetch(p.Link())
		}
	}
	for _, p := range full {
		if ReportsLoss(p, served) || p.Holds(served) > 0 || p.Backlog().Copies != 2 {
			t.Errorf("a full member reports %v, and has a backlog of %+v", Found(findings.Loss, p), p.Backlog())
		}
		if ReportsLoss(p, lost) {
			reports++
		}
	}
	return reports
}

func TestFullMembersReportALossBesideBytesThatTheyHaveNoRoomFor(t *testing.T) {
	if n := lossBesideBytesThatDoNotFit(t, false); n != 5 {
		t.Errorf("%d of 5 full members report the loss", n)
	}
}

func TestALiarsClaimDoesNotKeepFullMembersFromReportingALoss(t *testing.T) {
	if n := lossBesideBytesThatDoNotFit(t, true); n != 5 {
		t.Errorf("%d of 5 full members report the loss", n)
	}
}

// fullMemberBeside returns a full member that lacks a revision of which one neighbour has the only copy.
func fullMemberBeside(t *testing.T) (w *World, p, holder *Peer, r Revision) {
	w, peers := NewWorld(t)
	w.Genesis.Timing.Handover, w.Genesis.Timing.Reconcile = proof.PublicTiming().Handover, proof.PublicTiming().Reconcile
	p, holder, r = peers[0], peers[1], w.Commit("atlas", 1, 100, peers[1])
	p.Give(WithoutBytes(r)...)
	p.Disk.SetCapacity(16 << 10)
	p.Store.Full() // which measures the room
	return w, p, holder, r
}

func TestAFullMemberDoesNotAddUpAHoldersShortAbsences(t *testing.T) {
	w, p, holder, r := fullMemberBeside(t)
	for i := range 12 {
		holder.Dead = true
		p.FetchWhileFull(w.Genesis.Timing.Handover.Std() / 3)
		holder.Dead = false
		if p.FetchWhileFull(time.Hour); ReportsLoss(p, r) {
			t.Fatalf("a loss is reported after %d short absences", i+1)
		}
	}
}

func TestAFullMemberEndsItsReportOfALossWhenTheBytesAreServedAgain(t *testing.T) {
	_, p, holder, r := fullMemberBeside(t)
	loss := findings.Finding{Kind: findings.Loss, Ref: r.Ref()}
	holder.Dead = true
	if p.FetchWhileFull(time.Hour); !p.Book.IsOpen(loss) {
		t.Fatal("no loss is reported")
	}
	holder.Dead = false
	if p.FetchWhileFull(time.Hour); p.Book.IsOpen(loss) {
		t.Error("the loss is still reported an hour after the holder came back")
	}
	holder.Dead = true
	if p.FetchWhileFull(time.Hour); !p.Book.IsOpen(loss) {
		t.Error("the loss is not reported again")
	}
}

// A full member tries scarce revisions once a day, and never those that an honest member must be among the claimants of.
func TestAFullMemberSeldomFetchesWhatItCannotKeep(t *testing.T) {
	for holders, want := range map[int]int{2: 2, 3: 0} {
		w, peers := NewWorld(t)
		p, all := peers[0], w.Fill("note", 60, wire.PieceBytes+1, peers[1:1+holders]...)
		p.Give(WithoutBytes(all...)...)
		p.Disk.SetCapacity(16 << 10)
		p.Store.Full() // which measures the room
		asked := make(map[proof.Ref]int)
		for _, holder := range peers[1:] {
			holder.Lie = func(request wire.Message) wire.Message {
				if m, ok := request.(*wire.CopyPiece); ok && m.Index == 0 {
					asked[m.Ref]++
				}
				return nil
			}
		}
		for end := w.Clock.Add(36 * time.Hour); w.Clock.Before(end); w.Clock = w.Clock.Add(45 * time.Minute) {
			_, _ = p.Fetch(p.Link())
		}
		// Every round begins on the first few, to see if there is room.
		least := asked[slices.MinFunc(all, func(a, b Revision) int { return asked[a.Ref()] - asked[b.Ref()] }).Ref()]
		if least != want || len(Found(findings.Loss, p)) > 0 {
			t.Errorf("with %d holders, the last revision was fetched %d times, and the losses are %v", holders, least, Found(findings.Loss, p))
		}
	}
}

func TestAMemberWhoseDiskTakesNoWritesDoesNotAddUpAHoldersShortAbsences(t *testing.T) {
	w, peers := NewWorld(t)
	w.Genesis.Timing.Handover, w.Genesis.Timing.Reconcile = proof.PublicTiming().Handover, proof.PublicTiming().Reconcile
	p, holder := peers[0], peers[1]
	p.Give(WithoutBytes(w.Fill("atlas", 12, wire.PieceBytes/2, holder)...)...)
	p.Disk.FailWrites(syscall.EROFS)
	for i := range 6 {
		holder.Dead = true
		p.FetchWhileFull(w.Genesis.Timing.Handover.Std() / 3)
		holder.Dead = false
		if p.FetchWhileFull(w.Genesis.Timing.Handover.Std() / 3); len(Found(findings.Loss, p)) > 0 {
			t.Fatalf("a loss is reported after %d short absences", i+1)
		}
	}
}

func TestJunkDoesNotEndALossAtAMemberThatCanStoreNothing(t *testing.T) {
	for name, fail := range map[string]func(*Peer){
		"full":       func(*Peer) {},
		"read-only":  func(p *Peer) { p.Disk.FailWrites(syscall.EROFS) },
		"unreadable": func(p *Peer) { p.Disk.FailReads(func(string, int64, int) error { return syscall.EIO }) },
	} {
		_, p, liar, r := fullMemberBeside(t)
		liar.Dead = true
		p.FetchWhileFull(time.Hour)
		fail(p)
		asked := false
		liar.Dead, liar.Lie = false, func(request wire.Message) wire.Message {
			reply := liar.Handle(p.ID, request)
			if m, ok := reply.(*wire.Blocks); ok {
				m.Blocks[0].Bytes, asked = make([]byte, len(r.Bytes)), true
			}
			return reply
		}
		for range 60 {
			if p.FetchWhileFull(time.Minute); !p.Book.IsOpen(findings.Finding{Kind: findings.Loss, Ref: r.Ref()}) {
				t.Fatalf("%s: the loss is not reported", name)
			}
		}
		if !asked {
			t.Errorf("%s: the liar was not asked", name)
		}
	}
}
