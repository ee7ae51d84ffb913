package load

import (
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// storyBytes is the size of a story's blocks. What matters in a story is the order of its calls.
const storyBytes = 64

// A Story is calls on one block that follow each other, aside from the open loop.
// They are recorded and checked like the rest, but are no part of the figures.
type Story struct {
	Name string

	driver *Driver
	number uint32
	sent   map[proof.Hash][]byte // by content root
	saved  []*proof.Proof        // those that no order to prune may have reached
}

// NewStory begins a story. Nothing else may use its name, or its client's number and the next.
func (d *Driver) NewStory(name string, number uint32) *Story {
	return &Story{Name: name, driver: d, number: number, sent: make(map[proof.Hash][]byte)}
}

// Kept returns the revisions that must still be there to read.
func (s *Story) Kept() []*proof.Proof { return s.saved }

// call makes and reports one call as the client with that number.
func (s *Story) call(ctx context.Context, number uint32, op history.Op, do func(context.Context, *user, *Result)) *Result {
	d := s.driver
	ctx, cancel := context.WithTimeout(ctx, d.Timeout)
	defer cancel()
	r, _ := d.begin(Op{Due: time.Since(d.Origin), Client: number, Name: s.Name})
	r.Op, r.Aside = op, true
	do(ctx, d.user(number), r)
	if op.IsWrite() && r.Verified && !r.Proof.Proposal.Deleted {
		s.saved = append(s.saved, r.Proof)
	}
	d.Report(r)
	return r
}

// Get reads the newest revision.
func (s *Story) Get(ctx context.Context) {
	s.call(ctx, s.number, history.Get, func(ctx context.Context, u *user, r *Result) { s.driver.read(ctx, u, r, client.GetOptions{}) })
}

// Put writes as the owner. Like the other writes, it returns the copy if it was saved, and otherwise nil.
func (s *Story) Put(ctx context.Context) *wire.Copy {
	return s.put(ctx, s.number, func(u *user) *user { return u })
}

// PutAs writes as a guest who has had a grant, which may have been revoked since.
func (s *Story) PutAs(ctx context.Context, guest proof.Secret, grant *proof.Grant) *wire.Copy {
	return s.put(ctx, s.number+1, func(u *user) *user {
		return &user{u.Network().Client(guest, u.floors).In(u.Collection()).WithGrant(grant), u.floors}
	})
}

func (s *Story) put(ctx context.Context, number uint32, writer func(*user) *user) *wire.Copy {
	data := randomBytes(storyBytes)
	s.sent[proof.ContentRoot(data)] = data
	return s.copyOf(s.call(ctx, number, history.Put, func(ctx context.Context, u *user, r *Result) {
		s.driver.write(ctx, writer(u), r, data, client.PutOptions{})
	}))
}

// Delete writes a tombstone.
func (s *Story) Delete(ctx context.Context) *wire.Copy {
	return s.copyOf(s.call(ctx, s.number, history.Delete, func(ctx context.Context, u *user, r *Result) {
		s.order(r, func() (*client.Block, error) { return u.AllowCaveats().Delete(ctx, s.Name, client.PutOptions{}) })
	}))
}

// Prune orders every revision that is older than keep dropped.
func (s *Story) Prune(ctx context.Context, keep *wire.Copy) *wire.Copy {
	keepFrom := keep.Proof.Proposal.Revision
	for len(s.saved) > 0 && keepFrom.After(s.saved[0].Proposal.Revision) {
		s.saved = s.saved[1:]
	}
	return s.copyOf(s.call(ctx, s.number, history.Prune, func(ctx context.Context, u *user, r *Result) {
		r.Want = RevisionOf(keepFrom)
		s.order(r, func() (*client.Block, error) { return u.AllowCaveats().Prune(ctx, s.Name, keepFrom) })
	}))
}

// order records a write that has no bytes of its own: its proof must be for none, or for some that were sent before.
func (s *Story) order(r *Result, write func() (*client.Block, error)) {
	r.Start = time.Since(s.driver.Origin)
	b, err := write()
	r.End = time.Since(s.driver.Origin)
	if r.Outcome, r.Err = OutcomeOf(err), err; err == nil {
		data := s.sent[b.Proof.Proposal.Content]
		r.Size, r.Content = uint32(len(data)), history.Digest(xxhash.Sum64(data))
		s.driver.verify(r, b, data)
	}
}

func (s *Story) copyOf(r *Result) *wire.Copy {
	if !r.Verified {
		return nil
	}
	return &wire.Copy{Proof: *r.Proof, Bytes: s.sent[r.Proof.Proposal.Content]}
}
