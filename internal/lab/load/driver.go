// Package load makes the calls of a run, checks every answer and records it.
//
// The load is open-loop: a call is made when it is due, however many others are
// still waiting, and its latency counts from then.
package load

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/timeline"
	"lanternpost.org/lanternpost/internal/storage/floors"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// maxWaiting bounds the calls in progress, and so the lab's own memory.
// A call beyond it is a miss.
const maxWaiting = 50_000

// A Result is a call, and what this machine alone can tell of it.
type Result struct {
	history.Call
	Name  string
	Proof *proof.Proof // if Verified
	Err   error
	// Timeline has ended, and is nil but for a call of the open loop that was begun.
	Timeline *timeline.Timeline

	// Stale says that a read returned less than this machine had saved before it began.
	Stale bool
	// BelowFloor says that it returned less than its own client had seen.
	BelowFloor bool
	// ByGateway says that it went through [Driver.Gateway].
	ByGateway bool
}

// Missed reports whether the call counts as infinitely slow. A conflict is an answer.
func (r *Result) Missed() bool {
	return r.Outcome == history.Refused || r.Outcome == history.Unknown || r.Stale || r.Outcome == history.OK && !r.Verified
}

// A Driver makes calls on one collection. Set its fields, then leave them alone
// while it works.
type Driver struct {
	Networks []*client.Network // which the clients take turns to share
	Owner    proof.Secret
	Verifier *proof.Verifier // the lab's own, not the clients'
	Timeout  time.Duration
	Origin   time.Time // from which times count

	// NewReader, if set, gives each read a network of its own in place of the client's shared one.
	NewReader func(ctx context.Context, shared *client.Network, block proof.BlockID) (*client.Network, error)
	// MaxNewReaders, if set, bounds those in progress. A read beyond it is a miss, and is not begun.
	MaxNewReaders int64
	// The share ByGateway of the clients read through Gateway instead.
	Gateway   *client.Network
	ByGateway float64

	Damaged func(proof.BlockID) bool
	// Quorumless, if set, decides [history.Call.Quorumless]. It is asked when a call is due, and again with its answer.
	Quorumless func(block proof.BlockID, gap bool) bool
	Report     func(*Result) // called concurrently

	newReaders atomic.Int64
	clients    sync.Map // from a client's number to its *user
	mu         sync.RWMutex
	newest     map[history.Block]saved
}

// saved is the newest revision of a block that this machine has written.
type saved struct {
	revision proof.Revision
	size     uint32
}

type user struct {
	*client.Client
	floors *floors.Floors
}

func (d *Driver) newUser(network *client.Network) *user {
	f := floors.InMemory()
	return &user{network.Client(d.Owner, f), f}
}

// scatter spreads one machine's client numbers, which have a stride, evenly over 32 bits.
func scatter(number uint32) uint64 { return uint64(number * 0x9e3779b1) }

func (d *Driver) user(number uint32) *user {
	u, ok := d.clients.Load(number)
	if !ok {
		network := d.Networks[scatter(number)*uint64(len(d.Networks))>>32]
		u, _ = d.clients.LoadOrStore(number, d.newUser(network))
	}
	return u.(*user)
}

// Run makes each call when it is due, until ops end or stop says so, and then
// waits for those in progress.
func (d *Driver) Run(ctx context.Context, ops iter.Seq[Op], stop func(due time.Duration) bool) {
	var wg sync.WaitGroup
	idle, workers := make(chan Op), 0
	for op := range ops {
		for wait := op.Due - time.Since(d.Origin); wait > 0 && ctx.Err() == nil; wait = op.Due - time.Since(d.Origin) {
			time.Sleep(min(wait, time.Second))
		}
		if ctx.Err() != nil || stop(op.Due) {
			break
		}
		select {
		case idle <- op:
			continue
		default:
		}
		workers++
		if workers > maxWaiting {
			r, _ := d.begin(op)
			d.refuse(r, errors.New("too many calls in progress"))
			d.Report(r)
			continue
		}
		// Workers stay, so that a call seldom pays for growing a stack.
		wg.Go(func() {
			for op, more := op, true; more; op, more = <-idle {
				d.Report(d.timed(ctx, op))
			}
		})
	}
	close(idle)
	wg.Wait()
}

