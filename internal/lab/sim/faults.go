package sim

import (
	"cmp"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// found starts the network, and lets it seat its first cohort.
func (w *world) found() {
	w.truth = newTruth()
	w.ledger, w.calm = w.newConsensus(), true
	for seat := range w.genesis.Stewards {
		w.stewards = append(w.stewards, w.newSteward(seat))
	}
	w.register(w.granting)
	for range w.genesis.CohortSize + w.rand.IntN(3) {
		w.join()
	}
	for range 3 {
		w.clients = append(w.clients, w.newClient())
	}
	w.runFor(5 * time.Second)
	for w.ledger.state.Cohort(w.blocks[0]) == nil {
		w.runFor(time.Second)
	}
	if w.seed%19 == 16 && w.distances == nil {
		w.ebb()
	}
	w.calm = false
}

// plan draws the run's liars, faults and load. Liars and old disks together stay
// within f, which is what freshness assumes. Nothing else is limited.
func (w *world) plan() {
	budget := w.genesis.Faults()
	for _, i := range w.rand.Perm(len(w.peers))[:pick(w, 0, budget, w.rand.IntN(budget+1))] {
		w.peers[i].turnLiar()
		budget--
	}
	for range budget {
		w.after(w.upTo(turmoil/2), w.restoreOldDisk)
	}
	faults := []func(){w.restart, w.restart, w.restart, w.pause, w.cutOff, w.estrange, w.estrange, w.replace,
		w.replace, w.wipe, w.powerCut, w.halt, w.grow, w.strand, w.slander, w.deafen}
	for range 1 + w.rand.IntN(7) {
		w.after(w.upTo(turmoil*3/4), pick(w, faults...))
	}
	if w.chance(0.4) {
		w.after(w.upTo(turmoil*3/4), pick(w, w.crashSteward, w.crashStewards, w.cutOffSteward, w.divideStewards, w.divideStewards))
	}
	if w.granting {
		w.after(w.upTo(turmoil*3/4), w.revoke)
	}
	if w.overloading {
		w.after(w.upTo(turmoil*3/4), w.overload)
	}
	if w.seed%20 == 11 {
		w.after(turmoil*3/4, w.loseEverything)
	}
	if w.rotting {
		for range 4 {
			w.after(w.upTo(turmoil*3/4), w.rot)
		}
	}
	if w.thronged {
		w.throng()
	}
	w.sleepy, w.pruning = w.chance(0.3), w.chance(0.2)
	if w.sleepy {
		w.after(0, w.dormancy)
		return
	}
	for range 6 {
		w.after(w.upTo(turmoil), func() { w.burst(4, 20*w.conditions.delay) })
	}
}

// dormancy is the load of a sleepy run. It leaves a hidden proof on each block
// while its voters are replaced, and then writes as if there were none.
func (w *world) dormancy() {
	c := pick(w, w.clients...)
	for _, name := range w.names {
		c.spawn(turmoil, func(t *task) {
			t.hidden = w.minority(w.block(name))
			c.abandon(t, name)
			for _, m := range w.ledger.state.Cohort(w.block(name)).Members {
				if p := w.byID[m.ID]; p.liar == nil && !p.leaving && !t.hidden(p) && w.chance(0.7) {
					w.retire(p)
				}
			}
			t.sleep(turmoil/3 + w.upTo(turmoil/2))
			t.hidden = nil
			c.write(t, name, true)
		})
	}
}

// burst starts calls close enough together to collide.
func (w *world) burst(calls int, within time.Duration) {
	for range calls {
		w.after(w.upTo(within), func() {
			if !w.calm {
				w.act()
			}
		})
	}
}

// issued hears of each charter. Handovers are where bugs hide, so load follows them.
func (w *world) issued(route *wire.Route) {
	ch := &route.Charter
	old := w.truth.charters[ch.Previous]
	if old != nil && old.Charter.Prefix != ch.Prefix {
		w.note("split", ch.Prefix)
	}
	if old == nil && ch.Since < ch.Term {
		w.note("merge", ch.Prefix)
		old = w.truth.charters[pick(w, w.ledger.state.Past(ch.Prefix)...).Hash()]
	}
	if old != nil && !w.calm && (w.unseatsSlandered(old, route) || !w.sleepy && w.chance(0.4)) {
		w.schism(old, route)
	}
	w.truth.terms = append(w.truth.terms, &ch.Charter)
	var members []*peer
	for _, m := range ch.Members {
		members = append(members, w.byID[m.ID])
	}
	w.note("charter", ch.Prefix, ch.Term, "since", ch.Since, "gap", ch.Gap, members)
	if !w.sleepy {
		w.burst(10, 2500*time.Millisecond)
	}
}

func (w *world) unseatsSlandered(old, next *wire.Route) bool {
	return slices.ContainsFunc(old.Charter.Members, func(m proof.Member) bool {
		return w.byID[m.ID].unheardUntil > w.now && next.Charter.Seat(m.ID) < 0
	})
}

// schism tries to keep two terms working side by side. It keeps the news from t
// old members while their leases last, and sends clients to each side in turn.
// If those also keep apart from the new members, no handover can tell them.
func (w *world) schism(old, next *wire.Route) {
	var loyal []*peer
	for _, m := range old.Charter.Members {
		if p := w.byID[m.ID]; p.liar != nil || next.Charter.Seat(m.ID) < 0 {
			loyal = slices.Insert(loyal, 0, p)
		} else {
			loyal = append(loyal, p)
		}
	}
	loyal = loyal[:w.genesis.Threshold]
	until, apart := w.now+w.genesis.Timing.Lease.Std(), w.unseatsSlandered(old, next) || w.chance(0.2)
	for _, p := range loyal {
		if p.liar != nil {
			continue
		}
		p.aloofUntil = max(p.aloofUntil, until)
		if apart {
			p.apartUntil = until
		}
	}
	w.note("schism", loyal, "apart:", apart)
	if apart && w.chance(0.15) {
		w.after(0, w.crashStewards)
	}
	for i := range 8 {
		w.after(time.Second+w.upTo(3*time.Second), func() {
			c, name, side := w.newClient(), pick(w, w.names...), []*wire.Route{old, next}[i%2]
			_, _ = c.quorum.Learn(side)
			c.spawn(time.Second, func(t *task) {
				t.hidden = func(p *peer) bool { return p.liar == nil && slices.Contains(loyal, p) != (side == old) }
				if i%4 < 2 {
					c.read(t, name)
				} else {
					c.write(t, name, false)
				}
			})
		})
	}
}

// honest returns an honest peer. Liars are spared faults, to do their worst throughout.
func (w *world) honest() *peer {
	for {
		if p := pick(w, w.peers...); p.liar == nil {
			return p
		}
	}
}

func (w *world) outage() time.Duration {
	return w.upTo(pick(w, time.Second, 5*time.Second, 20*time.Second))
}

func (w *world) restart() {
	p, clean := w.honest(), w.chance(0.3)
	w.note("restart", p, "clean:", clean)
	down := w.outage()
	restart := func() {
		p.stop(clean)
		w.after(down, p.start)
	}
	if clean {
		p.drain(restart)
	} else {
		restart()
	}
}

func (w *world) powerCut() {
	w.note("power cut")
	for _, p := range w.peers {
		if p.liar == nil {
			p.stop(false)
			w.after(w.upTo(3*time.Second), p.start)
		}
	}
}

// interruptFetch cuts the power of a peer that has just been sent bytes for repair, in one seed of ten.
// A power cut at a random time would hardly ever come before it has heard from its other suppliers.
func (w *world) interruptFetch(p *peer) {
	if w.seed%10 == 4 && !w.calm && p.up && p.liar == nil {
		w.note("interrupted fetch", p)
		p.stop(false)
		w.after(w.upTo(time.Second), p.start)
	}
}

func (w *world) pause() {
	p := w.honest()
	p.pausedUntil = w.now + w.outage()
	w.note("pause", p, p.pausedUntil)
}

func (w *world) cutOff() {
	p := w.honest()
	p.cutUntil = w.now + w.outage()
	w.note("cut off", p, p.cutUntil)
}

// estrange keeps some peers from the stewards, so that they go on in an old term until its lease ends.
func (w *world) estrange() {
	until := w.now + w.outage()
	for range 1 + w.rand.IntN(w.genesis.Threshold) {
		w.honest().aloofUntil = until
	}
	w.note("out of touch", until)
	w.replace()
}

// strand cuts off so many at once that no handover can finish, and offers others in their place.
func (w *world) strand() {
	w.note("mass loss")
	until := w.now + turmoil
	for range w.genesis.CohortSize - w.genesis.Threshold + 1 {
		p := w.honest()
		p.aloofUntil, p.cutUntil = until, pick(w, until, w.now+15*time.Second)
		w.join()
	}
}

// slander has the ledger give up on so many members that it opens an incomplete
// term, while they are alive and hold leases. Seating may be wrong, and must still be safe.
func (w *world) slander() {
	w.note("slander")
	left := w.genesis.CohortSize - w.genesis.Threshold + 1
	for _, m := range w.ledger.state.Cohort(w.block(w.names[0])).Members {
		if p := w.byID[m.ID]; p.liar == nil && left > 0 {
			left--
			p.unheardFrom, p.unheardUntil = w.now+ledger.SilentAfter(&w.genesis.Timing), w.now+3*w.genesis.Timing.Lease.Std()
			w.join()
		}
	}
}

// deafen has terms work that the ledger takes for stalled.
func (w *world) deafen() {
	w.ledger.deafUntil = w.now + w.outage()
	w.note("ledger deaf", w.ledger.deafUntil)
	w.replace()
}

func (w *world) halt() {
	until := w.now + w.outage()
	for _, s := range w.stewards[pick(w, 0, 0, 2):] {
		s.pausedUntil = until
	}
	w.note("ledger down", until)
}

func (w *world) crashSteward() {
	s := pick(w, w.stewards...)
	w.note("steward crash", s)
	s.crash()
	w.after(w.outage(), s.start)
}

// crashStewards has them all forget the leases that they have granted.
func (w *world) crashStewards() {
	w.note("stewards' power cut")
	for _, s := range w.stewards {
		s.crash()
		w.after(w.upTo(time.Second), s.start)
	}
}

// cutOffSteward leaves one steward behind the others, until it can catch up.
func (w *world) cutOffSteward() {
	s := pick(w, w.stewards...)
	s.cutUntil = w.now + w.outage()
	w.note("steward cut off", s, s.cutUntil)
}

// divideStewards has one steward lie while another falls behind, so that two of four vouch for old terms.
func (w *world) divideStewards() {
	seats := w.rand.Perm(len(w.stewards))
	w.stewards[seats[0]].turnLiar()
	w.stewards[seats[1]].behindUntil = w.now + turmoil/2 + w.upTo(turmoil/2)
	pick(w, w.slander, w.slander, w.estrange)()
}

// register enters the owner's collection in the ledger, with the grantee as a writer or without.
func (w *world) register(granted bool) {
	owner := w.keys.Owner
	entry := &record.Amend{Collection: owner.Key(), Retention: record.Retention{Chosen: true, Period: w.retention}}
	if known := w.ledger.state.Collection(owner.Key()); known != nil {
		entry.Previous = known.Version
	} else {
		entry.Admission = invitation(w.genesis.Network, w.keys.Inviter, "owner", record.Offer{For: record.ForCollections, QuotaBytes: w.quota}).Admit(owner.Key())
	}
	if granted {
		entry.Writers = []proof.Key{grantee().Key()}
	}
	w.ledger.submit(record.Sign(w.genesis.Network, owner, entry))
}

func (w *world) revoke() {
	w.note("revocation")
	w.register(false)
}

func (w *world) replace() { w.retire(w.honest()) }

func (w *world) retire(p *peer) {
	p.leaving = true
	p.Agent.Leave()
	w.note("leave", p, "for", w.join())
}

func (w *world) grow() {
	w.note("growth")
	for len(w.peers) < 3*w.genesis.CohortSize {
		w.join()
	}
}

// ebb has visitors stay until the prefixes have split, and then leave, so that the faults to come meet a merge.
func (w *world) ebb() {
	regulars := len(w.peers)
	w.grow()
	for w.ledger.state.Status().Cohorts == 1 {
		w.runFor(time.Second)
	}
	for _, p := range w.peers[regulars:] {
		p.leaving = true
		p.Agent.Leave()
	}
	w.runFor(w.genesis.Timing.WriteOff.Std() - 5*time.Second)
}

func (w *world) wipe() {
	for range pick(w, 1, 1, w.genesis.CohortSize-1) {
		w.swapDisk("wipe", w.honest(), w.newDisk())
	}
}

// loseEverything wipes every honest disk, so late that some blocks are never written again.
func (w *world) loseEverything() {
	w.note("total loss")
	for _, p := range w.peers {
		if p.liar == nil {
			w.swapDisk("wipe", p, w.newDisk())
		}
	}
}

// rot damages the record of a block's highest proposal at many members at once, often just as they begin a handover.
func (w *world) rot() {
	block := pick(w, w.blocks...)
	w.judgeSurvival()
	w.excuseDestroyed(func() {
		defer w.excuseRottenStamps()()
		for _, p := range w.peers {
			top, _ := p.store.Top(block)
			ref := pick(w, top.Newest.Ref, cmp.Or(top.Pending, top.Newest.Ref))
			if proposal, err := p.store.Proposal(ref); err == nil && p.liar == nil && w.chance(0.75) {
				p.damage(proposal)
			}
		}
	})
	w.judgeQuorums()
	w.burst(4, w.conditions.delay)
	if w.chance(0.5) {
		w.replace()
	}
}

// damage spoils a proposal's record. A round of release that is under way is not to blame for
// that, nor for the proposals that this peer has erased because it had the record as a proven order.
func (p *peer) damage(record *proof.Proposal) {
	ref, r := record.Ref(), p.releasing
	proven := !p.entry(ref).IsZero()
	p.note("damaged record", p, ref.Revision)
	p.disk.Corrupt(record.Signature[:])
	p.findDamage()
	r.entries = slices.DeleteFunc(r.entries, func(e store.Entry) bool { return e.Ref == ref })
	r.pendings = slices.DeleteFunc(r.pendings, func(o proof.Proposal) bool {
		return o.Ref() == ref || proven && o.Block() == ref.Block && record.KeepFrom.After(o.Revision)
	})
}

func (w *world) restoreOldDisk() {
	p := w.honest()
	backup := p.disk.Snapshot()
	w.after(w.upTo(turmoil/3), func() {
		w.swapDisk("old disk", p, backup)
		if w.chance(0.75) {
			w.forgetMark(p)
		}
	})
}

// forgetMark lets an old disk pass for one that only crashed, as it can if the stewards have gone back too. They keep the lowest mark that there is.
func (w *world) forgetMark(p *peer) {
	for _, s := range w.stewards {
		named, _ := s.state.Peer(p.id)
		s.peerServer.Marks.Note(p.id, wire.StoreMark{})
		s.peerServer.Marks.Note(p.id, wire.StoreMark{Store: named.Store, Mark: 1})
		s.saveMarks()
	}
}

func (w *world) swapDisk(fault string, p *peer, disk *storetest.Disk) {
	w.note(fault, p)
	w.judgeSurvival()
	w.excuseDestroyed(func() {
		p.stop(false)
		p.mount(disk, 0) // the mark is as old as the disk, or the id would give it away
	})
	w.after(w.upTo(2*time.Second), p.start)
}

// heal ends every fault, except that liars go on lying.
func (w *world) heal() {
	w.calm = true
	w.note("calm")
	w.ledger.deafUntil = 0
	for _, s := range w.stewards {
		s.cutUntil, s.behindUntil = 0, 0
		s.start()
	}
	for _, p := range w.peers {
		p.cutUntil, p.aloofUntil, p.apartUntil, p.unheardUntil = 0, 0, 0, 0
		p.start()
	}
}
