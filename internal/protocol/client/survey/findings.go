package survey

import (
	"fmt"
	"strings"
	"time"
	"unicode"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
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
	Count      uint64 `json:"count"`                // of its reporters, or 1 if only the stewards report it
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
		into.Ledger, into.Resolved = true, false // the stewards' own signatures say so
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