// refuse ends a call that the lab could not even begin.
func (d *Driver) refuse(r *Result, err error) {
	r.Start = time.Since(d.Origin)
	r.End, r.Outcome, r.Err, r.Timeline = r.Start, history.Refused, err, nil
}

func (d *Driver) begin(op Op) (*Result, proof.BlockID) {
	block := proof.NewBlockID(d.Owner.Key(), op.Name)
	return &Result{Name: op.Name, Call: history.Call{
		Due: op.Due, Client: op.Client, Block: history.BlockOf(block[:]), Damaged: d.Damaged(block),
		Op: [...]history.Op{Get: history.Get, Put: history.Put, PutIf: history.PutIf}[op.Verb],
	}}, block
}

// timed makes a call of the open loop.
func (d *Driver) timed(ctx context.Context, op Op) *Result {
	r, block := d.begin(op)
	r.Timeline = timeline.New(d.Origin.Add(op.Due))
	r.Quorumless = d.Quorumless != nil && d.Quorumless(block, false)
	d.finish(ctx, op, r, block)
	r.Quorumless = r.Quorumless || d.Quorumless != nil && d.Quorumless(block, r.Gap)
	return r
}

func (d *Driver) do(ctx context.Context, op Op) *Result {
	r, block := d.begin(op)
	d.finish(ctx, op, r, block)
	return r
}

// start notes that the client is being called, and returns the context to call it with.
func (d *Driver) start(ctx context.Context, r *Result) context.Context {
	if r.Timeline != nil {
		r.Timeline.Begin()
		ctx = rpc.WithTracer(ctx, r.Timeline)
	}
	r.Start = time.Since(d.Origin)
	return ctx
}

// end notes that it has returned, with a block if it was a read that succeeded.
func (d *Driver) end(r *Result, read *client.Block) {
	switch r.End = time.Since(d.Origin); {
	case r.Timeline == nil:
	case read != nil:
		r.Timeline.End(read.Data)
	default:
		r.Timeline.End(nil)
	}
}

// finish makes a call that has been begun.
func (d *Driver) finish(ctx context.Context, op Op, r *Result, block proof.BlockID) {
	ctx, cancel := context.WithTimeout(ctx, d.Timeout)
	defer cancel()
	u := d.user(op.Client)
	d.mu.RLock()
	newest := d.newest[r.Block]
	d.mu.RUnlock()

	if op.Verb == Get {
		d.readNewest(ctx, u, r, block, newest.revision)
		if r.Outcome == history.Refused || r.Outcome == history.Unknown {
			r.Size = newest.size // so that the miss counts among the reads of its size
		}
		return
	}
	var options client.PutOptions
	if op.Verb == PutIf {
		// If every condition were true, a network that ignored them would pass.
		// So a quarter of the clients go by what they last saw themselves.
		want := newest.revision
		if op.Client%4 == 1 {
			want, _ = u.floors.Get(block)
		}
		options, r.Want = client.PutOptions{IfRevision: want, IfAbsent: want.IsZero()}, RevisionOf(want)
	}
	d.write(ctx, u, r, randomBytes(op.Size), options)
}

// readNewest reads a block, and compares the answer with what this machine has saved and what the client has seen.
func (d *Driver) readNewest(ctx context.Context, u *user, r *Result, block proof.BlockID, saved proof.Revision) {
	floor, _ := u.floors.Get(block) // in memory, so it cannot fail
	if r.ByGateway = float64(scatter(r.Client)) < d.ByGateway*(1<<32); r.ByGateway {
		u = &user{d.Gateway.Client(d.Owner, u.floors), u.floors}
	} else if d.NewReader != nil {
		defer d.newReaders.Add(-1)
		if d.newReaders.Add(1) > d.MaxNewReaders && d.MaxNewReaders > 0 {
			d.refuse(r, errors.New("too many new readers in progress"))
			return
		}
		network, err := d.NewReader(ctx, u.Network(), block)
		if err != nil {
			d.refuse(r, err)
			return
		}
		defer network.Close()
		u = &user{network.Client(d.Owner, u.floors), u.floors}
	}
	d.read(ctx, u, r, client.GetOptions{})
	answered := r.Outcome == history.OK || r.Outcome == history.Absent
	r.Stale = answered && r.Revision.Before(RevisionOf(saved))
	r.BelowFloor = answered && r.Revision.Before(RevisionOf(floor))
}

