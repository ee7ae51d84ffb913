package archive

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"golang.org/x/sync/semaphore"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/client/reclaim"
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

// forgetful is a collection as a sweep sees it, whose listing lacks some names and is confirmed all the same.
type forgetful struct {
	*memory
	unlisted []string
}

func (f forgetful) Names(string) (names []wire.Named, confirmed bool, _ error) {
	for name, log := range f.revisions {
		if !slices.Contains(f.unlisted, name) {
			names = append(names, wire.Named{Name: name, Deleted: log[0].Deleted, Past: wire.Past{Orders: true, Content: true}})
		}
	}
	return names, true, nil
}

func (f forgetful) Log(name string) (log []proof.Verified, _ proof.Gap, _ error) {
	for _, b := range f.revisions[name] {
		v, err := f.Verifier().Verify(b.Proof, 0)
		if log = append(log, v); err != nil {
			return nil, proof.Gap{}, err
		}
	}
	return log, proof.Gap{}, nil
}

func (f forgetful) Write(name string, change proof.Change, from proof.Revision) error {
	var data []byte
	for _, b := range f.revisions[name] {
		if b.Revision == from && !change.Deleted {
			data = b.Data
		}
	}
	f.puts++
	p := f.cohort.Propose(name, uint64(f.puts), data)
	change.Size, change.Content = p.Size, p.Content
	p.Change = change
	p.Sign(f.Owner)
	saved := client.Block{Revision: p.Revision, Size: len(data), Data: data, Deleted: change.Deleted, Proof: f.cohort.Prove(p), Fresh: true, Anchored: true, Kept: true}
	f.revisions[name] = slices.DeleteFunc(slices.Insert(f.revisions[name], 0, saved), func(b client.Block) bool { return change.KeepFrom.After(b.Revision) })
	return nil
}

func (f forgetful) Bury(name string, change proof.Change) error {
	return f.Write(name, change, proof.Revision{})
}
func (forgetful) Unfinished() []*proof.Proposal     { return nil }
func (forgetful) Permit(string, proof.Change) error { return nil }

func (forgetful) Each(n int, f func(int)) {
	for i := range n {
		f(i)
	}
}

func TestAnUnlistedPartKeepsItsChunks(t *testing.T) {
	for what, c := range map[string]struct {
		number         int
		ended, unheard bool
	}{"the first part": {number: 1}, "a late part": {number: 101}, "a part that cannot be read": {number: 2, unheard: true}, "a part of an upload that has ended": {number: 1, ended: true}} {
		a, m := newArchive()
		a.timeout, a.contents = a.timeout/100, semaphore.NewWeighted(windowBytes)
		named := func(stem string) string { return shelf.Name(m.Collection(), stem) }
		object, upload, part := named(shelf.ObjectStem("maps", "film")), named(shelf.Uploads+"maps/id"), named(shelf.PartStem("id", c.number))
		network := forgetful{m, []string{upload, part, newSpace(object).roster()}}
		check(t, errors.Join(network.Bury(object, proof.Change{Deleted: true}), network.Write(upload, proof.Change{Deleted: c.ended}, proof.Revision{})))
		content, err := a.UploadContent(t.Context(), object, bytes.NewReader(noise(1000)), false)
		check(t, errors.Join(err, a.EnrolParts(t.Context(), object, "maps", "id", PartsThrough(c.number))))
		_, err = a.Commit(t.Context(), Commit{Name: part, Data: (&Object{Content: content}).Encode(), Provisional: true})
		check(t, err)

		a.chunks = troubled{collection: withTombstones{m}, get: func(name string) error {
			return map[bool]error{true: client.ErrRefused}[c.unheard && name == part]
		}}
		entry := &record.Collection{Owner: m.Owner.Key()}
		entry.Retention.Chosen = true
		rules := retention.Rules{Entry: entry, Timing: &m.Genesis.Timing, Date: 2 * m.Now}
		r, err := (&reclaim.Sweep{Collection: network, Layout: a.layout(t.Context()), Rules: rules, Scope: record.Scope{Prunes: true}}).Run()
		kept := slices.ContainsFunc(m.revisions[content.chunks.names()[0]], func(b client.Block) bool { return !b.Deleted })
		if err != nil || kept == c.ended || len(r.Kept) > 0 != c.unheard {
			t.Errorf("the chunk of %s is kept (%v), and the sweep gives %+v, %v", what, kept, r, err)
		}
	}
}
