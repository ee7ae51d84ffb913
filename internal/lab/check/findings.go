package check

import (
	"slices"

	"lanternpost.org/lanternpost/internal/lab/history"
)

// A subject is what a finding is about. A zero peer or block stands for any.
type subject struct {
	kind  history.FindingKind
	peer  string
	block history.Block
}

// findings holds every subject that some finding speaks to.
type findings map[subject]bool

func indexFindings(list []history.Finding) findings {
	index := make(findings)
	for _, f := range list {
		index[subject{kind: f.Kind}] = true
		index[subject{kind: f.Kind, peer: f.Peer}] = true
		index[subject{kind: f.Kind, block: f.Block}] = true
	}
	return index
}

// checkInjections checks that the network reported what the lab did to it.
// Audits sample, and findings are deduplicated, so a peer that dropped many
// blocks need be named only once.
func (c *checker) checkInjections() {
	for _, in := range c.history.Injections {
		want := subject{kind: in.Kind, peer: in.Peer}
		if in.Peer == "" {
			want.block = in.Block
		}
		if c.findings[want] {
			c.kept(Reported)
		} else {
			c.violated(Reported, in.Block, "no finding reports the %s injected at %v (peer %q)", in.Kind, in.At, in.Peer)
		}
	}
}

// checkMarks checks that a block served as unanchored or forked was reported.
func (c *checker) checkMarks(b *block) {
	expect := func(kind history.FindingKind, marked func(*call) bool) {
		i := slices.IndexFunc(b.calls, func(x *call) bool { return x.proven() && !x.Op.IsWrite() && marked(x) })
		switch {
		case i < 0:
		case c.findings[subject{kind: kind, block: b.id}]:
			c.kept(Reported)
		case c.findings[subject{kind: kind}] || !c.history.Whole():
			// Findings are bounded, so one may stand for several blocks.
			c.undecided(Reported)
		default:
			c.violated(Reported, b.id, "%v was marked %s, and no finding says so", b.calls[i], kind)
		}
	}
	expect(history.Unanchored, func(x *call) bool { return !x.Anchored })
	expect(history.Fork, func(x *call) bool { return x.Forked })
}

// checkBacking checks that no saved revision is called unbacked, which would pass its loss off as a write that came to nothing.
func (c *checker) checkBacking(b *block) {
	if !c.findings[subject{kind: history.Unbacked, block: b.id}] {
		return
	}
	if slices.ContainsFunc(b.calls, func(x *call) bool { return x.Op.IsWrite() && x.Outcome == history.Unknown }) {
		c.undecided(Reported)
	} else {
		c.violated(Reported, b.id, "a finding calls a revision unbacked, though every write was saved or had no effect")
	}
}

// checkEvictions checks that only peers that lied were evicted. A full, slow,
// flooded or wiped peer is honest, and so is one that floods others but answers truly.
func (c *checker) checkEvictions() {
	for _, a := range c.history.Accusations {
		if !slices.ContainsFunc(c.history.Evictions, func(e history.Eviction) bool { return e.Peer == a.Peer }) {
			c.kept(NoFalseEviction)
		}
	}
	for _, e := range c.history.Evictions {
		if c.cohorts.is(e.Peer, lying, always, e.At+c.history.Skew) {
			c.kept(NoFalseEviction)
		} else {
			c.violated(NoFalseEviction, 0, "honest peer %s was evicted at %v", e.Peer, e.At)
		}
	}
}
