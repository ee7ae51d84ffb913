// Package census finds out when repair is really done.
//
// It knows every revision that this machine saved, learns from the stewards who
// is seated for it, and asks those peers for it one revision at a time. What a
// peer says of its own backlog plays no part: a peer that does not know what it
// lacks has none.
package census

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Duty is what can be expected of a seated peer.
type Duty uint8

const (
	Hold   Duty = iota // it is honest and alive, or will be again
	Excuse             // it lies, or it is gone and nobody could take its seat
	Vacate             // it is gone, and the seat lacks its copies until another has them
)

// Config connects a census to a network.
type Config struct {
	Locate func(context.Context, proof.BlockID) (*wire.Route, error)
	Caller rpc.Caller
	Duty   func(proof.Key) Duty
	Dead   func(proof.Key) bool // may be nil
	Seen   func(*proof.Charter) // told once of each charter; must not call back
}

// Repair is what a census has found. Those of several machines add up.
type Repair struct {
	Copies  uint64  `json:"copies"`  // that were lost
	Left    uint64  `json:"left"`    // that have not been seen in place
	Seconds float64 `json:"seconds"` // the longest that a cohort was short after a loss
}

// A Census is safe for concurrent use.
type Census struct {
	Config
	mu      sync.RWMutex
	cohorts map[proof.Prefix]*cohort // cover the id space, with no overlap
	copies  uint64
	longest time.Duration
}

// saved is one revision.
type saved struct {
	name     string
	block    proof.BlockID
	revision proof.Revision
	size     uint32
	at       time.Time
}

type cohort struct {
	prefix  proof.Prefix
	term    proof.Term
	members []proof.Key
	before  map[proof.Key][]proof.Key // for each member, those who left as it came; replaced, and never changed
	saved   []saved                   // in order of time; only ever appended to
	inquiry *inquiry
	past    *inquiry // the latest that ended, if it followed a loss

	seatedAt map[proof.Key]time.Time // when the census first saw each member; replaced, and never changed
	refills  map[proof.Key]*refill
	mostDead int // of its members, at any loss
}

// An inquiry lasts until each seat of a cohort has shown the revisions that it owes.
type inquiry struct {
	lost     time.Time         // zero if it follows no loss
	owed     int               // how many of cohort.saved
	shown    map[proof.Key]int // how many of those each peer has, from the first
	presumed map[proof.Key]int // the same for the survivors of the loss, unasked
	left     int
	losses   int // to tell that one came while peers were being asked
}

// New returns a census of no revisions.
func New(c Config) *Census {
	return &Census{Config: c, cohorts: map[proof.Prefix]*cohort{{}: {}}}
}

func (c *Census) cohortOf(block proof.BlockID) *cohort {
	for bits := uint8(0); ; bits++ {
		if co := c.cohorts[block.Prefix(bits)]; co != nil {
			return co
		}
	}
}

// learn takes note of a charter, and of the splits that it implies.
func (c *Census) learn(ch *proof.Charter) {
	co := c.cohortOf(ch.Prefix.First())
	for ; co.prefix.Len < ch.Prefix.Len; co = c.cohortOf(ch.Prefix.First()) {
		delete(c.cohorts, co.prefix)
		low, high := co.prefix.Halves()
		c.cohorts[low], c.cohorts[high] = co.half(low), co.half(high)
	}
	news := false
	for at, more := ch.Prefix.First(), true; more && ch.Prefix.Contains(at); at, more = co.prefix.Next() {
		if co = c.cohortOf(at); ch.Term > co.term { // halves that have merged are still counted apart
			co.seat(ch)
			news = true
		}
	}
	if news {
		c.Seen(ch)
	}
}

// seat takes up a later charter, and notes whose places its newcomers have taken.
func (co *cohort) seat(ch *proof.Charter) {
	left := slices.DeleteFunc(slices.Clone(co.members), func(id proof.Key) bool { return ch.Seat(id) >= 0 })
	members, before, seatedAt := []proof.Key(nil), make(map[proof.Key][]proof.Key), make(map[proof.Key]time.Time)
	for _, m := range ch.Members {
		members, before[m.ID], seatedAt[m.ID] = append(members, m.ID), left, time.Now()
		if slices.Contains(co.members, m.ID) {
			before[m.ID], seatedAt[m.ID] = co.before[m.ID], co.seatedAt[m.ID]
		}
	}
	co.term, co.members, co.before, co.seatedAt = ch.Term, members, before, seatedAt
}

func (co *cohort) half(prefix proof.Prefix) *cohort {
	h := &cohort{prefix: prefix, term: co.term, members: co.members, before: co.before, seatedAt: co.seatedAt, mostDead: co.mostDead}
	h.saved = slices.DeleteFunc(slices.Clone(co.saved), func(s saved) bool { return !prefix.Contains(s.block) })
	if co.inquiry != nil {
		h.inquire(co.inquiry.lost)
	}
	return h
}

func (co *cohort) inquire(lost time.Time) {
	co.inquiry = &inquiry{lost: lost, owed: len(co.saved), left: len(co.saved), shown: make(map[proof.Key]int)}
}

