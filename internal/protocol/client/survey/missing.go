package survey

import (
	"maps"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A member's book names only some of the revisions that it reports as lost or unbacked. It lists them all a page at a time.
const (
	// maxPagesMissing are enough for several whole seats of the planned size.
	maxPagesMissing = 256
	// maxPaged bounds the findings of each kind that only such pages have named.
	maxPaged = 1 << 19
)

// A missingList is one member's pages.
type missingList struct {
	from   *respondent
	seen   map[subject]bool // in its book or its pages
	pages  int
	ends   time.Time        // a liar can make up names without end
	unsaid findings.Finding // stands for the rest, unless the list is read to its end
}

// takeFindings adds a peer's book, and goes on to its pages if it has any.
func (c *census) takeFindings(r *respondent, reply *wire.Findings) {
	if !reply.Missing || !r.seated {
		c.findings.addPeer(r.ID, reply.Findings)
		return
	}
	l, book := &missingList{from: r, ends: c.link.Now().Add(longLimit)}, reply.Findings
	if i := slices.IndexFunc(book, func(f findings.Finding) bool { return f.Subject() == subject{Kind: findings.Loss} && !f.Resolved }); i >= 0 {
		l.unsaid, book = book[i], slices.Delete(slices.Clone(book), i, i+1)
	}
	l.seen = c.findings.addPeer(r.ID, book)
	c.askMissing(l, proof.Ref{})
}

func (c *census) askMissing(l *missingList, after proof.Ref) {
	c.putWithin(l.from, &wire.ListMissing{After: after}, l.ends.Sub(c.link.Now()), &c.books, func(a rpc.Answer) {
		page, err := rpc.As[*wire.Missing](a)
		if err == nil {
			l.pages++
			c.findings.addMissing(l, page.Findings)
			if page.Next.IsZero() {
				return
			} else if l.pages < maxPagesMissing && c.link.Now().Before(l.ends) {
				c.askMissing(l, page.Next)
				return
			}
		}
		if l.unsaid.Count > 0 {
			c.findings.add(l.from.ID, l.unsaid, l.seen)
		}
	})
}

// addMissing takes from a page what is about the member's own seats, and was not in its book.
func (m *merger) addMissing(l *missingList, page []findings.Finding) {
	for _, f := range page {
		_, seated := m.seats.cohortOf(l.from.ID, f.Ref.Block)
		if !seated || f.Kind != findings.Loss && f.Kind != findings.Unbacked || f.Ref.IsZero() || l.seen[f.Subject()] {
			continue
		}
		more := findings.Finding{Kind: f.Kind, Detail: "more of this kind than can be listed", Count: 1, First: f.First, Last: f.Last}
		if l.unsaid.Count == 0 {
			l.unsaid = more
		}
		if m.merged[f.Subject()] == nil {
			if m.paged[f.Kind] >= maxPaged {
				f = more
			} else {
				m.paged[f.Kind]++
			}
		}
		m.add(l.from.ID, f, l.seen)
	}
}

// dropLesserUnbacked leaves out that a revision is unbacked if it is known to be lost. Newcomers may know less than those before them did.
func (m *merger) dropLesserUnbacked() {
	maps.DeleteFunc(m.merged, func(s subject, _ *Finding) bool {
		loss := m.merged[subject{Kind: findings.Loss, Ref: s.Ref}]
		return s.Kind == findings.Unbacked && !s.Ref.IsZero() && loss != nil && loss.isAttested(m.faults)
	})
}

// isAttested reports whether more members of its cohort than can be lying still make a finding, or have had the ledger keep it.
func (f *Finding) isAttested(faults int) bool { return f.open > faults || f.Ledger && !f.Resolved }

// tallyMissing counts the revisions that are lost or unbacked.
func (s *Status) tallyMissing(g *proof.Genesis) {
	for _, f := range s.Findings {
		switch {
		case f.Acknowledged || !f.isAttested(g.Faults()):
		case f.Kind == findings.Loss.String() && f.spilled:
			s.Spilled++
		case f.Kind == findings.Loss.String():
			s.Lost++
		case f.Kind == findings.Unbacked.String():
			if s.Unbacked++; f.Collection != "" && len(s.UnbackedIn) < maxNamedCollections && !slices.Contains(s.UnbackedIn, f.Collection) {
				s.UnbackedIn = append(s.UnbackedIn, f.Collection)
			}
		}
	}
}

// maxNamedCollections keeps a reason to a few lines.
const maxNamedCollections = 3
