package reclaim

import (
	"slices"
	"strings"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// unlisted stands for a block of which only its log can tell.
func unlisted(name string) wire.Named {
	return wire.Named{Name: name, Past: wire.Past{Orders: true, Content: true}}
}

// inOrder sorts blocks by name, and keeps the first of those that have the same.
func inOrder(blocks []wire.Named) []wire.Named {
	slices.SortStableFunc(blocks, func(a, b wire.Named) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(blocks, func(a, b wire.Named) bool { return a.Name == b.Name })
}

func namesOf(blocks []wire.Named) (names []string) {
	for _, b := range blocks {
		names = append(names, b.Name)
	}
	return names
}

// list returns the chunks, and all other blocks that there are or are about to be.
func (s *Sweep) list() (chunks, others []wire.Named, partial, err error) {
	blocks, confirmed, err := s.Collection.Names("")
	if err != nil {
		return nil, nil, nil, err
	}
	s.listed = true
	begun, partial := s.Layout.Begun()
	if !confirmed {
		partial = errPartial
	}
	for _, b := range blocks {
		if id, _ := s.Layout.Chunk(b.Name); id != "" {
			chunks = append(chunks, b)
		} else {
			others = append(others, b)
		}
	}
	for _, name := range begun {
		others = append(others, unlisted(name))
	}
	return chunks, inOrder(others), partial, nil
}

// isEmpty reports whether a block has nothing left to erase or to bring back.
func isEmpty(b wire.Named) bool { return b.Deleted && b.Past == wire.Past{} }

// isAtRest reports whether a sweep has nothing to do for a chunk, as the listing has shown it.
func (s *Sweep) isAtRest(c wire.Named, m *marks) bool {
	id, _ := s.Layout.Chunk(c.Name)
	return isEmpty(c) || m.needs[id] >= kept && !c.Deleted && !c.Past.Orders
}

// survey reads the chunks that may need something done, and marks them. It goes by the listing to leave out what it can, so
// its work follows the garbage. A wrong listing can make it overlook some, or give an order in vain, but erases nothing.
//
// It first marks from the blocks that have orders, or whose own spaces have chunks. Only if those leave a chunk unneeded
// does it look for copies of manifests among the rest. It then reads them all after the chunks, so that one which is being added is seldom taken for garbage.
// It also reads the blocks with older content for which histories is true, if that is set.
func (s *Sweep) survey(histories func(name string) bool) (chunks []*block, m *marks, _ error) {
	unread, others, partial, err := s.list()
	if err != nil {
		return nil, nil, err
	}
	pending := make(map[string]revision)
	var unfinished []wire.Named
	for _, p := range s.Collection.Unfinished() {
		if id, _ := s.Layout.Chunk(p.Name); id != "" && !p.Deleted && p.Revision.After(pending[p.Name].Revision) {
			pending[p.Name], unfinished = revision{Revision: p.Revision, size: int(p.Size)}, append(unfinished, unlisted(p.Name))
		}
	}
	unread = slices.DeleteFunc(inOrder(append(unfinished, unread...)), isEmpty)
	filled := make(map[string]bool)
	for _, c := range unread {
		_, space := s.Layout.Chunk(c.Name)
		filled[space] = true
	}
	roots, others := partition(others, func(b wire.Named) bool {
		return b.Past.Orders || b.Name == s.Only || filled[s.Layout.Space(b.Name)] || histories != nil && b.Past.Content && histories(b.Name)
	})
	markAndRead := func() {
		var restless []wire.Named
		m = s.mark(namesOf(roots), partial, len(filled) > 0)
		unread, restless = partition(unread, func(c wire.Named) bool { return s.isAtRest(c, m) })
		chunks = append(chunks, s.readAll(namesOf(restless))...)
	}
	if markAndRead(); slices.ContainsFunc(chunks, func(c *block) bool { return m.needs[c.id] < kept }) {
		roots = inOrder(append(roots, s.mayUse(chunks, others)...))
		markAndRead()
	}
	for _, c := range chunks {
		if p := pending[c.name]; p.After(c.newest().Revision) {
			c.pending = p
		}
	}
	s.followChunks(chunks, m)
	return chunks, m, nil
}

func partition(blocks []wire.Named, is func(wire.Named) bool) (those, rest []wire.Named) {
	for _, b := range blocks {
		if is(b) {
			those = append(those, b)
		} else {
			rest = append(rest, b)
		}
	}
	return those, rest
}

// mayUse leaves out the blocks to which no chunk's space or order leads, and which have no manifest.
func (s *Sweep) mayUse(chunks []*block, blocks []wire.Named) (some []wire.Named) {
	spaces, tags := make(map[string]bool), make(map[tag]bool)
	for _, c := range chunks {
		spaces[c.space] = true
		for _, t := range c.tags {
			tags[t] = true
		}
	}
	walk, may := s.Layout.Walker(), make([]bool, len(blocks))
	s.Collection.Each(len(blocks), func(i int) {
		b := blocks[i]
		if may[i] = b.Past.Content || spaces[s.Layout.Space(b.Name)] || tags[tagOf(b.Name)] || spaces[s.oldSpace(b.Name, proof.Revision{})]; !may[i] && !b.Deleted && !strings.HasPrefix(b.Name, record.ReservedPrefix) {
			space, err := walk(b.Name, b.Revision, int(b.Size), func(string) {})
			may[i] = space != "" || err != nil
		}
	})
	for i, b := range blocks {
		if may[i] {
			some = append(some, b)
		}
	}
	return some
}
