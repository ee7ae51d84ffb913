// Package client reads and writes blocks in a Lanternpost network.
//
// It trusts no peer. A write succeeds only with a proof in hand that a cohort
// has saved it. A read returns only a revision whose proof and bytes it has
// checked, and never one older than this client has seen; otherwise it refuses.
// An answer that may not be the newest comes with a [Caveat] as its error.
//
//	c, err := client.Open(home)
//	...
//	defer c.Close()
//	saved, err := c.Put(ctx, "atlas", data, client.PutOptions{})
//	block, err := c.Get(ctx, "atlas", client.GetOptions{})
//
// Programs that serve many readers [Dial] one [Network] and make a [Client],
// with its own [Floors], for each.
package client

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum/tally"
	"lanternpost.org/lanternpost/internal/storage/floors"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

// Test for these with errors.Is.
var (
	// ErrBadInput reports a call that was never sent, because it could not succeed.
	ErrBadInput = errors.New("bad input")
	// ErrTooLarge reports more than proof.MaxBlockBytes. It is also ErrBadInput.
	ErrTooLarge = fmt.Errorf("%w: a block holds at most 1 MiB", ErrBadInput)
	// ErrAbsent reports that the cohort has confirmed that there is no such
	// block or revision, or that the block's newest revision is a tombstone.
	// Unless the error is also ErrGap, no saved write says otherwise.
	ErrAbsent = quorum.ErrAbsent
	// ErrGap comes with ErrAbsent, ErrRefused or ErrConflict, and means what [Block.Gap] does.
	ErrGap = quorum.ErrGap
	// ErrUnanchored and ErrForked come with an error that rests on a revision with
	// that mark, as ErrAbsent rests on a tombstone or an order to prune. See [CaveatOf].
	ErrUnanchored, ErrForked = tally.ErrUnanchored, tally.ErrForked
	// ErrNoRevision reports that the revision asked for is not there. It is also ErrAbsent.
	ErrNoRevision = quorum.ErrNoRevision
	// ErrDeleted comes with ErrAbsent or ErrRefused if the read found a tombstone.
	ErrDeleted = errors.New("deleted")
	// ErrRefused reports a read that could not find out, or found only what is
	// older than the floor; or a write that certainly did not take effect.
	ErrRefused = quorum.ErrRefused
	// ErrConflict reports a conditional write whose condition does not hold.
	ErrConflict = quorum.ErrConflict
	// ErrUnknown reports a write that failed after it was sent. It may have
	// taken effect, or may yet.
	ErrUnknown = quorum.ErrUnknown
	// ErrForbidden reports a writer without the right, or a collection that is
	// not registered or is over its quota. Nothing was written. A write that learns
	// of this only after it was sent is ErrUnknown, and the next is ErrForbidden.
	ErrForbidden = quorum.ErrForbidden
)

// Floors remembers the newest revision of each block that a client has returned
// or saved. Losing a floor would let the client go back in time. How far it has seen a block pruned is kept as one more floor.
type Floors interface {
	// Get returns the zero revision for a block that has no floor.
	Get(block proof.BlockID) (proof.Revision, error)
	// Raise never lowers a floor, and returns only once the new one is durable.
	Raise(block proof.BlockID, revision proof.Revision) error
}

// A Client is one reader and writer of one collection. It is safe for concurrent use.
type Client struct {
	network    *Network
	floors     Floors
	writer     proof.Secret
	collection proof.Key
	grant      *proof.Grant
	close      func() error

	allowsCaveats bool
}

// Client returns a client for the collection that writer owns. A reader passes
// the zero Secret, and names a collection with In. If f is nil, floors last only
// as long as the client.
func (n *Network) Client(writer proof.Secret, f Floors) *Client {
	c := &Client{network: n, floors: f, writer: writer, close: func() error { return nil }}
	if f == nil {
		c.floors = floors.InMemory()
	}
	if !writer.IsZero() {
		c.collection = writer.Key()
	}
	return c
}

// Open returns the client whose genesis, key, floors and routes are in the
// folder dir, such as `lanternpost up` makes.
func Open(dir string) (*Client, error) { return OpenCached(dir, 0) }

// OpenCached is Open with a [Config.CacheBytes].
func OpenCached(dir string, cacheBytes int) (*Client, error) { return open(dir, cacheBytes, 0) }

// OpenWithin is Open for a client whose calls have a timeout. It waits no longer than that for another
// process that has locked the folder's floors. Any other client waits for [DefaultTimeout].
func OpenWithin(dir string, timeout time.Duration) (*Client, error) { return open(dir, 0, timeout) }

