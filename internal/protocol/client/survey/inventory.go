package survey

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// maxBarrenPages stops a peer that always has one more page. It lets an honest one hold 16 million revisions of other collections.
	maxBarrenPages = 4096
	// pageTries is how often in a row a peer is asked for one page. A long listing is sure to meet a busy moment.
	pageTries = 3
	// reviewEvery is how often an inventory looks for peers that are no longer worth waiting for, and asks again those that failed.
	reviewEvery = 500 * time.Millisecond
)

// An inventory pages through each peer's proofs of one collection, and notes what each peer vouches for.
type inventory struct {
	verifier   *proof.Verifier
	link       rpc.Link
	collection proof.Key
	routes     []*quorum.Route
	judged     map[proof.Key]bool // by [callRoll]

	listers map[proof.Key]*lister
	all     []*lister
	queue   []*lister // those whose next page is to be asked for, in turn
	asking  int
	found   map[proof.Ref]*Remnant
	voted   map[seat]bool         // the terms in which one of those was proven
	outrun  map[proof.Prefix]bool // the cohorts of which one of those is from a later term than the route
}

type seat struct {
	prefix proof.Prefix
	term   proof.Term
}

// A lister is one peer's part in an inventory.
type lister struct {
	proof.Contact
	after    proof.Ref
	request  *wire.Salvage // that is unanswered
	resting  bool          // it is to be asked again at the next review
	failures int           // in a row
	barren   int           // pages that had nothing of the collection
	ended    bool
	finished bool // it got to the end

	store  proof.StoreID
	seats  []wire.SeatKept // that every page has vouched for
	freeze wire.Freeze     // as of the first page; it is checked at the end

	began    time.Time
	usefulAt time.Time // when it was last needed, or showed a proof that nobody else had
}

func newInventory(v *proof.Verifier, link rpc.Link, collection proof.Key, routes []*quorum.Route, judged map[proof.Key]bool) *inventory {
	inv := &inventory{
		verifier: v, link: link, collection: collection, routes: routes, judged: judged,
		listers: make(map[proof.Key]*lister), found: make(map[proof.Ref]*Remnant), voted: make(map[seat]bool), outrun: make(map[proof.Prefix]bool),
	}
	for _, peer := range members(routes, v.Genesis().Seeds) {
		l := &lister{Contact: peer}
		inv.listers[peer.ID], inv.all, inv.queue = l, append(inv.all, l), append(inv.queue, l)
	}
	return inv
}

// run returns when every peer has finished or has been given up, or the link has ended.
func (inv *inventory) run() {
	for inv.link.Err() == nil && inv.review() {
		for until := inv.link.Now().Add(reviewEvery); inv.link.Now().Before(until); {
			if inv.askInTurn(); inv.asking == 0 && !slices.ContainsFunc(inv.all, func(l *lister) bool { return l.resting }) {
				return
			}
			a, ok := inv.link.Next(until)
			if !ok {
				break
			}
			if l := inv.listers[a.From.ID]; l != nil && l.request != nil && a.Request == l.request {
				inv.take(l, a)
			}
		}
	}
}

func (inv *inventory) askInTurn() {
	for ; inv.asking < maxAsking && len(inv.queue) > 0; inv.queue = inv.queue[1:] {
		l := inv.queue[0]
		if l.began.IsZero() {
			l.began, l.usefulAt = inv.link.Now(), inv.link.Now()
		}
		if !l.ended {
			l.request = &wire.Salvage{Collection: inv.collection, After: l.after}
			inv.asking++
			inv.link.Ask(l.Contact, l.request, askTimeout)
		}
	}
}

// review gives up the peers whose cohorts are all accounted for, once they have shown nothing new for as long as they were of use, and
// a while more. So a liar can only double the time that the others take. It reports whether any peer is left.
func (inv *inventory) review() (more bool) {
	now := inv.link.Now()
	for _, route := range inv.routes {
		if inv.worthWaitingFor(&route.Charter.Charter) {
			for _, member := range route.Charter.Members {
				inv.listers[member.ID].usefulAt = now
			}
		}
	}
	for _, l := range inv.all {
		if !l.began.IsZero() && now.Sub(l.usefulAt) > l.usefulAt.Sub(l.began)+askTimeout {
			inv.release(l)
			l.ended = true
		}
		if l.resting {
			l.resting, inv.queue = false, append(inv.queue, l)
		}
		more = more || !l.ended
	}
	return more
}

