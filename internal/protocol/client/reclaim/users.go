package reclaim

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// A listing may lack a name, so it is never all that an erasure rests on. The users of a space are its owner, which must have
// been found, and the names that are enrolled for it or for any. Those are read one by one. A listing can only add more.
// A space with no owner may be from before there were rosters, so its chunks are kept unless the caller trusts the listing.

// A roster is the names that are enrolled for a space, or why those are not known.
type roster struct {
	names []string
	err   error
}

// rosters are by space.
type rosters map[string]roster

// anySpace has the names that may use any. They are users only of those that their revisions name, since their writers confirm no chunks.
const anySpace = ""

// readRosters must come after the orders on the chunks have been confirmed. Whoever enrols later than this then sees those orders.
func (s *Sweep) readRosters(chunks []*block) rosters {
	all := make(rosters)
	for _, c := range chunks {
		all[c.space], all[anySpace] = roster{}, roster{}
	}
	spaces := slices.Sorted(maps.Keys(all))
	read := make([]roster, len(spaces))
	s.Collection.Each(len(spaces), func(i int) { read[i].names, read[i].err = s.Layout.Enrolled(spaces[i]) })
	for i, space := range spaces {
		all[space] = read[i]
	}
	return all
}

// with returns some names and all that are enrolled, in order.
func (all rosters) with(names []string) []string {
	for _, r := range all {
		names = append(names, r.names...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// admit makes each enrolled name a user of its space, even if it has no revision yet. It reads those that the marks lack.
func (s *Sweep) admit(all rosters, m *marks) {
	known := make(map[string]*block)
	for _, b := range m.blocks {
		known[b.name] = b
	}
	for _, b := range s.readAll(slices.DeleteFunc(all.with(nil), func(name string) bool { return known[name] != nil })) {
		known[b.name], m.blocks = b, append(m.blocks, b)
	}
	for space, r := range all {
		for _, name := range r.names {
			m.use(space, known[name])
		}
	}
}

// ErrListingOnly is why the chunks of a space with no owner are kept.
var ErrListingOnly = errors.New("its chunks are kept, since an earlier release or a name that was not found has stored them, so only a listing says that no copy of its manifest needs them")

// accountedFor returns the spaces whose users are all known, and notes why the others are left alone.
func (s *Sweep) accountedFor(all rosters, m *marks) map[string]bool {
	sure := make(map[string]bool)
	for _, space := range slices.Sorted(maps.Keys(all)) {
		users := m.users[space]
		owns := func(b *block) bool { return s.Layout.Space(b.name) == space }
		switch err := cmp.Or(all[space].err, all[anySpace].err); {
		case len(users) == 0:
		case err != nil:
			s.result.Kept = append(s.result.Kept, Doubt{users[0].name, fmt.Errorf("its chunks are kept, since it is not known who else uses them: %w", err)})
		case !slices.ContainsFunc(users, owns) && !s.Layout.TrustsListing():
			s.result.Kept = append(s.result.Kept, Doubt{users[0].name, ErrListingOnly})
		default:
			sure[space] = true
		}
	}
	return sure
}
