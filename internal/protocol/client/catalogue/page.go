// Package catalogue lists what one cohort has of a collection, in order of name.
//
// There is no list beside the blocks themselves: each member answers from the proofs that it holds. A saved write is with t
// members, so any t members of the open term include an honest one that has it, as for a read. A claim that more than f members
// make alike is taken without its proof, since one of them is honest and has checked that. Any other is settled by reading the block.
// Only a read calls a revision unanchored.
//
// See journal/catalogue.md.
package catalogue

import (
	"cmp"
	"maps"
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A Page is the start of what a cohort has in some range of names.
type Page struct {
	Blocks []wire.Named // in order, with the tombstones
	// Through is the last name that the page speaks for, or empty if it reaches the end of the range.
	Through string
	// Confirmed means that the page has every write to those names that was saved before it was asked for, or a later one.
	// It says nothing of the cohort's gap.
	Confirmed bool
	// Heard is how many members the page rests on.
	Heard int
}

// A Reader returns the newest revision of a block that it can get a proof of, or the zero value if it gets none.
type Reader func(name string) wire.Named

// A tally weighs the members' lists. It has no clock.
type tally struct {
	genesis *proof.Genesis
	request *wire.ListNames
	term    proof.Term
	lists   []*wire.Names // by seat; nil if there is none, or it has been set aside
	read    map[string]wire.Named
}

// add takes a list, if it is well formed, and reports whether it is.
func (t *tally) add(seat int, list *wire.Names) bool {
	if !isWellFormed(list, t.request) {
		return false
	}
	t.lists[seat] = list
	return true
}

// isWellFormed reports whether a list is one that an honest member could have sent.
func isWellFormed(list *wire.Names, request *wire.ListNames) bool {
	for i, b := range list.Blocks {
		inOrder := i == 0 || list.Blocks[i-1].Name < b.Name
		if !inOrder || b.Revision.IsZero() || !request.Wants(b.Name) || !request.Cohort.Contains(proof.NewBlockID(request.Collection, b.Name)) {
			return false
		}
	}
	return len(list.Blocks) <= request.Limit
}

func (t *tally) vouches(seat int) bool {
	return t.lists[seat] != nil && t.lists[seat].Standing == wire.Standing{Term: t.term, Open: true}
}

// page returns what the lists amount to. It reads each block of which they leave some doubt. If that does not bear out a
// member's claim, it sets aside that member's whole list and reports false. So a liar costs one read, however much it invents.
func (t *tally) page(read Reader) (page Page, ok bool) {
	vouching, claims, pasts := 0, make(map[string][]claim), make(map[string]wire.Past)
	for seat, list := range t.lists {
		if list == nil {
			continue
		}
		if page.Heard++; t.vouches(seat) {
			vouching++
		}
		for _, b := range list.Blocks {
			// Honest members can differ in this, and to believe a liar costs only a log.
			pasts[b.Name], b.Past = pasts[b.Name].Or(b.Past), wire.Past{}
			c := claim{seat, b, b.Unanchored}
			c.Unanchored = false
			claims[b.Name] = append(claims[b.Name], c)
		}
		if n := len(list.Blocks); n == t.request.Limit {
			last := list.Blocks[n-1].Name
			page.Through = min(cmp.Or(page.Through, last), last)
		}
	}
	confirmed := vouching >= t.genesis.Threshold
	page.Confirmed = confirmed
	for _, name := range slices.Sorted(maps.Keys(claims)) {
		if page.Through != "" && name > page.Through {
			break
		}
		newest, ok := t.settle(name, claims[name], read)
		if !ok {
			return Page{}, false
		}
		if t.doubtsAnchor(newest, claims[name], confirmed) {
			if proven := t.prove(name, read); newest.Revision.After(proven.Revision) {
				page.Confirmed = false
			} else {
				newest = proven
			}
		}
		newest.Past = pasts[name]
		page.Blocks = append(page.Blocks, newest)
	}
	return page, true
}

// A claim is what one member says of a block.
type claim struct {
	seat int
	wire.Named
	marked bool // as unanchored, which is kept apart since honest members differ in it
}

// doubtsAnchor reports whether it takes a read to tell if a revision is anchored. It does not if an honest member
// says that it is, and only liars need say otherwise. In a confirmed page that member must hold a lease, as for a read.
func (t *tally) doubtsAnchor(b wire.Named, claims []claim, confirmed bool) bool {
	sound, marked := 0, 0
	for _, c := range claims {
		switch {
		case c.Named != b:
		case c.marked:
			marked++
		case t.vouches(c.seat) || !confirmed:
			sound++
		}
	}
	return sound <= t.genesis.Faults() || marked > t.genesis.Faults()
}

// prove reads a block, once for each page.
func (t *tally) prove(name string, read Reader) wire.Named {
	if _, done := t.read[name]; !done {
		t.read[name] = read(name)
	}
	return t.read[name]
}

// settle returns a true revision of a block that accounts for every claim, or sets aside the lists of those that it finds none for.
func (t *tally) settle(name string, claims []claim, read Reader) (newest wire.Named, ok bool) {
	for _, c := range claims {
		if !accountsFor(newest, c.Named) && alike(claims, c.Named) > t.genesis.Faults() {
			newest = c.Named
		}
	}
	unexplained := func(c claim) bool { return !accountsFor(newest, c.Named) }
	if !slices.ContainsFunc(claims, unexplained) {
		return newest, true
	}
	if proven := t.prove(name, read); !newest.Revision.After(proven.Revision) {
		newest = proven
	}
	ok = true
	for _, c := range claims {
		if unexplained(c) {
			t.lists[c.seat], ok = nil, false
		}
	}
	return newest, ok
}

func alike(claims []claim, b wire.Named) (count int) {
	for _, c := range claims {
		if c.Named == b {
			count++
		}
	}
	return count
}

// accountsFor reports whether a claim adds nothing to what is known of a block.
func accountsFor(known, claimed wire.Named) bool {
	if known.Revision != claimed.Revision {
		return known.Revision.After(claimed.Revision)
	}
	return known.Forked || known == claimed
}
