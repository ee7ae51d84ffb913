package sim

import (
	"errors"
	"io"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/reclaim"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// ordersFrom is the last seed of [Sweeps] before any is played by [playOrders].
const ordersFrom = 1000

// A deputy is the client that writes with the second key.
type deputy struct {
	*client
	stalls bool // during this grant, some call will be held
	busy   bool // in a call
	held   bool // in one that has its votes, and has yet to send its proof
	idle   bool // it begins none
}

// playOrders is [Sweeps] with a second key that deletes and prunes, and is revoked and granted again. The owner cancels in whole,
// by key and by date. In every other run the stewards are switched off now and then. The retention outlasts a revocation.
//
// Package client cannot run here, so the owner calls the shipped steps of a revocation and of a grant itself.
//
// If late is set, a held write goes on only after the next grant. That is off because it shows a bug that is open: see journal/bugs/erasing-7700.md.
// Once that is fixed, every other revocation should be so.
func playOrders(seed uint64, trace io.Writer, late bool) Result {
	w := newWorld(seed, trace)
	defer w.end()
	w.retention, w.overloading, w.granting = pick(w, seconds(8), seconds(16)), false, false
	w.found()
	w.plan()
	w.sleepy = true
	j := &sweepJudge{world: w, until: w.now + 5*turmoil, deputy: deputy{client: w.newClient()}}
	owner := w.newClient()
	owner.offset, owner.rate = 0, 1 // its user names dates by this clock
	j.keepDoing(w.newClient(), 10*time.Second, func(s *shelf) { s.put(sweptFolder) })
	j.keepDoing(w.newClient(), time.Minute, func(s *shelf) { s.order(sweptFolder) })
	j.keepDoing(j.deputy.client, 8*time.Second, func(s *shelf) {
		if log, _, _ := s.plainLog(sweptFolder); len(log) > 0 && !j.deputy.idle {
			j.deputy.busy = true
			s.deleteOrPrune(sweptFolder, log)
			j.deputy.busy = false
		}
	})
	j.keepDoing(owner, pick(w, 20*time.Second, 2*time.Minute), func(s *shelf) {
		s.cancel(sweptFolder, pick(w, choice{by: grantee().Key()}, choice{by: w.keys.Owner.Key()}, choice{since: w.now - w.upTo(min(w.now, 20*time.Second))}))
	})
	owner.spawn(0, func(t *task) { (&shelf{owner, t, j}).grantAndRevoke(late) })
	j.keepDoing(w.newClient(), time.Minute, (*shelf).writeUnawares)
	j.keepSweeping(func(*reclaim.Sweep) {})
	if seed%4 == 3 {
		w.showClocks()
		w.after(turmoil+w.upTo(turmoil), w.switchOffStewards)
	}
	return j.watch()
}

// authority returns the key with which this client writes, and its grant unless that is the owner's.
func (s *shelf) authority() (proof.Secret, *proof.Grant) {
	if s.client != s.judge.deputy.client {
		return s.keys.Owner, nil
	}
	return grantee(), s.secondGrant()
}

func (w *world) secondGrant() *proof.Grant {
	return proof.Delegate(w.genesis.Network, w.keys.Owner.Key(), w.keys.Owner, nil, grantee().Key(), proof.MayPrune)
}

// put saves a folder with no chunks. It has a condition or none, so that it finishes a pending order or overtakes it.
func (s *shelf) put(name string) {
	var change proof.Change
	if log, _, _ := s.plainLog(name); len(log) > 0 && s.chance(0.7) {
		change.Conditional, change.Parent = true, log[0].Revision()
	}
	_ = s.save(name, change, nil)
}

func (s *shelf) cancel(name string, c choice) {
	sweep, event := s.sweep(name), "cancelled"
	var chosen func(proof.Key, proof.Time) bool
	if c.by != (proof.Key{}) {
		event, sweep.Keys = "cancelled by key", []proof.Key{c.by}
		chosen = func(writer proof.Key, _ proof.Time) bool { return writer == c.by }
	} else if c.since != 0 {
		event = "cancelled by date"
		chosen = func(_ proof.Key, stamped proof.Time) bool {
			return stamped >= proof.At(s.origin.Add(c.since-ledger.ClockTolerance))
		}
	}
	if n, _ := sweep.Cancel(chosen); n > 0 {
		s.note(event, s.client, sweep.Judged, c.since)
		s.judge.noteCancel(name, sweep.Judged, c)
	}
}

// grantAndRevoke goes on for the whole run. It repeats each step until that succeeds.
func (s *shelf) grantAndRevoke(late bool) {
	insist := func(step func() bool) bool {
		for !step() {
			if !s.t.sleep(blockEvery) {
				return false
			}
		}
		return true
	}
	for j := s.judge; insist(func() bool { return s.listSecondKey(true) }); {
		s.note("granted")
		// A new order would cover up for an old one that has come back to life.
		if j.deputy.idle, j.deputy.held = len(j.revoked) > 0 && s.chance(0.8), false; j.deputy.idle {
			s.t.sleep(s.retention.Std() + 15*time.Second)
		}
		j.deputy.idle, j.deputy.stalls = false, s.chance(0.6)
		latest := s.now + 3*time.Second + s.upTo(2*turmoil)
		if !insist(func() bool { return j.deputy.held || s.now >= latest }) || !insist(func() bool { return s.listSecondKey(false) }) {
			return
		}
		leasesOver := s.now + 2*s.genesis.Timing.LeaseWait()
		if !insist(func() bool { return s.now >= leasesOver || s.allRefuseSecondKey() }) ||
			!insist(func() bool { return s.quorum.Finish(s.t.Link(), s.request(sweptFolder, proof.Change{}, nil)) == nil }) {
			return
		}
		s.note("revoked")
		j.look()
		j.revoked = append(j.revoked, s.now)
		if !late {
			j.deputy.held, j.deputy.idle = false, true
			insist(func() bool { return !j.deputy.busy })
		}
		if !s.t.sleep(pick(s.world, 0, 0, 0, s.upTo(turmoil))) || !insist(s.disown) {
			return
		}
	}
}

// awaitRevocation holds a write of the second key's, which has its votes, until the key has been revoked.
func (s *shelf) awaitRevocation() {
	s.note("held over a revocation")
	for s.judge.deputy.held = true; s.judge.deputy.held && s.t.sleep(blockEvery); {
	}
}

// listSecondKey reports whether the ledger has the second key as a writer, or lacks it, as is wanted. If not, it asks for that.
func (w *world) listSecondKey(wanted bool) bool {
	entry := &w.ledger.state.Collection(w.keys.Owner.Key()).Collection
	if slices.Contains(entry.Writers, grantee().Key()) == wanted {
		return true
	}
	next := entry.Amendment()
	if next.Writers, next.Scopes = nil, nil; wanted {
		next.Writers, next.Scopes = []proof.Key{grantee().Key()}, []record.Scope{{Writer: grantee().Key(), Prunes: true}}
	}
	w.ledger.submit(record.Sign(w.genesis.Network, w.keys.Owner, next))
	return false
}

func (w *world) allRefuseSecondKey() bool {
	bid := &proof.Bid{Collection: w.keys.Owner.Key(), Name: sweptFolder, Grant: w.secondGrant()}
	return !slices.ContainsFunc(w.peers, func(p *peer) bool {
		_, err := p.Agent.Collection(bid)
		return p.liar == nil && w.ledger.state.Seated(p.id) && !(p.up && errors.Is(err, wire.ErrForbidden))
	})
}

func (s *shelf) disown() bool {
	sweep := s.sweep("")
	sweep.Collection = folderListed{s}
	return sweep.Disown(grantee().Key(), false) == nil
}

// folderListed is a collection whose listing has the folder, as a confirmed one does.
type folderListed struct{ *shelf }

func (folderListed) Names(string) ([]wire.Named, bool, error) {
	return []wire.Named{{Name: sweptFolder, Past: wire.Past{Orders: true, Content: true}}}, true, nil
}

// switchOffStewards stops the running time, and does so again later. The true clock goes on, so the ledger's date has to leap.
func (w *world) switchOffStewards() {
	down := 2*time.Second + w.upTo(pick(w, 5*time.Second, 25*time.Second))
	w.note("stewards off", down)
	w.ledger.switchedOff = true
	for _, s := range w.stewards {
		s.crash()
	}
	w.after(down, func() {
		w.ledger.switchedOff = false
		for _, s := range w.stewards {
			s.start()
		}
		w.after(turmoil+w.upTo(turmoil), w.switchOffStewards)
	})
}

// showClocks has each steward tell the ledger the true time, whenever the ledger says that this is due.
func (w *world) showClocks() {
	w.after(ledger.ClockTolerance, w.showClocks)
	for _, s := range w.stewards {
		due := s.state.ClockDue(s.id, proof.At(w.origin.Add(w.now)), proof.At(w.origin.Add(w.ledger.ran())))
		if due != nil && s.takesPart() && s.caughtUp() {
			w.ledger.attest(s.identity, due)
		}
	}
}
