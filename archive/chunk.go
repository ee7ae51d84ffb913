package archive

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

const (
	// salts is how many names a chunk has, each of which falls in some cohort by chance. Three peers that are
	// down can stall a quarter of a small network's cohorts, and then one chunk in 65,000 has nowhere to go.
	salts = 8
	// One read of a chunk in sampleEvery asks the whole cohort, so that members who lack it are still noticed and mended.
	sampleEvery = 32
)

// A Space is a part of a collection's names that holds the chunks of one folder and of no other,
// so that they can be freed without knowing what the others need. The zero Space is the one
// that all folders in the first format share.
type Space [8]byte

// newSpace returns the space for a new folder. It follows from the name, so that an interrupted upload finds its chunks again, and so does a sweep.
// The number that puts a name on a shelf has no part in it, since an import may change that.
//
// Earlier releases derived it otherwise, and enrolled no copies. So a space that follows from a name is one whose users are all on record.
func newSpace(name string) Space {
	hash := sha256.Sum256([]byte("lanternpost/space\x00enrolled\x00" + shelf.Stem(name)))
	return Space(hash[:])
}

const chunkPrefix = record.ChunkPrefix

// A ChunkID names a chunk within a collection.
type ChunkID struct {
	Space Space
	Hash  proof.Hash // of its plain bytes
}

func (id ChunkID) String() string {
	if id.Space == (Space{}) {
		return id.Hash.String()
	}
	return hex.EncodeToString(id.Space[:]) + "/" + id.Hash.String()
}

// ParseChunkID is the inverse of [ChunkID.String].
func ParseChunkID(s string) (id ChunkID, err error) {
	if n, _ := hex.Decode(id.Hash[:], []byte(s[max(len(s)-2*len(id.Hash), 0):])); n == len(id.Hash) && id.String() != s {
		hex.Decode(id.Space[:], []byte(s[:2*len(id.Space)]))
	}
	if id.String() != s {
		return id, fmt.Errorf("%w: %.100q is not a chunk's id", client.ErrBadInput, s)
	}
	return id, nil
}

// Names returns the blocks that may hold the chunk, in the order in which to try them.
func (id ChunkID) Names() []string { return id.names() }

func (id ChunkID) names() []string {
	first := chunkPrefix + id.String()
	names := []string{first}
	for salt := 1; salt < salts && id.Space != (Space{}); salt++ {
		names = append(names, fmt.Sprint(first, "/", salt))
	}
	return names
}

// Each coder takes a few MiB, and four of them keep up with a line of several Gbit/s.
const coders = 4

var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(coders), zstd.WithWindowSize(proof.MaxBlockBytes), zstd.WithEncoderCRC(false))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(coders), zstd.WithDecoderMaxMemory(proof.MaxBlockBytes))
		return d
	})
)

// compress returns what to store for a chunk: its plain bytes, unless zstd saves a sixteenth of them.
func compress(plain []byte) []byte {
	if small := encoder().EncodeAll(plain, nil); len(small) < len(plain)-len(plain)/16 {
		return small
	}
	return plain
}

// expand returns the chunk that has a hash, if that is what a block with these bytes and content root holds.
func expand(stored []byte, root, hash proof.Hash) ([]byte, bool) {
	if root == hash {
		return stored, true
	}
	plain, err := decoder().DecodeAll(stored, nil)
	return plain, err == nil && proof.ContentRoot(plain) == hash
}

func contentOf(b *client.Block) proof.Hash { return b.Proof.Proposal.Content }

// Chunk returns the plain bytes of a chunk, which must not be changed, having checked them against its hash.
// It is for callers that follow a folder's index themselves. It returns one that an order hides too, since a manifest that is not hidden may name it.
func (a *Archive) Chunk(ctx context.Context, id ChunkID) ([]byte, error) {
	return a.namedChunk(ctx, id)
}

