package survey

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

type subject = findings.Subject

type merger struct {
	merged map[subject]*Finding
	sizes  [findings.Kinds]int
	paged  [findings.Kinds]int    // of those, how many no book has brought
	cases  [findings.Kinds][2]int // of other peers, and of members
	seats  seating
	faults int
	now    time.Time

	accusers map[proof.Key][]proof.Key // by peer, those whose reports of its omission are open
	omitted  map[proof.Key][]subject   // by reporter, who has not served what
	evicted  map[proof.Key]bool
	parted   int // the stewards who say that there are two histories
}

// addPeer takes a peer's book, and returns the subjects in it.
func (m *merger) addPeer(peer proof.Key, book []findings.Finding) (seen map[subject]bool) {
	var taken [findings.Kinds]int
	seen = make(map[subject]bool)
	for _, f := range book {
		if m.merged[f.Subject()] == nil && m.sizes[f.Kind]-m.paged[f.Kind] >= maxPerKind {
			f.Peer, f.Ref, f.Label, f.Detail = proof.Key{}, proof.Ref{}, findings.Label{}, "more of this kind than can be listed"
		}
		if taken[f.Kind]++; taken[f.Kind] <= findings.MaxPerKind+1 {
			m.add(peer, f, seen)
		}
	}
	return seen
}

// add takes one finding of a peer, which counts as a reporter only once for each subject.
func (m *merger) add(peer proof.Key, f findings.Finding, seen map[subject]bool) {
	s := f.Subject()
	into := m.entry(s)
	if !seen[s] {
		seen[s] = true
		into.Reporters++
		if into.words == nil {
			into.words, into.cohorts = make(map[claim]wording), make(map[proof.Prefix]bool)
		}
		cohort, seated := m.seats.cohortOf(peer, f.Ref.Block)
		if seated {
			into.cohorts[cohort] = true
		}
		into.open, into.closed = into.open+count(seated && !f.Resolved), into.closed+count(seated && f.Resolved)
		if seated && !f.Resolved && f.Kind == findings.Loss {
			into.since = append(into.since, f.First)
		}
		if !f.Resolved && f.Kind == findings.Omission {
			m.noteOmission(peer, f)
		}
		m.hear(into, f.Kind, wording{claim{f.Ref, f.Detail}, min(f.Last, proof.At(m.now)).Std(), count(seated), 1})
	}
	into.label(f.Label)
	into.Resolved = into.Resolved && f.Resolved
}

// maxWordings bounds those of one finding from peers without a seat. Members' are bounded only by maxCases.
const maxWordings = 2 * proof.MaxSigners

func (m *merger) hear(f *Finding, kind findings.Kind, w wording) {
	known, isKnown := f.words[w.claim]
	cases := &m.cases[kind][w.members]
	switch {
	case isKnown:
		if w.last.After(known.last) && (w.members > 0 || known.members == 0) {
			known.last = w.last
		}
		known.members, known.peers = known.members+w.members, known.peers+w.peers
		f.words[w.claim] = known
	case len(f.words) == 0 || *cases < maxCases && (w.members > 0 || len(f.words) < maxWordings):
		f.words[w.claim] = w
		*cases += count(kind.HasCases())
	default:
		f.Unlisted += count(kind.HasCases())
	}
}

// chooseWords gives each finding the wording of most members, or else of most peers. Among
// equals it takes the middle one by date, since a liar can make its own the first or the last.
// If all who give it could be lying, the best of the other wordings are added, f for each cohort, so that liars cannot crowd out
// an honest member's. The liars of many cohorts would make a detail of any length, so there it is the cases that keep them all.
func (m *merger) chooseWords() {
	support := func(a, b wording) int {
		return cmp.Or(cmp.Compare(b.members, a.members), cmp.Compare(b.peers, a.peers))
	}
	for s, f := range m.merged {
		words := slices.SortedFunc(maps.Values(f.words), func(a, b wording) int {
			return cmp.Or(support(a, b), b.last.Compare(a.last), cmp.Compare(a.detail, b.detail),
				a.ref.Block.Compare(b.ref.Block), a.ref.Revision.Compare(b.ref.Revision), a.ref.Hash.Compare(b.ref.Hash))
		})
		var note string
		if s.Kind.HasCases() && len(words)+f.Unlisted > 1 {
			note = f.listCases(words)
		}
		equals := 1
		for equals < len(words) && support(words[equals], words[0]) == 0 {
			equals++
		}
		w := words[equals/2]
		others := slices.Delete(words, equals/2, equals/2+1)
		liars := m.faults * max(len(f.cohorts), 1)
		for _, other := range others[:min(len(others), liars, max(m.faults, maxOtherWords))] {
			if w.peers <= m.faults || w.members <= liars && other.members > 0 {
				w.detail += other.beside(w.ref)
			}
		}
		if strings.HasPrefix(strings.TrimSpace(w.detail), "(") { // as the mark of a resolved finding does
			w.detail = "in a peer's words: " + w.detail
		}
		f.describe(w.ref, w.detail+note, w.last)
		f.words, f.cohorts, f.backers = nil, nil, w.peers
	}
}