func open(dir string, cacheBytes int, timeout time.Duration) (*Client, error) {
	genesis, err := home.Genesis(dir)
	if err != nil {
		return nil, err
	}
	writer, err := home.Identity(dir)
	if err != nil {
		return nil, err
	}
	inherited, grant, err := home.Collection(dir)
	if err != nil {
		return nil, err
	}
	f, err := home.OpenFloors(dir, timeout)
	if err != nil {
		return nil, err
	}
	n, err := Dial(Config{Genesis: genesis, RouteCache: home.RoutesPath(dir), CacheBytes: cacheBytes, OutlastStalls: true})
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	witness, err := home.OpenWitness(dir, n.verifier)
	if err != nil {
		return nil, errors.Join(err, n.Close(), f.Close())
	}
	c := n.Client(writer, f)
	if grant != nil {
		c.collection, c.grant = inherited, grant
	}
	c.close = func() error {
		var err error
		if g := n.Genesis(); len(g.Successions) > len(genesis.Successions) {
			err = home.OpenSuccessions(dir, n.verifier).Save() // the home's seeds may be newer than ours
		}
		if pair := n.verifier.Equivocation(); pair != nil {
			slog.Warn("the stewards have signed two different epochs of one number; run \"lanternpost findings\"", "epoch", pair[0].Number)
			_, unsaved := witness.Save()
			err = errors.Join(err, unsaved)
		}
		return errors.Join(err, n.Close(), f.Close())
	}
	return c, nil
}

// Close releases what Open took, for c and every client made from it.
// For a client from [Network.Client] it does nothing.
func (c *Client) Close() error { return c.close() }

// Network returns the network that c uses.
func (c *Client) Network() *Network { return c.network }

// Collection returns the collection that c reads and writes.
func (c *Client) Collection() proof.Key { return c.collection }

// Key returns the key that the client signs with, or zero if it has none.
func (c *Client) Key() (key proof.Key) {
	if !c.writer.IsZero() {
		key = c.writer.Key()
	}
	return key
}

// In returns a client like c, with the same floors, for another collection.
func (c *Client) In(collection proof.Key) *Client {
	other := *c
	other.collection = collection
	return &other
}

// WithoutFloors returns a client like c that neither consults nor raises any floor, and has none of its
// blocks cached. It is for blocks that never change, whose bytes the caller checks against a hash.
func (c *Client) WithoutFloors() *Client {
	other := *c
	other.floors = noFloors{}
	return &other
}

// Floor returns the newest revision of a block that c has returned or saved, which is zero if there is none.
func (c *Client) Floor(name string) (proof.Revision, error) {
	_, floor, err := c.resolve(name)
	return floor, err
}

type noFloors struct{}

func (noFloors) Get(proof.BlockID) (proof.Revision, error) { return proof.Revision{}, nil }
func (noFloors) Raise(proof.BlockID, proof.Revision) error { return nil }

// WithGrant returns a client like c that writes by permission of the collection's owner.
func (c *Client) WithGrant(g *proof.Grant) *Client {
	other := *c
	other.grant = g
	return &other
}

// A Block is one proven revision.
type Block struct {
	Revision proof.Revision
	Size     int
	Data     []byte // only from Get
	Proof    *proof.Proof

	// Fresh means at least as new as every write saved before the call began.
	// Otherwise the revision is unconfirmed: proven, but perhaps not the newest.
	Fresh    bool
	Settled  bool // the cohort confirms that it has nothing newer; with a Gap, the revision is still not Fresh
	Anchored bool // it was made before its term was closed, by its stamp or by the word of the cohort; see proof.Anchored
	Undated  bool // it has no stamp yet, and too few members have answered to say more; see [Block.Unanchored]
	Forked   bool // another proposal is proven at the same revision
	Deleted  bool // a tombstone

	// Gap means that the cohort has lost terms which may have held something newer.
	// A read with a gap is never fresh, and the gap stays until the block is written again.
	// From a conditional write, it means that the condition was judged without those terms.
	Gap bool
	// ListGap comes only from Log, on every item or on none. It means that lost terms may have held revisions that the list
	// lacks, older ones too. Writing the block again does not end that, but pruning all that is from before the gap does.
	ListGap bool

	// Unsure means that the members who have answered do not settle whether an Undated revision
	// has missed its stamp or, in a read of a named revision, whether it has been pruned.
	Unsure bool

	// Kept means that more members than can be lying say that they hold it. A proof
	// alone does not show that: its write may have been cut short, or its bytes lost.
	// In a read with NoBytes and no PeekBytes, they also say that they have synced it.
	Kept bool

	call tally.Call
}

// Unanchored reports whether the revision has missed its stamp, so that its writer and former members could have backdated it.
func (b *Block) Unanchored() bool { return !b.Anchored && !b.Undated }

func newBlock(v proof.Verified, call tally.Call) *Block {
	p := &v.Proof().Proposal
	return &Block{
		Revision: p.Revision, Size: int(p.Size), Proof: v.Proof(),
		Anchored: v.Verdict() == proof.Anchored, Undated: v.Verdict() == proof.Undated, Deleted: p.Deleted, call: call,
	}
}

// resolve returns a name's block and its floor.
func (c *Client) resolve(name string) (block proof.BlockID, floor proof.Revision, err error) {
	if err := proof.CheckName(name); err != nil {
		return block, floor, fmt.Errorf("%w: %w", ErrBadInput, err)
	}
	block = proof.NewBlockID(c.collection, name)
	floor, err = c.floors.Get(block)
	return block, floor, err
}

// annotate says in *err which call failed.
func annotate(err *error, op, name string) {
	if *err != nil {
		*err = fmt.Errorf("%s %.80q: %w", op, name, *err)
	}
}