// namedChunk returns a chunk that a manifest names. Whoever may read the manifest may read that, whatever orders it has.
func (a *Archive) namedChunk(ctx context.Context, id ChunkID) ([]byte, error) {
	return a.chunk(ctx, id, func(int) {})
}

// A look seeks a chunk in one block.
type look func(ctx context.Context, name string, hash proof.Hash, progress func(int)) (*client.Block, []byte, error)

// search makes one attempt at a chunk, under all its names.
func (a *Archive) search(ctx context.Context, id ChunkID, progress func(bytes int)) ([]byte, error) {
	inAnyName := func(look look) ([]byte, error) {
		plain, _, err := hedge(ctx, &a.reads, id.names(), func(ctx context.Context, _ int, name string, alive func()) ([]byte, error) {
			_, plain, err := look(ctx, name, id.Hash, func(bytes int) { alive(); progress(bytes) })
			return plain, err
		})
		return plain, err
	}
	var covered atomic.Bool // some name has a revision that is not the chunk, and so a history worth reading
	plain, err := inAnyName(func(ctx context.Context, name string, hash proof.Hash, progress func(int)) (*client.Block, []byte, error) {
		b, plain, err := a.inNewest(ctx, name, hash, progress)
		covered.CompareAndSwap(false, errors.Is(err, errOtherRevision))
		return b, plain, err
	})
	if !errors.Is(err, client.ErrAbsent) && !(errors.Is(err, client.ErrRefused) && covered.Load()) {
		return plain, err
	}
	plain, older := inAnyName(a.inHistory)
	if errors.Is(older, client.ErrAbsent) && errors.Is(older, client.ErrGap) && !errors.Is(err, client.ErrGap) {
		return nil, fmt.Errorf("%w; %w", err, client.ErrGap)
	} else if errors.Is(older, client.ErrAbsent) {
		return nil, err // which says whether there is a gap
	}
	return plain, older
}

func (a *Archive) chunk(ctx context.Context, id ChunkID, progress func(bytes int)) (plain []byte, err error) {
	// Readers share an attempt, and each decides for itself whether to make another.
	err = a.persist(ctx, func() (err error) {
		plain, err = a.Cache.load(ctx, cacheKey{a.chunks.Collection(), id}, func() ([]byte, error) { return a.search(ctx, id, progress) })
		return err
	})
	// Not ErrAbsent: the folder is there, and a part of it cannot be had.
	switch {
	case !errors.Is(err, client.ErrAbsent):
		return plain, err
	case errors.Is(err, client.ErrGap):
		return nil, fmt.Errorf("%w: chunk %v is missing; %w", client.ErrRefused, id, client.ErrGap)
	}
	return nil, fmt.Errorf("%w: chunk %v %w", client.ErrRefused, id, ErrChunkGone)
}

// ErrChunkGone reports that the cohorts of all a chunk's names confirm that they lack it. It comes with [client.ErrRefused].
var ErrChunkGone = errors.New("is missing")

var errOtherRevision = fmt.Errorf("%w: that revision is not the chunk", client.ErrAbsent)

// inNewest returns a block's newest revision and the chunk with a hash, if that is what it holds, or else client.ErrAbsent.
func (a *Archive) inNewest(ctx context.Context, name string, hash proof.Hash, progress func(bytes int)) (*client.Block, []byte, error) {
	return a.inRevision(ctx, name, hash, client.GetOptions{AnyHolder: rand.N(sampleEvery) != 0, Progress: progress})
}

func (a *Archive) inRevision(ctx context.Context, name string, hash proof.Hash, o client.GetOptions) (*client.Block, []byte, error) {
	b, err := a.get(ctx, a.chunks, name, o)
	if errors.Is(err, client.ErrDeleted) { // confirmed or not, it is only one more revision that is not the chunk
		return nil, nil, errOtherRevision
	} else if err != nil {
		return nil, nil, err
	}
	if plain, ok := expand(b.Data, contentOf(b), hash); ok {
		return b, plain, nil
	}
	return nil, nil, errOtherRevision
}

