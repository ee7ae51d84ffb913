package store_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
	"lanternpost.org/lanternpost/proof"
)

// A model is what a store should hold, kept the obvious way.
type model struct {
	proven   map[proof.Ref]store.Entry
	pending  map[proof.Ref]bool
	keepFrom map[proof.BlockID]proof.Revision
}

func compareRefs(a, b proof.Ref) int {
	return cmp.Or(a.Block.Compare(b.Block), a.Revision.Compare(b.Revision), a.Hash.Compare(b.Hash))
}

func (m *model) entries(match func(store.Entry) bool) (entries []store.Entry) {
	for _, ref := range slices.SortedFunc(maps.Keys(m.proven), compareRefs) {
		if match(m.proven[ref]) {
			entries = append(entries, m.proven[ref])
		}
	}
	return entries
}

func (m *model) history(block proof.BlockID) []store.Entry {
	entries := m.entries(func(e store.Entry) bool { return e.Block == block })
	rank := map[bool]int{true: 1}
	slices.SortStableFunc(entries, func(a, b store.Entry) int {
		return cmp.Or(b.Revision.Compare(a.Revision), rank[a.Unanchored]-rank[b.Unanchored], rank[b.Stamped]-rank[a.Stamped])
	})
	return entries
}

func (m *model) top(block proof.BlockID) (top store.Top) {
	if h := m.history(block); len(h) > 0 {
		top.Newest, top.Forked = h[0], len(h) > 1 && h[1].Revision == h[0].Revision
	}
	for ref := range m.pending {
		if ref.Block == block && ref.Revision.After(top.Newest.Revision) && compareRefs(ref, top.Pending) > 0 {
			top.Pending = ref
		}
	}
	return top
}

func (m *model) addProof(c commit, withBytes bool) {
	ref, p := c.Ref(), c.proposal()
	e := m.proven[ref]
	e.Ref, e.Size = ref, p.Size
	e.Held = e.Held || withBytes || m.pending[ref] || p.Size == 0
	if c.Stamped() {
		e.Stamped, e.Unanchored = true, false
	}
	m.proven[ref] = e
	delete(m.pending, ref)
	if p.KeepFrom.After(m.keepFrom[ref.Block]) {
		m.keepFrom[ref.Block] = p.KeepFrom
		maps.DeleteFunc(m.proven, func(r proof.Ref, _ store.Entry) bool { return m.pruned(r) })
		maps.DeleteFunc(m.pending, func(r proof.Ref, _ bool) bool { return m.pruned(r) })
	}
}

func (m *model) pruned(r proof.Ref) bool { return m.keepFrom[r.Block].After(r.Revision) }

// step does one random thing with c, to both the store and the model.
func (m *model) step(r *rig, random *rand.Rand, c, stamped commit) {
	ref := c.Ref()
	e, proven := m.proven[ref]
	var err, want error
	switch op := random.IntN(10); {
	case op < 2:
		if err = r.AddPending(c.proposal(), c.data); m.pruned(ref) {
			want = store.ErrPruned
		} else if proven {
			m.addProof(c, true)
		} else {
			m.pending[ref] = true
		}
	case op < 6:
		c = []commit{c, c, stamped}[random.IntN(3)]
		data := [][]byte{nil, c.data}[random.IntN(2)]
		var added store.Added
		if added, err = r.AddProof(c.Verified, data); m.pruned(ref) {
			want = store.ErrPruned
			break
		}
		m.addProof(c, data != nil)
		rivals := m.entries(func(o store.Entry) bool { return o.Block == ref.Block && o.Revision == ref.Revision })
		equal(r.t, "a rival's presence", added.Rival != nil, !proven && len(rivals) > 1)
		added.Rival = nil
		equal(r.t, "what was added", added, store.Added{Entry: m.proven[ref], New: !proven, GainedBytes: !e.Held && m.proven[ref].Held})
	case op < 7:
		if err = r.SetStamp(ref, stamped.Proof().Stamp); proven {
			m.addProof(stamped, false)
		} else {
			want = store.ErrNotFound
		}
	case op < 8:
		if err = r.MarkUnanchored(ref); proven {
			e.Unanchored = !e.Stamped
			m.proven[ref] = e
		} else {
			want = store.ErrNotFound
		}
	default:
		err = r.Remove(ref)
		delete(m.proven, ref)
		delete(m.pending, ref)
		if m.top(ref.Block) == (store.Top{}) {
			delete(m.keepFrom, ref.Block)
		}
	}
	wantError(r.t, err, want)
	equal(r.t, "the top", must(r.Top(ref.Block)), m.top(ref.Block))
}

