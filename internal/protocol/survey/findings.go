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
	// maxCount is as far as one peer's count is believed, so that sums cannot wrap.
	maxCount = 1 << 32
)

// A Finding is one fault, however many have reported it.
type Finding struct {
	Kind     string `json:"kind"`
	Peer     string `json:"peer"`               // the id of the one to blame, if any
	Block    string `json:"block"`              // an id, if any; for a whole cohort, the first of its prefix
	Revision string `json:"revision,omitempty"` // of that block
	Count    uint64 `json:"count"`              // how often it was seen, by all together
	Detail   string `json:"detail"`

	Reporters int       `json:"reporters"` // how many peers say so
	Ledger    bool      `json:"ledger"`    // the ledger says so too
	Resolved  bool      `json:"resolved"`  // it has been put right
	Last      time.Time `json:"last"`

	open int // of the reporters, how many say that it has not been put right
}

// Findings is what has gone wrong in a network, the gravest first.
type Findings struct {
	List []Finding
	Coverage
}

// Findings gathers every peer's findings, and the ledger's. It fails only if nobody answers.
func (s Surveyor) Findings(link rpc.Link) (*Findings, error) {
	l := s.ledger(link, true)
	peers, _ := s.everyone(link, l)
	return gatherFindings(link, l, peers)
}

func gatherFindings(link rpc.Link, l *ledger, peers []proof.Contact) (*Findings, error) {
	m := merger{merged: make(map[subject]*Finding), now: link.Now()}
	coverage := pollPeers(link, l, peers, new(wire.ListFindings), func(_ proof.Key, reply *wire.Findings) { m.addPeer(reply.Findings) })
	if err := coverage.check(); err != nil {
		return nil, err
	}
	if l != nil {
		m.addLedger(l.reports)
	}
	return &Findings{m.list(), coverage}, nil
}

func (c Coverage) check() error {
	if !c.Ledger && c.Unanswered == c.Asked {
		return fmt.Errorf("%w: %w", quorum.ErrRefused, ErrOffline)
	}
	return nil
}

// lost counts the revisions that more peers than can be lying still report as lost.
func (f *Findings) lost(g *proof.Genesis) (n int) {
	for _, found := range f.List {
		if found.Kind == findings.Loss.String() && found.open > g.Faults() {
			n++
		}
	}
	return n
}

// A subject is what two reports of one fault have in common.
type subject struct {
	kind findings.Kind
	peer proof.Key
	ref  proof.Ref
}

type merger struct {
	merged map[subject]*Finding
	sizes  [findings.Kinds]int
	now    time.Time
}

func (m *merger) addPeer(book []findings.Finding) {
	var taken [findings.Kinds]int
	seen := make(map[subject]bool)
	for _, f := range book {
		s := subject{f.Kind, f.Peer, f.About()}
		if m.merged[s] == nil && m.sizes[f.Kind] >= maxPerKind {
			s, f.Ref, f.Detail = subject{kind: f.Kind}, proof.Ref{}, "more of this kind than can be listed"
		}
		taken[f.Kind]++
		if taken[f.Kind] > findings.MaxPerKind+1 {
			continue
		}
		into := m.entry(s)
		if !seen[s] {
			seen[s] = true
			into.Reporters++
			if !f.Resolved {
				into.open++
			}
		}
		into.Count += min(f.Count, maxCount)
		into.Resolved = into.Resolved && f.Resolved
		if last := min(f.Last, proof.At(m.now)).Std(); into.Detail == "" || last.After(into.Last) {
			into.describe(f.Ref, f.Detail, last)
		}
	}
}

// addLedger comes last, because the ledger has the final word on terms.
func (m *merger) addLedger(reports []record.Report) {
	for _, r := range reports {
		s := subject{findings.IncompleteHandover, r.Peer, proof.Ref{Block: r.Prefix.First(), Revision: proof.Revision{Term: r.Gap.To}}}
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
			s.kind, detail = findings.WriteOff, fmt.Sprintf("the cohort of %v gave up on %s; what was saved only there may be lost", r.Prefix, terms)
		default:
			s.kind, s.ref, detail = evictionKind, proof.Ref{Block: r.Block}, strings.TrimSuffix(fmt.Sprintf("%v: %s", r.Event, r.Detail), ": ")
		}
		into := m.entry(s)
		into.Count, into.Ledger, into.Resolved = into.Count+1, true, false
		into.describe(s.ref, detail, r.Time.Std())
	}
}

// pardon resolves a peer's evictions.
func (m *merger) pardon(peer proof.Key) {
	for s, f := range m.merged {
		if s.kind == evictionKind && s.peer == peer {
			f.Resolved = true
		}
	}
}

// closeGap resolves the incomplete handovers that a report ends.
func (m *merger) closeGap(r record.Report) {
	for s, f := range m.merged {
		if s.kind == findings.IncompleteHandover && r.Prefix.Contains(s.ref.Block) && s.ref.Revision.Term <= r.Gap.To {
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
	if s.kind != evictionKind {
		f.Kind = s.kind.String()
		m.sizes[s.kind]++
	}
	if s.peer != (proof.Key{}) {
		f.Peer = s.peer.String()
	}
	m.merged[s] = f
	return f
}

// describe takes the latest case. Its detail is a stranger's text, bound for a terminal.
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

// list puts what is unresolved first, then the gravest, then the best attested.
func (m *merger) list() []Finding {
	subjects := slices.Collect(maps.Keys(m.merged))
	rank := func(s subject) int {
		if m.merged[s].Resolved {
			return int(s.kind) + int(evictionKind) + 1
		}
		return int(s.kind)
	}
	slices.SortFunc(subjects, func(a, b subject) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(m.merged[b].Reporters, m.merged[a].Reporters), a.peer.Compare(b.peer),
			a.ref.Block.Compare(b.ref.Block), a.ref.Revision.Compare(b.ref.Revision), a.ref.Hash.Compare(b.ref.Hash))
	})
	list := make([]Finding, len(subjects))
	for i, s := range subjects {
		list[i] = *m.merged[s]
	}
	return list
}