// beside returns c as an addition to a detail that is about ref.
func (c claim) beside(ref proof.Ref) string {
	if c.ref == ref {
		return "; in another peer's words: " + c.detail
	}
	return fmt.Sprintf("; in another peer's words, of block %.12s at %v: %s", c.ref.Block.String(), c.ref.Revision, c.detail)
}

// listCases sets f.Cases, and returns what the detail is to say of them.
func (f *Finding) listCases(words []wording) (note string) {
	for _, w := range words {
		var shown Finding
		shown.describe(w.ref, w.detail, w.last)
		f.Cases = append(f.Cases, Case{shown.Block, shown.Revision, shown.Detail, w.peers, w.members, shown.Last})
	}
	note = fmt.Sprintf("; the reports differ, and findings --json lists %d of them as cases", len(words))
	if f.Unlisted > 0 {
		note += fmt.Sprintf(", but has no room for %d more", f.Unlisted)
	}
	return note
}

// filedDetails stand in for the words of peers that are gone.
var filedDetails = [findings.Kinds]string{
	findings.Loss:       "proven, but nobody served its bytes",
	findings.Fork:       "voted for two proposals at this revision",
	findings.Clash:      "it hides an earlier revision, which has come back from a lost term",
	findings.Unanchored: "accepted with nothing to show when it was made",
}

func filedDetail(f record.Filed) string {
	if under, ok := f.Subject().Under(); ok {
		return fmt.Sprintf("the cohort of %v has lost up to %d more revisions than the ledger has room to name; its members name those that are still lost", under, f.Count)
	}
	if f.Kind == findings.Loss && f.Ref.IsZero() {
		return "more revisions were lost than the ledger could name; check your folders and blocks with \"lanternpost where\""
	}
	if returned := f.Subject().Returned(); !returned.IsZero() {
		return findings.NewClash(f.Ref, returned).Detail
	}
	return filedDetails[f.Kind]
}

// addFiled adds what the ledger keeps of peers' findings. Where peers still make one, theirs is the later word,
// except that they cannot resolve a confirmed finding by themselves: those who are left may all be lying.
// To resolve an allegation takes more members than can be, and a wording that so few give does not replace what was filed.
func (m *merger) addFiled(filed []record.Filed) {
	for _, f := range filed {
		into := m.entry(f.Subject())
		into.label(f.Label)
		if f.Confirmed { // a slow member may allege a loss again after it has made way
			into.since = nil
			_, into.spilled = f.Subject().Under()
		}
		if into.Reporters == 0 {
			into.Reporters, into.Resolved = 1, f.Resolved
			into.describe(f.Ref, filedDetail(f), min(f.Last, proof.At(m.now)).Std())
		} else if (into.backers <= m.faults || f.Ref.IsZero()) && into.Detail != filedDetail(f) {
			into.Detail = fmt.Sprintf("%s; %d of the peers add: %s", filedDetail(f), into.backers, into.Detail)
		}
		if !f.Confirmed {
			into.Resolved = into.Resolved && (f.Resolved || into.closed > m.faults)
		} else {
			into.Resolved = into.Resolved && f.Resolved
			into.Ledger, into.Acknowledged = into.Resolved == f.Resolved, f.Acknowledged
		}
	}
}

// acceptUnnamed takes the losses that have made way in the ledger to be acknowledged, if those that stand for them are.
// A loss that more members than can be lying have first seen since then is a new one, which they have yet to file.
func (m *merger) acceptUnnamed(filed []record.Filed) {
	var accepted []record.Filed
	for _, f := range filed {
		if f.Kind == findings.Loss && f.Ref.IsZero() && f.Confirmed && f.Acknowledged {
			accepted = append(accepted, f)
		}
	}
	for s, f := range m.merged {
		if len(f.since) <= m.faults {
			continue
		}
		slices.Sort(f.since)
		f.Acknowledged = slices.ContainsFunc(accepted, func(rest record.Filed) bool {
			under, spilled := rest.Subject().Under()
			return (!spilled || under.Contains(s.Ref.Block)) && f.since[len(f.since)-1-m.faults] <= rest.Last
		})
	}
}

// dropLesserClashes leaves out a clash if the ledger has confirmed that a newer revision has come back beneath the same one.
func (m *merger) dropLesserClashes() {
	newest := make(map[proof.Ref]proof.Revision)
	for s, f := range m.merged {
		if f.Ledger && !f.Resolved && s.Returned().After(newest[s.Ref]) {
			newest[s.Ref] = s.Returned()
		}
	}
	maps.DeleteFunc(m.merged, func(s subject, _ *Finding) bool {
		return s.Kind == findings.Clash && newest[s.Ref].After(s.Returned())
	})
}