// worthWaitingFor reports whether a cohort is not accounted for, and its members' lists could yet change what is said of it.
func (inv *inventory) worthWaitingFor(ch *proof.Charter) bool {
	mayBeReady, allMayFinish := 0, true
	for _, member := range ch.Members {
		l := inv.listers[member.ID]
		allMayFinish = allMayFinish && (l.finished || !l.ended)
		unheard := !l.ended && l.after.IsZero()
		if unheard || slices.Contains(l.seats, wire.SeatKept{Prefix: ch.Prefix, Term: ch.Term, Ready: true}) {
			mayBeReady++
		}
	}
	if allMayFinish && inv.mayBeOutdated(ch) {
		return true
	}
	return !inv.accountedFor(ch) && (!inv.hasKeepers(ch) || mayBeReady > inv.verifier.Genesis().Faults())
}

// release stops waiting for a peer's page.
func (inv *inventory) release(l *lister) {
	if l.request != nil {
		l.request = nil
		inv.asking--
	}
}

func (inv *inventory) take(l *lister, a rpc.Answer) {
	inv.release(l)
	page, err := rpc.As[*wire.Salvaged](a)
	if err != nil {
		l.failures++
		l.ended = l.failures == pageTries
		l.resting = !l.ended
		return
	}
	l.heed(page)
	shown, valid := inv.takeProofs(l, page.Proofs)
	if !shown {
		l.barren++
	}
	l.failures, l.after, l.finished = 0, page.Next, valid && page.Next.IsZero()
	if l.ended = page.Next.IsZero() || !valid || l.barren == maxBarrenPages; !l.ended {
		inv.queue = append(inv.queue, l)
	}
}

// heed keeps what a page and all those before it have vouched for. A handover that ends after the first page is too late for that one.
func (l *lister) heed(page *wire.Salvaged) {
	if l.after.IsZero() {
		if l.store, l.seats = page.Store, page.Seats; page.Freeze != nil {
			l.freeze = *page.Freeze
		}
		return
	}
	still := make(map[seat]bool)
	for _, s := range page.Seats {
		still[seat{s.Prefix, s.Term}] = page.Store == l.store
	}
	l.seats = slices.DeleteFunc(l.seats, func(s wire.SeatKept) bool { return !still[seat{s.Prefix, s.Term}] })
}

// takeProofs reports whether a peer has shown anything that it had not shown before, and whether all of it was valid.
func (inv *inventory) takeProofs(l *lister, proofs []proof.Proof) (shown, valid bool) {
	valid = true
	for i := range proofs {
		r, err := inv.remnant(&proofs[i])
		if err != nil {
			valid = false
			continue
		}
		if len(r.holders) == 0 {
			l.usefulAt = inv.link.Now()
		}
		if !r.shownBy(l.ID) {
			r.holders, shown = append(r.holders, l.Contact), true
		}
	}
	return shown, valid
}

// remnant returns the remnant of a proof's revision, which has the best of the proofs that have been shown for it.
func (inv *inventory) remnant(p *proof.Proof) (*Remnant, error) {
	r := inv.found[p.Proposal.Ref()]
	if r != nil && r.Verdict() >= proof.Undated && (r.Stamped() || p.Stamp == nil) {
		return r, nil
	}
	v, err := inv.verifier.Verify(p, proof.At(inv.link.Now()))
	switch {
	case err != nil:
		return nil, err
	case p.Proposal.Collection != inv.collection:
		return nil, errors.New("the proof is of another collection")
	case r == nil:
		r = &Remnant{Verified: v}
		inv.found[v.Ref()], inv.voted[seat{p.Charter.Prefix, p.Charter.Term}] = r, true
		if route := routeTo(v.Ref().Block, inv.routes); route != nil && p.Charter.Term > route.Charter.Term {
			inv.outrun[route.Charter.Prefix] = true
		}
	case v.Outranks(r.Verified):
		r.Verified = v
	}
	return r, nil
}

// vouches reports whether a member still has all that it was given in a term, and whether that includes all that
// came before. As in a handover, it counts only with the store that the charter names.
func (l *lister) vouches(ch *proof.Charter, member proof.Member) (kept, ready bool) {
	i := slices.IndexFunc(l.seats, func(s wire.SeatKept) bool { return s.Prefix == ch.Prefix && s.Term == ch.Term })
	kept = l.finished && i >= 0 && l.store == member.Store
	return kept, kept && l.seats[i].Ready
}

