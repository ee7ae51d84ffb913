package fingerprint

import (
	"maps"
	"slices"
	"sync"

	"lanternpost.org/lanternpost/proof"
)

// batchItems is how many items a Trie reads at once. It bounds both memory and
// the time for which a source is kept from its writers.
const batchItems = MaxChildren * LeafItems

// A Source lists the first limit items of span in the order of [Compare], or
// all of them if limit is zero.
type Source func(span proof.Prefix, limit int) ([]Item, error)

// A Node is a summary that a Trie remembers.
type Node struct {
	Span proof.Prefix
	Summary
}

// A Trie summarises a changing set. It remembers the summaries of large spans,
// forgets those on the path of a change, and works them out again only when
// asked. It is safe for concurrent use, and holds no lock while it reads.
type Trie struct {
	source Source

	mu      sync.Mutex
	known   map[proof.Prefix]Summary
	changed map[proof.Prefix]struct{} // in known since the last call of Changes
	drafts  map[*draft]struct{}
}

// A draft is a summary that is being worked out. If its span changes meanwhile,
// it is still an answer for the caller, who asked earlier, but not for anyone else.
type draft struct {
	span  proof.Prefix
	stale bool
}

// NewTrie returns a trie over source that starts from saved nodes.
func NewTrie(source Source, saved []Node) *Trie {
	t := &Trie{
		source:  source,
		known:   make(map[proof.Prefix]Summary, len(saved)),
		changed: make(map[proof.Prefix]struct{}),
		drafts:  make(map[*draft]struct{}),
	}
	for _, n := range saved {
		t.known[n.Span] = n.Summary
	}
	return t
}

// Touch says that r has come, gone or changed. The source must not answer
// between the change and this call.
func (t *Trie) Touch(r proof.Ref) {
	t.mu.Lock()
	defer t.mu.Unlock()
	tag := Tag(r)
	for bits := uint8(0); bits < tagBits; bits += levelBits {
		span := spanOf(tag, bits)
		if _, ok := t.known[span]; ok {
			delete(t.known, span)
			t.changed[span] = struct{}{}
		}
	}
	for d := range t.drafts {
		d.stale = d.stale || Contains(d.span, r)
	}
}

// Changed reports whether Changes has anything to return.
func (t *Trie) Changed() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.changed) > 0
}

// Changes returns the nodes to save since the last call. One with a zero
// summary has been forgotten.
func (t *Trie) Changes() []Node {
	t.mu.Lock()
	defer t.mu.Unlock()
	nodes := make([]Node, 0, len(t.changed))
	for _, span := range slices.SortedFunc(maps.Keys(t.changed), proof.Prefix.Compare) {
		nodes = append(nodes, Node{span, t.known[span]})
	}
	t.changed = make(map[proof.Prefix]struct{})
	return nodes
}

// Summary returns the summary of span, with every change made before the call.
func (t *Trie) Summary(span proof.Prefix) (Summary, error) { return t.summary(span, nil) }

// summary takes the batch that was read for a span above, if any. The levels
// over a seat or a busy block have one child each, and need not read it again
// to learn that they are large.
func (t *Trie) summary(span proof.Prefix, batch []Item) (Summary, error) {
	if sum, ok := t.recall(span); ok {
		return sum, nil
	}
	d := t.begin(span)
	var found []Node
	defer func() { t.finish(d, found) }()

	children := Children(span)
	if children == nil {
		items, err := t.source(span, 0)
		return leaf(items), err
	}
	large := batch != nil && Contains(span, batch[0].Ref) && Contains(span, batch[batchItems].Ref)
	if !large && !t.recallsAny(children) {
		var err error
		if batch, err = t.source(span, batchItems+1); err != nil {
			return Summary{}, err
		}
		if len(batch) <= batchItems {
			return summarise(span, batch, func(p proof.Prefix, s Summary) { found = append(found, Node{p, s}) }), nil
		}
	}
	parts := make([]Summary, len(children))
	for i, child := range children {
		var err error
		if parts[i], err = t.summary(child, batch); err != nil {
			return Summary{}, err
		}
	}
	sum := Join(parts)
	if sum.Count <= LeafItems {
		return t.Summary(span) // it has shrunk meanwhile
	}
	found = []Node{{span, sum}}
	return sum, nil
}

func (t *Trie) recall(span proof.Prefix) (Summary, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	sum, ok := t.known[span]
	return sum, ok
}

func (t *Trie) recallsAny(spans []proof.Prefix) bool {
	return slices.ContainsFunc(spans, func(span proof.Prefix) bool {
		_, ok := t.recall(span)
		return ok
	})
}

func (t *Trie) begin(span proof.Prefix) *draft {
	t.mu.Lock()
	defer t.mu.Unlock()
	d := &draft{span: span}
	t.drafts[d] = struct{}{}
	return d
}

func (t *Trie) finish(d *draft, found []Node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.drafts, d)
	for _, n := range found {
		// Touch visits whole levels only.
		if !d.stale && n.Span.Len%levelBits == 0 && t.known[n.Span] != n.Summary {
			t.known[n.Span], t.changed[n.Span] = n.Summary, struct{}{}
		}
	}
}
