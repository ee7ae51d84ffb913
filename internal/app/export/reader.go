package export

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/proof"
)

// A Reader reads a collection's blocks from its export, with no network. It goes by the proofs alone, and checks each when it is needed.
// A folder cannot show that it is up to date, so every answer is unconfirmed.
type Reader struct {
	export   *Export
	verifier *proof.Verifier
	stems    map[proof.BlockID][]string
}

// NewReader returns a reader of what the folder has now. It trusts only the genesis.
func NewReader(dir string, genesis *proof.Genesis, collection proof.Key) (*Reader, error) {
	r := &Reader{&Export{Dir: dir, Collection: collection}, proof.NewVerifier(genesis, verifierMemory), make(map[proof.BlockID][]string)}
	files, err := os.ReadDir(dir)
	for _, file := range files {
		stem, isProof := strings.CutSuffix(file.Name(), ".proof")
		if block, _, ok := parseStem(stem); ok && isProof {
			r.stems[block] = append(r.stems[block], stem)
		}
	}
	return r, err
}

// Collection returns its id.
func (r *Reader) Collection() proof.Key { return r.export.Collection }

// history returns a block's revisions that are not erased, newest first. A damaged proof might be the newest, or an order, so it is an error.
func (r *Reader) history(name string) (history []proof.Verified, _ error) {
	s := new(client.Salvage)
	var found []*client.Remnant
	for _, stem := range r.stems[proof.NewBlockID(r.Collection(), name)] {
		revision, err := r.export.load(r.verifier, entry{File: stem})
		if errors.Is(err, os.ErrNotExist) { // a keeper has just erased it
			continue
		} else if err != nil {
			return nil, fmt.Errorf("%w: %s.proof in %s: %v", proof.ErrInvalid, stem, r.export.Dir, err)
		}
		found = append(found, revision)
	}
	s.Add(found)
	for _, revision := range slices.Backward(slices.Concat(s.Blocks...)) {
		history = append(history, revision.Verified)
	}
	if len(history) == 0 {
		return nil, r.lacks(name, "it")
	}
	return history, nil
}

// lacks returns the error for what the folder does not have. A chunk has several names, most of which are never used.
func (r *Reader) lacks(name, what string) error {
	class := client.ErrRefused
	if archive.IsReserved(name) {
		class = client.ErrAbsent
	}
	return fmt.Errorf("%w: %.80q: %s does not have %s, though the network may", class, name, r.export.Dir, what)
}

// LogWith is [client.Client.LogWith].
func (r *Reader) LogWith(_ context.Context, name string, o client.LogOptions) (log []*client.Block, _ error) {
	history, err := r.history(name)
	hidden := retention.HiddenBelow(retention.Standing(history))
	for _, v := range history {
		if p := &v.Proof().Proposal; o.Hidden || !hidden.After(p.Revision) {
			log = append(log, &client.Block{
				Revision: p.Revision, Size: int(p.Size), Proof: v.Proof(), Deleted: p.Deleted, Unsure: true,
				Anchored: v.Verdict() == proof.Anchored, Undated: v.Verdict() == proof.Undated,
				Forked: slices.ContainsFunc(history, func(other proof.Verified) bool { return other.Revision() == p.Revision && other.Ref() != v.Ref() }),
			})
		}
	}
	return log, err
}

// Get is [client.Client.Get].
func (r *Reader) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	log, err := r.LogWith(ctx, name, client.LogOptions{Hidden: o.Hidden})
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(log, func(b *client.Block) bool { return o.Revision.IsZero() || b.Revision == o.Revision })
	if i < 0 {
		return nil, r.lacks(name, "that revision")
	}
	b := log[i]
	if b.Deleted && !o.WithDeleted {
		return nil, fmt.Errorf("%w: %w", r.lacks(name, "anything newer"), client.Tombstone{Revision: b.Revision})
	} else if !o.NoBytes {
		if b.Data, err = r.export.content(&b.Proof.Proposal); err != nil {
			return nil, fmt.Errorf("%w: %.80q: %v", client.ErrRefused, name, err)
		}
	}
	return b, nil
}