// inHistory is inNewest for any revision, hidden or not. A writer can put something else under
// a chunk's name, but that only adds a revision: the chunk is still there.
func (a *Archive) inHistory(ctx context.Context, name string, hash proof.Hash, progress func(bytes int)) (*client.Block, []byte, error) {
	history, err := a.wholeLog(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	return a.among(ctx, name, history, hash, progress)
}

func (a *Archive) among(ctx context.Context, name string, history []*client.Block, hash proof.Hash, progress func(bytes int)) (*client.Block, []byte, error) {
	failure := client.ErrAbsent
	if len(history) > 0 && history[0].ListGap {
		failure = fmt.Errorf("%w; %w", failure, client.ErrGap)
	}
	for _, old := range slices.Backward(history) {
		b, plain, err := a.inRevision(ctx, name, hash, client.GetOptions{Revision: old.Revision, Hidden: true, Progress: progress})
		switch {
		case errors.Is(err, client.ErrAbsent):
		case errors.Is(err, client.ErrRefused) && ctx.Err() == nil:
			failure = err // a later revision may be the same chunk, sent again
		default:
			return b, plain, err
		}
	}
	return nil, nil, failure
}

// kept returns the proof of a block's newest revision, if enough members say that they hold it.
// Any trouble counts as no, since writing the content again is always safe.
func (a *Archive) kept(ctx context.Context, in collection, name string) *client.Block {
	if block := a.newestProof(ctx, in, name); block != nil && block.Kept {
		return block
	}
	return nil
}

// newestProof returns a block's newest revision without its bytes, or nil if there is any trouble.
func (a *Archive) newestProof(ctx context.Context, in collection, name string) *client.Block {
	block, err := a.get(ctx, in, name, client.GetOptions{NoBytes: true})
	if err == nil && !block.Fresh && !(block.Kept && block.Settled) {
		// Too few may have been heard, and waiting for them is cheaper than uploading.
		if strict, err := a.get(ctx, in, name, client.GetOptions{NoBytes: true, Strict: true}); err == nil {
			return strict
		}
	}
	if err != nil {
		return nil
	}
	return block
}

// has reports whether b, which is the newest revision under a name or nil, keeps a chunk. Stored is what we would put there, if we have read it.
func (a *Archive) has(ctx context.Context, name string, b *client.Block, hash proof.Hash, stored []byte) bool {
	if b == nil || !b.Kept || !confirmed(b) { // a newer revision may be the order to erase it
		return false
	} else if contentOf(b) == hash || stored != nil && contentOf(b) == proof.ContentRoot(stored) {
		return true
	}
	if stored == nil && a.caller != nil && b.Proof.Proposal.Writer() == a.caller.Key() && a.isOnlyRevision(ctx, name, b.Revision) {
		return true
	}
	// Another version of the compressor may have written it.
	_, _, err := a.inRevision(ctx, name, hash, client.GetOptions{Revision: b.Revision})
	return err == nil
}

// hasAnywhere reports whether a chunk is kept under any of its names.
func (a *Archive) hasAnywhere(ctx context.Context, id ChunkID, stored []byte) bool {
	found, _, _ := hedge(ctx, &a.reads, id.names(), func(ctx context.Context, _ int, name string, _ func()) (bool, error) {
		if a.has(ctx, name, a.newestProof(ctx, a.chunks, name), id.Hash, stored) {
			return true, nil
		}
		return false, client.ErrRefused // it is not known to be absent
	})
	return found
}

// isOnlyRevision reports whether a chunk's name has never had another revision. If it is the first name,
// whoever added a folder with that chunk has then written or read this one, unless its cohort was stalled at the time.
func (a *Archive) isOnlyRevision(ctx context.Context, name string, r proof.Revision) bool {
	history, err := a.log(ctx, a.chunks, name)
	return err == nil && len(history) == 1 && history[0].Fresh && history[0].Revision == r && !history[0].Proof.Proposal.IsOrder()
}
