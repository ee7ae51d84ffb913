package reclaim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A need is how much a chunk is needed, by the best of the revisions that name it.
type need uint8

const (
	unnamed need = iota
	going        // by a revision that can be erased now
	waiting      // by one that is under an order, which may yet be cancelled
	kept
	current // by a block's newest revision
)

func (b *block) needOf(r revision) need {
	switch {
	case b.erasable.After(r.Revision):
		return going
	case b.ordered.After(r.Revision):
		return waiting
	case r.Revision == b.newest().Revision:
		return current
	}
	return kept
}

// marks are what some blocks need.
type marks struct {
	blocks      []*block
	needs       map[string]need     // by the chunk's id
	users       map[string][]*block // by space: the blocks that name its chunks, or may come to
	unsure      map[*block]unsure
	holdingBack []*block // those of the unsure for whose sake a chunk is kept
	// partial is set if some block is missing, or its log, or the content of a revision. Any block may be a copy of another's manifest, so no chunk can then be erased.
	partial error
}

// An unsure says that a block may have so great a need for chunks that are not marked.
type unsure struct {
	need need
	why  error
}

var (
	errPartial    = errors.New("no chunk is erased while some cohort does not confirm what it has")
	errListingGap = errors.New(`no chunk is erased while lost terms may have held a block that needs it; if they have been written off, "accept-gaps" ends this`)
)

// mark reads some blocks, and if there are chunks to judge, all that their revisions name.
func (s *Sweep) mark(names []string, partial error, walks bool) *marks {
	m := &marks{blocks: s.readAll(names), needs: make(map[string]need), users: make(map[string][]*block), unsure: make(map[*block]unsure), partial: partial}
	roots := slices.DeleteFunc(slices.Clone(m.blocks), func(b *block) bool { return !walks || strings.HasPrefix(b.name, record.ReservedPrefix) })
	spaces := make([][]string, len(roots))
	var mu sync.Mutex
	// The greatest need goes first, since a walker passes over what it has been through.
	for n, walk := current, s.Layout.Walker(); n > unnamed; n-- {
		visit := func(id string) {
			mu.Lock()
			defer mu.Unlock()
			m.needs[id] = max(m.needs[id], n)
		}
		s.Collection.Each(len(roots), func(i int) {
			for _, r := range roots[i].revisions {
				if !r.deleted && roots[i].needOf(r) == n {
					space, err := walk(roots[i].name, r.Revision, r.size, visit)
					spaces[i] = append(spaces[i], space)
					mu.Lock()
					if m.doubt(roots[i], n, err); err != nil && space == "" && n > going {
						m.partial = fmt.Errorf("no chunk is erased while %q may need any; if it is lost for good, delete or prune it: %w", roots[i].name, err)
					}
					mu.Unlock()
				}
			}
		})
	}
	for i, b := range roots {
		if b.err != nil {
			m.partial = cmp.Or(m.partial, errPartial)
		}
		m.doubt(b, kept, cmp.Or(b.err, b.doubtFrom(b.ordered)))
		m.doubt(b, waiting, b.doubtFrom(b.erasable))
		m.doubt(b, going, b.doubtFrom(proof.Revision{}))
		for _, space := range append(spaces[i], s.Layout.Space(b.name)) {
			m.use(space, b)
		}
	}
	return m
}

func (m *marks) doubt(b *block, n need, why error) {
	if why != nil && n > m.unsure[b].need {
		m.unsure[b] = unsure{n, why}
	}
}

func (m *marks) use(space string, b *block) {
	if space != "" && !slices.Contains(m.users[space], b) {
		m.users[space] = append(m.users[space], b)
	}
}

// followChunks adds the users that no manifest tells of any more: those that the chunks' own orders name, and those whose spaces an earlier release chose.
func (s *Sweep) followChunks(chunks []*block, m *marks) {
	tagged := make(map[tag]*block)
	for _, b := range m.blocks {
		tagged[tagOf(b.name)] = b
	}
	unused := make(map[string]bool)
	for _, c := range chunks {
		for _, t := range c.tags {
			if b := tagged[t]; b != nil {
				m.use(c.space, b)
			}
		}
	}
	for _, c := range chunks {
		if len(m.users[c.space]) == 0 {
			unused[c.space] = true
		}
	}
	for i := 0; i < len(m.blocks) && len(unused) > 0; i++ {
		b := m.blocks[i]
		for _, after := range append([]revision{{}}, b.revisions...) {
			if space := s.oldSpace(b.name, after.Revision); unused[space] {
				m.use(space, b)
			}
		}
	}
}

func (s *Sweep) oldSpace(name string, after proof.Revision) string {
	if old, ok := s.Layout.(OldSpaces); ok {
		return old.OldSpace(name, after)
	}
	return ""
}

// atMost reports whether a chunk is sure to be needed no more than so much. One in a space that no block is known to use never is.
func (m *marks) atMost(c *block, n need) bool {
	users := m.users[c.space]
	return m.needs[c.id] <= n && len(users) > 0 && !slices.ContainsFunc(users, func(b *block) bool { return m.unsure[b].need > n })
}

// noteHeldBack notes the blocks whose doubts are all that keeps a chunk.
func (m *marks) noteHeldBack(c *block) {
	harmless := going
	if c.erasable.IsZero() { // it has to wait in any case
		harmless = waiting
	}
	for _, b := range m.users[c.space] {
		if m.unsure[b].need > max(m.needs[c.id], harmless) && c.hasContentFrom(fence) && !slices.Contains(m.holdingBack, b) {
			m.holdingBack = append(m.holdingBack, b)
		}
	}
}