// accountedFor reports whether the lists that have been finished must hold all that their cohort has saved, unless some are from backups.
//
// Any t members share an honest one with the t who saved a write in the term, and with the t who closed it, if it has been closed.
// What was saved before the term is with any honest member that has finished its handover. One of them has if more say so than
// can be lying, or if the term has made a proof, since nobody votes before that.
func (inv *inventory) accountedFor(ch *proof.Charter) bool {
	keepers, ready := inv.count(ch)
	g := inv.verifier.Genesis()
	return keepers >= g.Threshold && (ready > g.Faults() || ch.Since == ch.Term || inv.voted[seat{ch.Prefix, ch.Term}])
}

// hasKeepers reports whether t members vouch for what they were given in a term.
func (inv *inventory) hasKeepers(ch *proof.Charter) bool {
	keepers, _ := inv.count(ch)
	return keepers >= inv.verifier.Genesis().Threshold
}

// mayBeOutdated reports whether those who have listed what they have may all lack a saved write, because they have been restored,
// or because their term was written off while they were down. Only the stewards can tell either from a mere restart.
func (inv *inventory) mayBeOutdated(ch *proof.Charter) bool {
	judged := 0
	for _, member := range ch.Members {
		kept, _ := inv.listers[member.ID].vouches(ch, member)
		judged += count(kept && inv.judged[member.ID])
	}
	return judged < inv.verifier.Genesis().Threshold
}

// count returns how many members vouch for what they were given in a term, and how many for what came before it too.
func (inv *inventory) count(ch *proof.Charter) (keepers, ready int) {
	for _, member := range ch.Members {
		if kept, wasReady := inv.listers[member.ID].vouches(ch, member); kept {
			if keepers++; wasReady {
				ready++
			}
		}
	}
	return keepers, ready
}

// neverSaved reports whether t members that have kept all of their cohort's history have not listed a remnant.
func (inv *inventory) neverSaved(r *Remnant) bool {
	if r.cohort == nil || r.Gap {
		return false
	}
	lacking, ch := 0, &r.cohort.Charter.Charter
	for _, member := range ch.Members {
		if _, ready := inv.listers[member.ID].vouches(ch, member); ready && inv.judged[member.ID] && !r.shownBy(member.ID) {
			lacking++
		}
	}
	return lacking >= inv.verifier.Genesis().Threshold
}

func (r *Remnant) shownBy(peer proof.Key) bool {
	return slices.ContainsFunc(r.holders, func(c proof.Contact) bool { return c.ID == peer })
}

// doubt returns nil if a cohort's members can have nothing that was saved and is not listed. Otherwise it says which of them fall short.
func (inv *inventory) doubt(ch *proof.Charter) *Doubt {
	if inv.outrun[ch.Prefix] {
		return &Doubt{Cohort: ch.Prefix, Reason: fmt.Errorf("a proof shows a later term than %d, whose members were not found", ch.Term)}
	}
	accounted, restarts := inv.accountedFor(ch), inv.mayBeOutdated(ch)
	if accounted && !restarts {
		return nil
	}
	var faults []string
	for _, member := range ch.Members {
		l := inv.listers[member.ID]
		switch kept, ready := l.vouches(ch, member); {
		case !l.finished:
			faults = append(faults, member.ID.Short()+" did not list what it has")
		case l.store != member.Store:
			faults = append(faults, member.ID.Short()+" has lost the store that it had")
		case !kept:
			faults = append(faults, member.ID.Short()+" has lost records, or is in another term")
		case restarts && !inv.judged[member.ID]:
			faults = append(faults, member.ID.Short()+" cannot show that it was neither restored nor replaced while it was off")
		case !ready:
			faults = append(faults, member.ID.Short()+" cannot show that it finished its handover")
		}
	}
	reason := fmt.Errorf("too few members of term %d vouch for their lists: %s", ch.Term, strings.Join(faults, "; "))
	enough := inv.hasKeepers(ch)
	return &Doubt{Cohort: ch.Prefix, Reason: reason, Handover: enough && !accounted, Restarts: enough && restarts}
}