// Saved records a revision that was saved just now.
func (c *Census) Saved(name string, p *proof.Proof) {
	block := p.Proposal.Block()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.learn(&p.Charter.Charter)
	co := c.cohortOf(block)
	co.saved = append(co.saved, saved{name, block, p.Proposal.Revision, p.Proposal.Size, time.Now()})
}

// Lose records that some peers have just lost all that was saved after since.
func (c *Census) Lose(peers []proof.Key, since time.Time) {
	gone := make(map[proof.Key]bool)
	for _, id := range peers {
		gone[id] = true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, co := range c.cohorts {
		co.mostDead = max(co.mostDead, c.dead(co))
		kept := sort.Search(len(co.saved), func(i int) bool { return co.saved[i].at.After(since) })
		for _, id := range co.members {
			if gone[id] && kept < len(co.saved) {
				c.copies += uint64(len(co.saved) - kept)
				co.lose(id, kept)
			}
		}
	}
}

// lose opens an inquiry, or widens the open one. Asking the survivors too would
// be six times the load on a network under test, so that waits for CountAll.
func (co *cohort) lose(peer proof.Key, kept int) {
	if co.inquiry == nil {
		co.inquire(time.Now())
		for _, id := range co.members {
			co.inquiry.shown[id] = len(co.saved)
		}
		co.inquiry.presumed, co.inquiry.left = maps.Clone(co.inquiry.shown), 0
	}
	in := co.inquiry
	in.owed, in.shown[peer] = len(co.saved), min(in.shown[peer], kept)
	in.left += len(co.saved) - kept
	in.losses++
	delete(in.presumed, peer)
}

// CountAll asks every seat for every revision anew.
func (c *Census) CountAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, co := range c.cohorts {
		if open := co.inquiry; open != nil {
			co.past = open
			co.inquire(open.lost)
		} else if len(co.saved) > 0 {
			co.inquire(time.Time{})
		}
	}
}

// Damaged reports whether a block has lost a holder, and not yet been seen whole.
func (c *Census) Damaged(block proof.BlockID) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	in := c.cohortOf(block).inquiry
	return in != nil && !in.lost.IsZero()
}

// Repair returns the figures so far, and whether nothing is left to see.
func (c *Census) Repair() (r Repair, whole bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	longest, whole := c.longest, true
	for _, co := range c.cohorts {
		if in := co.inquiry; in != nil {
			whole = false
			r.Left += uint64(in.left)
			if !in.lost.IsZero() {
				longest = max(longest, time.Since(in.lost))
			}
		}
	}
	r.Copies, r.Seconds = c.copies, longest.Round(time.Millisecond).Seconds()
	return r, whole
}

// WholeBut reports whether nothing is left to see but in seats whose holders came when only such peers left as excused names.
// A newcomer who came as another peer left too may have that one's place, and so is not excused.
func (c *Census) WholeBut(excused func(predecessor proof.Key) bool) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, co := range c.cohorts {
		if co.inquiry == nil {
			continue
		}
		short := c.shortSeats(co)
		if len(short) == 0 { // the cohort has changed, and has not been asked since
			return false
		}
		for _, id := range short {
			before := co.before[id]
			if c.Duty(id) == Vacate || len(before) == 0 || slices.ContainsFunc(before, func(p proof.Key) bool { return !excused(p) }) {
				return false
			}
		}
	}
	return true
}

// shortSeats returns the members that keep a cohort's inquiry open.
func (c *Census) shortSeats(co *cohort) []proof.Key {
	return slices.DeleteFunc(slices.Clone(co.members), func(id proof.Key) bool {
		duty := c.Duty(id)
		return duty == Excuse || duty == Hold && co.inquiry.shown[id] >= co.inquiry.owed
	})
}

func (c *Census) lists() (lists [][]saved) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, co := range c.cohorts {
		if len(co.saved) > 0 {
			lists = append(lists, co.saved)
		}
	}
	return lists
}

// Revisions returns every saved revision, taking the cohorts in turns.
func (c *Census) Revisions() iter.Seq2[string, proof.Revision] {
	return func(yield func(string, proof.Revision) bool) {
		for i, lists := 0, c.lists(); len(lists) > 0; i++ {
			lists = slices.DeleteFunc(lists, func(list []saved) bool { return i == len(list) })
			for _, list := range lists {
				if !yield(list[i].name, list[i].revision) {
					return
				}
			}
		}
	}
}

// Landmarks returns the name of one saved block in each cohort.
func (c *Census) Landmarks() (names []string) {
	for _, list := range c.lists() {
		names = append(names, list[0].name)
	}
	return names
}

// Seating returns a short hash of who sits in each cohort that has a saved revision.
func (c *Census) Seating() string {
	c.mu.RLock()
	defer c.mu.RUnlock()
	hash := sha256.New()
	for _, prefix := range slices.SortedFunc(maps.Keys(c.cohorts), func(a, b proof.Prefix) int { return cmp.Compare(a.Bits, b.Bits) }) {
		if co := c.cohorts[prefix]; len(co.saved) > 0 {
			fmt.Fprintln(hash, prefix.Bits, prefix.Len, slices.SortedFunc(slices.Values(co.members), proof.Key.Compare))
		}
	}
	return fmt.Sprintf("%x", hash.Sum(nil)[:4])
}
