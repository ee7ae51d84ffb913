// Package export keeps a collection in a local folder, with every revision's proof.
//
//	genesis.json                  the network that it came from
//	genesis-N.json                the same, as it was after N changes of stewards
//	BLOCK-REVISION-HASH.proof     a proof, as "lanternpost verify" reads it
//	BLOCK-REVISION-HASH.bytes     its content, unless that is empty or could not be had
//	export.json                   the index: which revisions belong to the export, and what is in doubt
//	import-*.journal              what has been imported into one collection of one network
//
// No file is ever deleted, since it may be the last copy. A revision that has been pruned only leaves the index.
package export

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/proof"
)

const (
	// atOnce is more blocks than a client's own limit will let run, so that it is that limit which decides.
	atOnce = 64
	// verifierMemory is for charters and epochs, which many proofs share.
	verifierMemory = 1 << 14
)

var errForeign = errors.New("it is the proof of something else")

// A Fetch returns the content of a revision, checked against its proof.
type Fetch func(context.Context, *client.Remnant) ([]byte, error)

// An Export is a collection in a folder.
type Export struct {
	*client.Salvage
	Dir        string
	Collection proof.Key
	Lost       []Loss    // in the order of their files
	Maker      proof.Key // who signs the index; zero if nobody does
	Vouched    bool      // after Open, whether that is somebody whose word is taken

	signer   proof.Secret
	unlisted []*client.Remnant // after Write, those that only the folder has, even if they have been erased and are not in the index
}

// Write puts the proofs of a salvage in dir. Those that are there already stay a part of the export, unless they have been pruned since.
// The export is whole once [Export.Keep] has been given the bytes, and [Export.Seal] has written the index. The signer of that may be zero.
func Write(ctx context.Context, dir string, signer proof.Secret, genesis *proof.Genesis, collection proof.Key, s *client.Salvage, lost ...Loss) (*Export, error) {
	earlier, err := readIndex(dir)
	if errors.Is(err, errNewer) {
		return nil, err
	} else if err == nil && earlier.Collection != collection && len(earlier.Blocks) > 0 {
		return nil, fmt.Errorf("%w: %s has an export of the collection %v; use another folder", client.ErrBadInput, dir, earlier.Collection)
	}
	e := &Export{Salvage: s, Dir: dir, Collection: collection, Lost: lost, signer: signer}
	if err := e.setGenesis(genesis); err != nil {
		return nil, err
	} else if !signer.IsZero() {
		e.Maker = signer.Key()
	}
	earlier.vouch(e.Maker) // or the new signature would cover a stranger's word
	if err := e.addEarlier(earlier); err != nil {
		return nil, err
	}
	return e, e.writeProofs(ctx, slices.Concat(e.Blocks...))
}

func (e *Export) writeProofs(ctx context.Context, revisions []*client.Remnant) error {
	return Each(ctx, revisions, func(_ context.Context, r *client.Remnant) error {
		file, err := r.Proof().MarshalBinary()
		if kept, _ := os.ReadFile(e.path(r, ".proof")); err != nil || bytes.Equal(kept, file) {
			return err
		}
		return durable.WriteFile(e.path(r, ".proof"), file, 0o644)
	})
}

// load reads and verifies one proof.
func (e *Export) load(verifier *proof.Verifier, en entry) (*client.Remnant, error) {
	p, err := e.readProof(en.File)
	if err != nil {
		return nil, err
	}
	v, err := verifier.Verify(p, proof.At(time.Now()))
	if err != nil {
		return nil, err
	} else if stemOf(v.Ref()) != en.File || p.Proposal.Collection != e.Collection {
		return nil, errForeign
	}
	if en.Anchored { // its term was open when it was exported
		v = v.Under(v.Revision().Term)
	}
	return &client.Remnant{Verified: v, Unsaved: en.Unsaved}, nil
}

func (e *Export) readProof(stem string) (*proof.Proof, error) {
	file, err := readAtMost(filepath.Join(e.Dir, filepath.Base(stem)+".proof"), proof.MaxProofBytes)
	if err != nil {
		return nil, err
	}
	p := new(proof.Proof)
	return p, p.UnmarshalBinary(file)
}

func (e *Export) has(file string) bool {
	_, err := os.Stat(filepath.Join(e.Dir, file))
	return err == nil
}

// stemOf names the files of a revision. The hash tells the two sides of a fork apart.
func stemOf(ref proof.Ref) string {
	return fmt.Sprintf("%v-%v-%.8s", ref.Block, ref.Revision, ref.Hash)
}

func (e *Export) path(r *client.Remnant, extension string) string {
	return filepath.Join(e.Dir, stemOf(r.Ref())+extension)
}

// readAtMost reads a plain file, unless it is longer than limit.
func readAtMost(path string, limit int64) ([]byte, error) {
	if info, err := os.Stat(path); err == nil && (info.Size() > limit || !info.Mode().IsRegular()) {
		return nil, fmt.Errorf("%s is not a file of at most %d bytes", path, limit)
	}
	return os.ReadFile(path)
}

// Bytes is a Fetch from the folder.
func (e *Export) Bytes(_ context.Context, r *client.Remnant) ([]byte, error) {
	if r.Proof().Proposal.Size == 0 {
		return nil, nil
	}
	data, err := readAtMost(e.path(r, ".bytes"), proof.MaxBlockBytes)
	if err != nil {
		return nil, fmt.Errorf("%w: the export lacks the bytes of revision %v: %v", client.ErrRefused, r.Revision(), err)
	}
	return data, r.Proof().Proposal.CheckContent(data)
}

// Keep saves the bytes of a revision, unless the folder has them. Only its owner may read them, since they may have been pruned.
// If they cannot be had, it gives [client.ErrRefused].
func (e *Export) Keep(ctx context.Context, r *client.Remnant, fetch Fetch) error {
	if _, err := e.Bytes(ctx, r); err == nil {
		return nil
	}
	data, err := fetch(ctx, r)
	if err != nil {
		_ = os.Rename(e.path(r, ".bytes"), e.path(r, ".damaged")) // if there is one, the index must not count on it
		return fmt.Errorf("%w: the bytes of %.80q are not saved: %v", client.ErrRefused, r.Proof().Proposal.Name, err)
	}
	return durable.WriteFile(e.path(r, ".bytes"), data, 0o600)
}

// Each calls f for several items at once, until one call fails.
func Each[T any](ctx context.Context, items []T, f func(context.Context, T) error) error {
	calls, running := errgroup.WithContext(ctx)
	calls.SetLimit(atOnce)
	for i := 0; i < len(items) && running.Err() == nil; i++ {
		calls.Go(func() error { return f(running, items[i]) })
	}
	return cmp.Or(calls.Wait(), ctx.Err())
}
