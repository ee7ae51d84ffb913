package repair

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// lossBesideBytesThatDoNotFit has five full members sweep for two days. They lack a lost revision, and one that the other two serve.
// It returns how many report the loss.
func lossBesideBytesThatDoNotFit(t *testing.T, claimed bool) (reports int) {
	w, peers := newWorld(t)
	full, served, lost := peers[2:], w.commit("atlas", 1, 100, peers[:2]...), w.commit("folio", 1, 100)
	for _, p := range full {
		p.give(withoutBytes(served, lost)...)
		p.disk.SetCapacity(16 << 10)
		p.store.Full() // which measures the room
	}
	if claimed {
		peers[0].lie = func(request wire.Message) wire.Message {
			if m, ok := request.(*wire.Survey); ok {
				return &wire.Surveyed{Custody: slices.Repeat([]wire.Custody{wire.Has}, len(m.Holdings))}
			}
			return nil
		}
	}
	for end := w.now.Add(48 * time.Hour); w.now.Before(end); w.now = w.now.Add(20 * time.Minute) {
		for _, p := range full {
			_, _ = p.Fetch(p.link())
		}
	}
	for _, p := range full {
		if reportsLoss(p, served) || p.holds(served) > 0 || p.Backlog().Copies != 2 {
			t.Errorf("a full member reports %v, and has a backlog of %+v", found(findings.Loss, p), p.Backlog())
		}
		if reportsLoss(p, lost) {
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
func fullMemberBeside(t *testing.T) (w *world, p, holder *peer, r revision) {
	w, peers := newWorld(t)
	w.Genesis.Timing.Handover, w.Genesis.Timing.Reconcile = proof.PublicTiming().Handover, proof.PublicTiming().Reconcile
	p, holder, r = peers[0], peers[1], w.commit("atlas", 1, 100, peers[1])
	p.give(withoutBytes(r)...)
	p.disk.SetCapacity(16 << 10)
	p.store.Full() // which measures the room
	return w, p, holder, r
}

// fetchWhileFull has a member do a round of fetching each minute, although its store fails them.
func (p *peer) fetchWhileFull(d time.Duration) {
	for end := p.now.Add(d); p.now.Before(end); p.now = p.now.Add(time.Minute) {
		_, _ = p.Fetch(p.link())
	}
}

func TestAFullMemberDoesNotAddUpAHoldersShortAbsences(t *testing.T) {
	w, p, holder, r := fullMemberBeside(t)
	for i := range 12 {
		holder.dead = true
		p.fetchWhileFull(w.Genesis.Timing.Handover.Std() / 3)
		holder.dead = false
		if p.fetchWhileFull(time.Hour); reportsLoss(p, r) {
			t.Fatalf("a loss is reported after %d short absences", i+1)
		}
	}
}

func TestAFullMemberEndsItsReportOfALossWhenTheBytesAreServedAgain(t *testing.T) {
	_, p, holder, r := fullMemberBeside(t)
	loss := findings.Finding{Kind: findings.Loss, Ref: r.ref()}
	holder.dead = true
	if p.fetchWhileFull(time.Hour); !p.book.IsOpen(loss) {
		t.Fatal("no loss is reported")
	}
	holder.dead = false
	if p.fetchWhileFull(time.Hour); p.book.IsOpen(loss) {
		t.Error("the loss is still reported an hour after the holder came back")
	}
	holder.dead = true
	if p.fetchWhileFull(time.Hour); !p.book.IsOpen(loss) {
		t.Error("the loss is not reported again")
	}
}

// A full member tries scarce revisions once a day, and never those that an honest member must be among the claimants of.
func TestAFullMemberSeldomFetchesWhatItCannotKeep(t *testing.T) {
	for holders, want := range map[int]int{2: 2, 3: 0} {
		w, peers := newWorld(t)
		p, all := peers[0], w.fill("note", 60, wire.PieceBytes+1, peers[1:1+holders]...)
		p.give(withoutBytes(all...)...)
		p.disk.SetCapacity(16 << 10)
		p.store.Full() // which measures the room
		asked := make(map[proof.Ref]int)
		for _, holder := range peers[1:] {
			holder.lie = func(request wire.Message) wire.Message {
				if m, ok := request.(*wire.CopyPiece); ok && m.Index == 0 {
					asked[m.Ref]++
				}
				return nil
			}
		}
		for end := w.now.Add(36 * time.Hour); w.now.Before(end); w.now = w.now.Add(45 * time.Minute) {
			_, _ = p.Fetch(p.link())
		}
		// Every round begins on the first few, to see if there is room.
		least := asked[slices.MinFunc(all, func(a, b revision) int { return asked[a.ref()] - asked[b.ref()] }).ref()]
		if least != want || len(found(findings.Loss, p)) > 0 {
			t.Errorf("with %d holders, the last revision was fetched %d times, and the losses are %v", holders, least, found(findings.Loss, p))
		}
	}
}

func TestAMemberWhoseDiskTakesNoWritesDoesNotAddUpAHoldersShortAbsences(t *testing.T) {
	w, peers := newWorld(t)
	w.Genesis.Timing.Handover, w.Genesis.Timing.Reconcile = proof.PublicTiming().Handover, proof.PublicTiming().Reconcile
	p, holder := peers[0], peers[1]
	p.give(withoutBytes(w.fill("atlas", 12, wire.PieceBytes/2, holder)...)...)
	p.disk.FailWrites(syscall.EROFS)
	for i := range 6 {
		holder.dead = true
		p.fetchWhileFull(w.Genesis.Timing.Handover.Std() / 3)
		holder.dead = false
		if p.fetchWhileFull(w.Genesis.Timing.Handover.Std() / 3); len(found(findings.Loss, p)) > 0 {
			t.Fatalf("a loss is reported after %d short absences", i+1)
		}
	}
}

func TestJunkDoesNotEndALossAtAMemberThatCanStoreNothing(t *testing.T) {
	for name, fail := range map[string]func(*peer){
		"full":       func(*peer) {},
		"read-only":  func(p *peer) { p.disk.FailWrites(syscall.EROFS) },
		"unreadable": func(p *peer) { p.disk.FailReads(func(string, int64, int) error { return syscall.EIO }) },
	} {
		_, p, liar, r := fullMemberBeside(t)
		liar.dead = true
		p.fetchWhileFull(time.Hour)
		fail(p)
		asked := false
		liar.dead, liar.lie = false, func(request wire.Message) wire.Message {
			reply := liar.Handle(p.id, request)
			if m, ok := reply.(*wire.Blocks); ok {
				m.Blocks[0].Bytes, asked = make([]byte, len(r.bytes)), true
			}
			return reply
		}
		for range 60 {
			if p.fetchWhileFull(time.Minute); !p.book.IsOpen(findings.Finding{Kind: findings.Loss, Ref: r.ref()}) {
				t.Fatalf("%s: the loss is not reported", name)
			}
		}
		if !asked {
			t.Errorf("%s: the liar was not asked", name)
		}
	}
}