func (d *Driver) read(ctx context.Context, u *user, r *Result, options client.GetOptions) {
	b, err := u.AllowCaveats().Get(d.start(ctx, r), r.Name, options)
	d.end(r, b)
	r.Outcome, r.Err = OutcomeOf(err), err
	r.Gap = errors.Is(err, client.ErrGap) || err == nil && b.Gap
	if err == nil {
		r.Size, r.Content = uint32(len(b.Data)), history.Digest(xxhash.Sum64(b.Data))
		d.verify(r, b, b.Data)
	}
}

func (d *Driver) write(ctx context.Context, u *user, r *Result, data []byte, options client.PutOptions) {
	b, err := u.AllowCaveats().Put(d.start(ctx, r), r.Name, data, options)
	d.end(r, nil)
	r.Size, r.Content = uint32(len(data)), history.Digest(xxhash.Sum64(data))
	r.Outcome, r.Err = OutcomeOf(err), err
	if err != nil {
		r.Revision = RevisionOf(LostTo(err))
		return
	}
	d.mu.Lock()
	if d.newest == nil {
		d.newest = make(map[history.Block]saved)
	}
	if b.Revision.After(d.newest[r.Block].revision) {
		d.newest[r.Block] = saved{b.Revision, r.Size}
	}
	d.mu.Unlock()
	d.verify(r, b, data)
}

// verify records an answer, and checks it again without taking the client's word.
func (d *Driver) verify(r *Result, b *client.Block, data []byte) {
	r.Revision, r.Fresh, r.Anchored, r.Forked = RevisionOf(b.Revision), b.Fresh, !b.Unanchored(), b.Forked
	if b.Proof == nil {
		return
	}
	p := &b.Proof.Proposal
	hash := p.Hash()
	r.Parent, r.Proposal, r.WriteID = RevisionOf(p.Parent), history.DigestOf(hash[:]), history.DigestOf(p.ID[:])
	_, err := d.Verifier.Verify(b.Proof, proof.At(time.Now()))
	r.Verified = err == nil && p.CheckContent(data) == nil &&
		p.Collection == d.Owner.Key() && p.Name == r.Name && p.Revision == b.Revision
	if r.Verified {
		r.Proof = b.Proof
	}
}

// RevisionOf returns a revision as a history has it.
func RevisionOf(r proof.Revision) history.Revision {
	return history.Revision{Term: uint64(r.Term), Seq: r.Seq}
}

// OutcomeOf returns how a call ended, given its error.
func OutcomeOf(err error) history.Outcome {
	switch {
	case err == nil:
		return history.OK
	case errors.Is(err, client.ErrUnknown):
		return history.Unknown
	case errors.Is(err, client.ErrAbsent):
		return history.Absent
	case errors.Is(err, client.ErrRefused), errors.Is(err, client.ErrForbidden):
		return history.Refused
	case errors.Is(err, client.ErrConflict):
		return history.Conflict
	}
	return history.Unknown
}

// LostTo returns the revision that a conflict names, or zero for any other error.
func LostTo(err error) (r proof.Revision) {
	if errors.Is(err, client.ErrConflict) {
		_, named, _ := strings.Cut(err.Error(), "the block is at revision ")
		fmt.Sscanf(named, "%d.%d", &r.Term, &r.Seq)
	}
	return r
}

// randomBytes returns bytes that no other write has, and that nothing can compress.
func randomBytes(size int) []byte {
	var key, iv [aes.BlockSize]byte
	rand.Read(key[:])
	block, _ := aes.NewCipher(key[:]) // fails only on a wrong length
	data := make([]byte, size)
	cipher.NewCTR(block, iv[:]).XORKeyStream(data, data)
	return data
}
