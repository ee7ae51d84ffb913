package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/lab/history"
)

const (
	// always and never are before and after every time, with room to add to them.
	always = time.Duration(math.MinInt64 / 2)
	never  = time.Duration(math.MaxInt64 / 2)

	// handover is how long a term is taken to matter after its successor was
	// seen, and how long a damaged disk or a past lie is taken to count against f.
	handover = 30 * time.Second
)

// A flaw is a set of ways of being a bad member.
type flaw uint8

const (
	lying    flaw = 1 << iota
	wiped         // its disk was emptied, which nobody can mistake
	misled        // its disk was rolled back or corrupted, so it may vouch for what it has forgotten
	gone          // silent for so long that the network may stop waiting
	flooding      // which does not count against f

	forgetful = wiped | misled
	deceiving = lying | misled
	bad       = lying | forgetful | gone
)

// A spell is a time during which a peer was bad.
type spell struct {
	flaw        flaw
	from, until time.Duration
}

type prefix struct {
	bits int
	top  history.Block
}

func prefixOf(b history.Block, bits int) prefix { return prefix{bits, b >> (64 - bits)} }

// cohorts knows who sat where, and who was bad when.
type cohorts struct {
	f         int
	spells    map[string][]spell
	terms     map[prefix][]history.Cohort
	bits      int // of the longest prefix
	destroyed map[history.Block]bool
	breaches  map[breachKey]breach // a cache, by prefixes of that length
}

func newCohorts(h *history.History) *cohorts {
	c := &cohorts{
		f:         h.F,
		spells:    make(map[string][]spell),
		terms:     make(map[prefix][]history.Cohort),
		destroyed: make(map[history.Block]bool),
		breaches:  make(map[breachKey]breach),
	}
	for _, l := range h.Liars {
		c.spells[l.Peer] = append(c.spells[l.Peer], spellOfLiar(l))
	}
	for _, f := range h.Faults {
		if s, ok := spellOf(f, h.WriteOff); ok {
			for _, peer := range f.Nodes {
				c.spells[peer] = append(c.spells[peer], s)
			}
		}
	}
	for _, seen := range h.Cohorts {
		p := prefixOf(seen.Prefix, seen.Bits)
		c.terms[p] = append(c.terms[p], seen)
		c.bits = max(c.bits, seen.Bits)
	}
	for _, in := range h.Injections {
		if in.Kind == history.Loss {
			c.destroyed[in.Block] = true
		}
	}
	return c
}

func spellOfLiar(l history.Liar) spell {
	s := spell{lying, l.At, never}
	if l.OnlyFloods {
		s.flaw = flooding
	}
	if l.Until != 0 {
		s.until = l.Until + handover
	}
	return s
}

// spellOf says whether a fault makes its nodes bad. An outage shorter than the
// write-off does not: it may cost time, but never a right answer.
func spellOf(f history.Fault, writeOff time.Duration) (spell, bool) {
	switch f.Kind {
	case history.Wipe:
		return spell{wiped, f.At, max(f.At, f.Until) + handover}, true
	case history.OldDisk, history.Corrupt:
		return spell{misled, f.At, max(f.At, f.Until) + handover}, true
	case history.Kill, history.Pause, history.Partition, history.FullDisk:
		if f.Until == 0 {
			return spell{gone, f.At, never}, true
		}
		return spell{gone, f.At, f.Until}, writeOff > 0 && f.Until-f.At >= writeOff
	}
	return spell{}, false
}

// first returns the first time in a period at which a peer had any of the flaws, or never.
func (c *cohorts) first(peer string, flaws flaw, from, until time.Duration) time.Duration {
	first := never
	for _, s := range c.spells[peer] {
		if s.flaw&flaws != 0 && s.from <= until && from <= s.until {
			first = min(first, max(from, s.from))
		}
	}
	return first
}

func (c *cohorts) is(peer string, flaws flaw, from, until time.Duration) bool {
	return c.first(peer, flaws, from, until) < never
}

// lineage returns the first sighting of each of a block's terms, oldest first.
func (c *cohorts) lineage(b history.Block) []history.Cohort {
	var line []history.Cohort
	for bits := range c.bits + 1 {
		line = append(line, c.terms[prefixOf(b, bits)]...)
	}
	slices.SortFunc(line, func(x, y history.Cohort) int {
		return cmp.Or(cmp.Compare(x.Term, y.Term), cmp.Compare(x.At, y.At))
	})
	return slices.CompactFunc(line, func(x, y history.Cohort) bool { return x.Term == y.Term })
}

// A breach is the time from which some cohort of a block had been over f.
type breach struct {
	at time.Duration
	// known is false if the history names none of the block's cohorts, and at is
	// for the worst that the network could have seated.
	known bool
}

type breachKey struct {
	prefix
	flaws flaw
}

// breach counts the members that had any of the flaws.
func (c *cohorts) breach(b history.Block, flaws flaw) breach {
	key := breachKey{prefixOf(b, c.bits), flaws}
	if cached, ok := c.breaches[key]; ok {
		return cached
	}
	line := c.lineage(b)
	found := breach{at: never, known: len(line) > 0}
	if !found.known {
		found.at = c.overF(slices.Collect(maps.Keys(c.spells)), flaws, always, never)
	}
	for i, cohort := range line {
		// Only sightings are recorded, so a term's life is bounded by its neighbours'.
		from, until := always, never
		if i > 0 {
			from = min(line[i-1].At, cohort.At) - handover
		}
		if i+1 < len(line) {
			until = line[i+1].At + handover
		}
		found.at = min(found.at, c.overF(cohort.Members, flaws, from, until))
	}
	c.breaches[key] = found
	return found
}

// overF returns the time in a period by which more than f of the peers had been bad, or never.
func (c *cohorts) overF(peers []string, flaws flaw, from, until time.Duration) time.Duration {
	if len(peers) <= c.f {
		return never
	}
	times := make([]time.Duration, len(peers))
	for i, peer := range peers {
		times[i] = c.first(peer, flaws, from, until)
	}
	slices.Sort(times)
	return times[c.f]
}

// noHonestHolder reports whether the lab itself left no honest holder of a
// saved write: it says so, or it ruined every member that voted on it before
// any later cohort could take over.
func (c *cohorts) noHonestHolder(w *call) bool {
	if c.destroyed[w.Block] {
		return true
	}
	line := c.lineage(w.Block)
	i := slices.IndexFunc(line, func(x history.Cohort) bool { return x.Term == w.Revision.Term })
	if i < 0 {
		return false
	}
	until := never
	if i+1 < len(line) {
		until = line[i+1].At + handover
	}
	for _, peer := range line[i].Members {
		goneForGood := c.is(peer, gone, never-1, until)
		if !goneForGood && !c.is(peer, lying|forgetful, w.Start, until) {
			return false
		}
	}
	return true
}