func (m *model) compare(r *rig, commits, stamped []commit) {
	same := func(what string, got, want []store.Entry) int64 {
		if !slices.Equal(got, want) {
			r.t.Fatalf("%s:\n got %v\nwant %v", what, got, want)
		}
		return int64(len(got))
	}
	all, u := m.entries(func(store.Entry) bool { return true }), r.Usage()
	equal(r.t, "revisions", u.Revisions, same("scan", must(r.Scan(proof.Prefix{}, proof.Ref{}, 0)), all))
	equal(r.t, "wanted", u.Wanted, same("wanted", must(r.Wanted(proof.Ref{}, 0)),
		m.entries(func(e store.Entry) bool { return !e.Held })))
	equal(r.t, "unstamped", u.Unstamped, same("unstamped", must(r.Unstamped(proof.Ref{}, 0)),
		m.entries(func(e store.Entry) bool { return !e.Stamped && !e.Unanchored })))
	equal(r.t, "pendings", int(u.Pendings), len(m.pending))

	var items []fingerprint.Item
	var size int64
	for _, e := range all {
		items, size = append(items, fingerprint.Item{Ref: e.Ref, Unanchored: e.Unanchored}), size+int64(e.Size)
	}
	sizes := make(map[proof.Ref]uint32)
	for _, c := range commits {
		sizes[c.Ref()] = c.proposal().Size
	}
	for ref := range m.pending {
		size += int64(sizes[ref])
	}
	slices.SortFunc(items, fingerprint.Compare)
	equal(r.t, "the summary", must(r.Summary(proof.Prefix{})), fingerprint.Of(proof.Prefix{}, items))
	equal(r.t, "the collection's size", r.Usage().Collections[commits[0].proposal().Collection], size)

	for i, c := range commits {
		ref := c.Ref()
		same("history", must(r.Revisions(ref.Block, proof.Revision{}, 0)), m.history(ref.Block))
		e := m.proven[ref]
		if e.Stamped {
			c = stamped[i]
		}
		equal(r.t, "being served", r.has(c), e.Held)
		if m.pending[ref] && (!bytes.Equal(must(r.Bytes(ref)), c.data) || must(r.Proposal(ref)).Ref() != ref) {
			r.t.Fatalf("pending %v is wrong", ref)
		}
	}
}

// The store is small enough to be compacted many times over.
func TestAgreesWithAModelThroughCompactionsAndRestarts(t *testing.T) {
	slow.EvenIfShort(t)
	onBoth(t, store.Options{MaxBytes: 2 << 20}, func(t *testing.T, w *world, r *rig) {
		random := rand.New(rand.NewPCG(1, 2))
		var commits, stamped []commit
		for i := range 160 {
			seq := uint64(1 + random.IntN(6)) // few enough for forks
			var edits []func(*proof.Proposal)
			if i%40 == 0 {
				edits = append(edits, keepFrom(min(seq, 3)))
			}
			if i == 80 {
				w.cohort = w.Seat(proof.Prefix{})
			}
			c := w.commit(fmt.Sprint("block ", random.IntN(12)), seq, min(i%20, 1)*(100+random.IntN(6000)), edits...)
			commits, stamped = append(commits, c), append(stamped, w.stamped(c))
		}
		m := &model{map[proof.Ref]store.Entry{}, map[proof.Ref]bool{}, map[proof.BlockID]proof.Revision{}}
		id := r.ID()
		for round := range 24 {
			for range 200 {
				i := random.IntN(len(commits))
				m.step(r, random, commits[i], stamped[i])
			}
			switch round % 4 {
			case 0, 2:
				check(r.settle())
			case 1:
				r.reopen()
			case 3:
				if check(r.Sync()); r.disk != nil {
					r.disk.Crash()
					r.open()
				}
			}
			m.compare(r, commits, stamped)
		}

		// A rebuild may bring back what was removed, but loses nothing.
		r.rebuild()
		for i, c := range commits {
			if e := m.proven[c.Ref()]; e.Held && !r.has(stamped[i]) && (e.Stamped || !r.has(c)) {
				t.Fatalf("%v is lost", c.Ref())
			}
		}
		equal(t, "the id", r.ID(), id)
	})
}