// addLedger comes last, because the ledger has the final word on terms.
func (m *merger) addLedger(reports []record.Report, acknowledged proof.Term) {
	m.evicted = make(map[proof.Key]bool)
	for _, r := range reports {
		s := subject{Kind: findings.IncompleteHandover, Peer: r.Peer, Ref: proof.Ref{Block: r.Prefix.First(), Revision: proof.Revision{Term: r.Gap.To}}}
		terms := fmt.Sprintf("terms %d to %d", r.Gap.From, r.Gap.To-1)
		if r.Event == record.Healed || r.Event == record.WrittenOff {
			m.closeGap(r)
		}
		var detail string
		switch r.Event {
		case record.Healed:
			continue
		case record.Pardoned:
			m.pardon(r.Peer)
			continue
		case record.OpenedIncomplete:
			detail = fmt.Sprintf("the cohort of %v took over without %s", r.Prefix, terms)
		case record.WrittenOff:
			s.Kind, detail = findings.WriteOff, fmt.Sprintf("the cohort of %v gave up on %s; what was saved only there may be lost", r.Prefix, terms)
		default:
			m.evicted[r.Peer] = true
			s.Kind, s.Ref, detail = evictionKind, proof.Ref{Block: r.Block}, strings.TrimSuffix(fmt.Sprintf("%v: %s", r.Event, r.Detail), ": ")
		}
		into := m.entry(s)
		into.Ledger, into.Resolved = true, false
		into.Acknowledged = r.Event == record.WrittenOff && r.Term <= acknowledged
		into.describe(s.Ref, detail, r.Time.Std())
	}
}

// addSecondHistory lists what stewards say of two histories. Those need not have two epochs of one number, or anyone who has seen both.
func (m *merger) addSecondHistory(stewards proof.Council, waits map[proof.Key]*wire.Waiting) {
	for _, w := range waits {
		m.parted += count(w.Wait == wire.WaitForked || w.Wait == wire.WaitContradicted)
	}
	if m.parted == 0 {
		return
	}
	into := m.entry(subject{Kind: findings.Equivocation})
	into.Resolved, into.Ledger = false, into.Ledger || m.parted > stewards.Faults()
	into.describe(proof.Ref{}, fmt.Sprintf("by the word of %d of the %d stewards, the ledger has two histories; \"lanternpost stewards\" says what to do", m.parted, len(stewards)), m.now)
}

// accepts reports whether the stewards have acknowledged the loss of a revision.
func (m *merger) accepts(ref proof.Ref) bool {
	f := m.merged[subject{Kind: findings.Loss, Ref: ref}]
	return f != nil && f.Acknowledged
}

// pardon resolves a peer's evictions.
func (m *merger) pardon(peer proof.Key) {
	delete(m.evicted, peer)
	for s, f := range m.merged {
		if s.Kind == evictionKind && s.Peer == peer {
			f.Resolved = true
		}
	}
}

// closeGap resolves the incomplete handovers that a report ends.
func (m *merger) closeGap(r record.Report) {
	for s, f := range m.merged {
		if s.Kind == findings.IncompleteHandover && r.Prefix.Contains(s.Ref.Block) && s.Ref.Revision.Term <= r.Gap.To {
			f.Resolved = true
		}
	}
}

func (m *merger) entry(s subject) *Finding {
	f := m.merged[s]
	if f != nil {
		return f
	}
	f = &Finding{Kind: Eviction, Resolved: true}
	if s.Kind != evictionKind {
		f.Kind = s.Kind.String()
		m.sizes[s.Kind]++
	}
	if blamed := s.Blamed(); blamed != (proof.Key{}) {
		f.Peer = blamed.String()
	}
	m.merged[s] = f
	return f
}

// list puts what is unresolved first, then what liars alone cannot have made, then the gravest,
// then the best attested: by the ledger, by more members than can be lying, and by any peers.
func (m *merger) list() []Finding {
	subjects := slices.Collect(maps.Keys(m.merged))
	rank := func(s subject) int {
		gravity := 2 * int(s.Kind) // the kinds are in that order, but for the last to be added
		if s.Kind == findings.Unbacked {
			gravity = 2*int(findings.IncompleteHandover) + 1
		}
		f := m.merged[s]
		doubtful := !f.Ledger && f.open+f.closed <= m.faults
		return gravity + (2*count(f.Resolved)+count(doubtful))*(2*int(evictionKind)+1)
	}
	slices.SortFunc(subjects, func(a, b subject) int {
		f, g := m.merged[a], m.merged[b]
		return cmp.Or(cmp.Compare(rank(a), rank(b)),
			cmp.Compare(count(g.Ledger), count(f.Ledger)), cmp.Compare(count(g.open > m.faults), count(f.open > m.faults)), cmp.Compare(g.Reporters, f.Reporters),
			a.Peer.Compare(b.Peer), a.Ref.Block.Compare(b.Ref.Block), a.Ref.Revision.Compare(b.Ref.Revision), a.Ref.Hash.Compare(b.Ref.Hash))
	})
	list := make([]Finding, len(subjects))
	for i, s := range subjects {
		list[i] = *m.merged[s]
		if list[i].Count = uint64(max(list[i].Reporters, 1)); list[i].Name != "" {
			list[i].Detail = fmt.Sprintf("%q: %s", list[i].Name, list[i].Detail)
		}
	}
	return list
}
