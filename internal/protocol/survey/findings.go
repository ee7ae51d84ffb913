package survey

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// Eviction is the one kind of finding that only the ledger makes.
	Eviction = "eviction"
	// evictionKind stands for it among the kinds that peers make, and sorts after them.
	evictionKind = findings.Kinds

	// maxPerKind bounds the merged list. One peer adds at most findings.MaxPerKind
	// to a kind, so it takes many liars to fill it.
	maxPerKind = 1 << 14
	// maxCases bounds the cases of all findings of one kind: those of members, and apart from them those of other
	// peers. A peer adds at most one to a finding, so it takes four times as many liars as it does to fill the list.
	maxCases = 4 * maxPerKind
	// maxOtherWords bounds the wordings that are added to a detail, to about 2 kB, unless f is larger.
	maxOtherWords = 8
	// maxCount is as far as one peer's count is believed, so that sums cannot wrap.
	maxCount = 1 << 32
)

// A Finding is one fault, however many have reported it.
type Finding struct {
	Kind       string `json:"kind"`
	Peer       string `json:"peer"`                 // the id of the one to blame, if any
	Block      string `json:"block"`                // an id, if any; for a whole cohort, the first of its prefix
	Collection string `json:"collection,omitempty"` // of that block
	Name       string `json:"name,omitempty"`       // of that block, if it is known
	Revision   string `json:"revision,omitempty"`   // of that block
	Count      uint64 `json:"count"`                // how often it was seen, by all together
	Detail     string `json:"detail"`

	Reporters int       `json:"reporters"` // how many peers say so
	Ledger    bool      `json:"ledger"`    // the ledger says so too
	Resolved  bool      `json:"resolved"`  // it has been put right
	Last      time.Time `json:"last"`
	// Acknowledged marks a loss that the stewards have voted to accept. It no longer bears on the verdict.
	Acknowledged bool `json:"acknowledged"`

	// Cases are all that the reporters say, if they differ over an omission or a bad proof, the best attested first.
	// Block and Revision are those of just one of them, which may be a liar's.
	Cases []Case `json:"cases,omitempty"`
	// Unlisted counts the reporters whose cases there was no room for.
	Unlisted int `json:"unlisted,omitempty"`

	open    int // of the reporters, how many sit in the block's cohort and say that it has not been put right
	closed  int // and how many such say that it has
	backers int // the reporters who give the chosen wording

	spilled bool // it stands for a cohort's losses that the ledger has no room to name

	since []proof.Time // when each of the open reports of a loss was first made, unless the ledger has it as confirmed

	// These are kept until a wording is chosen.
	words   map[claim]wording
	cohorts map[proof.Prefix]bool // in which reporters sit, each of which may have f liars
}

// A Case is one block and revision on which a peer is said to have failed, and how.
type Case struct {
	Block     string    `json:"block"`
	Revision  string    `json:"revision,omitempty"`
	Detail    string    `json:"detail"`
	Reporters int       `json:"reporters"` // how many peers say just this
	Members   int       `json:"members"`   // how many of those sit in the block's cohort
	Last      time.Time `json:"last"`
}

// A claim is what a peer says of a finding. Only those of an omission or a bad proof can differ in their ref.
type claim struct {
	ref    proof.Ref
	detail string
}

// A wording is a claim, and who makes it.
type wording struct {
	claim
	last           time.Time
	members, peers int // those that sit in the block's cohort, and all
}

// Findings is what has gone wrong in a network, the gravest first.
type Findings struct {
	List []Finding
	Coverage
	// Partial says that the time ran out when only a few known peers had answered. The counts are of those alone.
	Partial bool
}

// Findings gathers every peer's findings, and the ledger's. It fails only if nobody answers.
func (s Surveyor) Findings(link rpc.Link) (*Findings, error) {
	return hedged(s, link, s.rollCall, s.findings)
}

func (s Surveyor) findings(link rpc.Link, l *ledger, r roll) (*Findings, error) {
	c := s.newCensus(link, r)
	for _, peer := range c.inOrder() {
		c.askFindings(peer)
	}
	c.run(c.idle)
	found := s.conclude(c, l, l.waits(link, s.Verifier.Genesis(), s.Verifier.Council()))
	found.Partial = r.standIn
	if err := found.check(); err != nil && c.findings.parted == 0 {
		return nil, err
	}
	return found, nil
}

// conclude adds the ledger's and the stewards' findings to those that a census has gathered.
func (s Surveyor) conclude(c *census, l *ledger, waits map[proof.Key]*wire.Waiting) *Findings {
	m := &c.findings
	m.chooseWords()
	if l != nil {
		m.addFiled(l.filed)
		c.checkAllegations(l.filed)
		m.acceptUnnamed(l.filed)
		m.dropLesserClashes()
		m.addLedger(l.reports, l.acknowledged())
	}
	m.dropLesserUnbacked()
	m.addSecondHistory(s.Verifier.Council(), waits)
	if pair := s.Verifier.Equivocation(); pair != nil {
		into := m.entry(subject{Kind: findings.Equivocation})
		into.Count, into.Ledger, into.Resolved = into.Count+1, true, false // the stewards' own signatures say so
		into.describe(proof.Ref{}, findings.TwoEpochs(pair).Detail, max(pair[0].Time, pair[1].Time).Std())
	}
	return &Findings{List: m.list(), Coverage: c.coverage(l, func(r *respondent) bool { return r.reported })}
}

func (c Coverage) check() error {
	if !c.Ledger && c.Unanswered == c.Asked {
		return fmt.Errorf("%w: neither the stewards nor any of %d known peers answered", quorum.ErrRefused, c.Asked)
	}
	return nil
}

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
			m.noteOmission(peer, f.Peer)
		}
		m.hear(into, f.Kind, wording{claim{f.Ref, f.Detail}, min(f.Last, proof.At(m.now)).Std(), count(seated), 1})
	}
	into.label(f.Label)
	into.Count += min(f.Count, maxCount)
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
		if into.Count = max(into.Count, 1); into.Reporters == 0 {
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
		into.Count, into.Ledger, into.Resolved = into.Count+1, true, false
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
	into.Count, into.Resolved, into.Ledger = into.Count+1, false, into.Ledger || m.parted > stewards.Faults()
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

// label names f's block. The name has been checked against the block's id, but is a stranger's text.
func (f *Finding) label(l findings.Label) {
	if l.Name != "" {
		f.Collection, f.Name = l.Collection.String(), l.Name
	}
}

// describe takes one case. Its detail is a stranger's text, bound for a terminal.
func (f *Finding) describe(ref proof.Ref, detail string, at time.Time) {
	if !ref.IsZero() || ref.Block != (proof.BlockID{}) {
		f.Block = ref.Block.String()
	}
	if ref.Revision.Seq != 0 {
		f.Revision = ref.Revision.String()
	}
	f.Last = time.UnixMilli(max(at.UnixMilli(), 0)).UTC()
	f.Detail = strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return unicode.ReplacementChar
	}, detail)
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
		if list[i] = *m.merged[s]; list[i].Name != "" {
			list[i].Detail = fmt.Sprintf("%q: %s", list[i].Name, list[i].Detail)
		}
	}
	return list
}
