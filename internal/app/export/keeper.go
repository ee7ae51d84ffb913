package export

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/proof"
)

const (
	// scrubbed is how many revisions a round reads from its own disk, and asks their cohorts about.
	scrubbed = 256
	// givingAtOnce is few, since each goes to every member over the keeper's own line.
	givingAtOnce = 4
	// maxRefusals in a row end a round's giving, since each may have taken a whole timeout.
	maxRefusals = 16
)

// A Network is what a keeper follows.
type Network interface {
	Genesis() *proof.Genesis
	Salvage(ctx context.Context, collection proof.Key) (*client.Salvage, error)
	Content(context.Context, *client.Remnant) ([]byte, error)
	GiveBack(ctx context.Context, p *proof.Proof, content []byte) error
	// IsKept reports whether more members than can be lying say that they have a revision's bytes.
	IsKept(context.Context, *proof.Proof) bool
	// Missed returns the blocks for which members report that something is wrong.
	Missed(context.Context) map[proof.BlockID]bool
}

// A Keeper keeps an export up to date, and gives the network back what that has lost. See journal/keepers.md.
type Keeper struct {
	Network    Network
	Collection proof.Key
	Dir        string
	Signer     proof.Secret
}

// Kept is what one round has done, and left.
type Kept struct {
	Collection proof.Key `json:"collection"`
	Revisions  int       `json:"revisions"`
	Fetched    int64     `json:"fetched"`
	GivenBack  int64     `json:"given_back"`
	Erased     int       `json:"erased"`
	Lacking    int64     `json:"lacking"` // revisions whose bytes or proofs the keeper does not have
	Untaken    int64     `json:"untaken"` // those that the network lacks, and has yet to take
	Unsure     bool      `json:"unconfirmed"`
	Gap        bool      `json:"gap"`

	Listing time.Duration `json:"-"` // what even a round with nothing to do takes
	Why     error         `json:"-"` // of one that is lacking or untaken
}

// Round does all that is to be done now. It can be cut short anywhere.
func (k *Keeper) Round(ctx context.Context) (*Kept, error) {
	began := time.Now()
	s, err := k.Network.Salvage(ctx, k.Collection)
	if err != nil {
		return nil, err
	}
	// A write that was cut short is not taken, so whatever the folder has is worth giving back, however many members deny it.
	saved := slices.DeleteFunc(slices.Concat(s.Blocks...), func(r *client.Remnant) bool { return r.Unsaved })
	listed := make(map[proof.Ref]bool)
	for _, r := range saved {
		listed[r.Ref()] = true
	}
	s.Blocks = nil
	s.Add(saved)
	e, err := Write(ctx, k.Dir, k.Signer, k.Network.Genesis(), k.Collection, s)
	if err != nil {
		return nil, err
	}
	all := slices.Concat(e.Blocks...)
	kept := &Kept{Collection: k.Collection, Revisions: len(all), Lacking: int64(len(e.Lost)), Unsure: len(s.Unsure) > 0, Gap: len(s.Gaps) > 0}
	if kept.Erased, err = e.obeyErasures(); err != nil {
		return nil, err
	}
	kept.Listing = time.Since(began)

	r := &round{Keeper: k, export: e, kept: kept, listed: listed, missed: k.Network.Missed(ctx)}
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] }) // so that each gets its turn
	r.sample = make(map[proof.Ref]bool)
	for i, revision := range all {
		revision.Unsaved, r.sample[revision.Ref()] = false, i < scrubbed
	}
	// Chunks go first both ways, so that a folder is whole once it shows.
	chunks, others := slices.DeleteFunc(slices.Clone(all), func(r *client.Remnant) bool { return !isChunk(r) }), slices.DeleteFunc(all, isChunk)
	err = errors.Join(Each(ctx, chunks, r.fetch), Each(ctx, others, r.fetch), e.Seal())
	r.giveBack(ctx) // even if the keeper's own disk is full
	return kept, errors.Join(err, ctx.Err())
}

func isChunk(r *client.Remnant) bool {
	_, is := archive.ChunkOf(r.Proof().Proposal.Name)
	return is
}

type round struct {
	*Keeper
	export         *Export
	listed, sample map[proof.Ref]bool
	missed         map[proof.BlockID]bool

	mu     sync.Mutex
	kept   *Kept
	wanted []*client.Remnant // by the network
}

func (r *round) count(n *int64, why error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if *n++; why != nil {
		r.kept.Why = why
	}
}

// fetch sees to it that the folder has a revision's bytes, and notes whether the network wants them.
func (r *round) fetch(ctx context.Context, revision *client.Remnant) error {
	ref, size := revision.Ref(), int64(revision.Proof().Proposal.Size)
	info, absent := os.Stat(r.export.path(revision, ".bytes"))
	suspect := !r.listed[ref] || r.sample[ref] || r.missed[ref.Block]
	if !suspect && (size == 0 || absent == nil && info.Size() == size) {
		return nil
	}
	fetched := false
	err := r.export.Keep(ctx, revision, func(ctx context.Context, revision *client.Remnant) ([]byte, error) {
		fetched = true
		return r.Network.Content(ctx, revision)
	})
	switch {
	case errors.Is(err, client.ErrRefused):
		r.count(&r.kept.Lacking, err)
	case err != nil:
		return err
	case fetched:
		r.count(&r.kept.Fetched, nil)
	case !r.listed[ref] || size > 0 && !r.Network.IsKept(ctx, revision.Proof()):
		r.mu.Lock()
		defer r.mu.Unlock()
		r.wanted = append(r.wanted, revision)
	}
	return nil
}

func (r *round) giveBack(ctx context.Context) {
	var refusals, next atomic.Int64
	var giving sync.WaitGroup
	for range givingAtOnce {
		giving.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(r.wanted)) && refusals.Load() < maxRefusals && ctx.Err() == nil; i = next.Add(1) - 1 {
				content, err := r.export.Bytes(ctx, r.wanted[i])
				if err == nil {
					err = r.Network.GiveBack(ctx, r.wanted[i].Proof(), content)
				}
				if err != nil {
					r.count(new(int64), fmt.Errorf("give back %.80q: %w", r.wanted[i].Proof().Proposal.Name, err))
					refusals.Add(1)
					continue
				}
				r.count(&r.kept.GivenBack, nil)
				refusals.Store(0)
			}
		})
	}
	giving.Wait()
	r.kept.Untaken = int64(len(r.wanted)) - r.kept.GivenBack
}

// obeyErasures removes the files of the revisions that have been erased, and counts those. An order that may have been forged removes none.
func (e *Export) obeyErasures() (erased int, _ error) {
	keptFrom, left := make(map[proof.BlockID]proof.Revision), make(map[proof.BlockID][]*client.Remnant)
	for _, r := range slices.Concat(e.Blocks...) {
		left[r.Ref().Block] = append(left[r.Ref().Block], r)
		if from := r.Proof().Proposal.KeepFrom; r.Verdict() == proof.Anchored && from.After(keptFrom[r.Ref().Block]) {
			keptFrom[r.Ref().Block] = from
		}
	}
	files, err := os.ReadDir(e.Dir)
	for _, file := range files {
		path, extension := filepath.Join(e.Dir, file.Name()), filepath.Ext(file.Name())
		block, revision, ok := parseStem(strings.TrimSuffix(file.Name(), extension))
		if !ok || !keptFrom[block].After(revision) {
			continue
		}
		var failure error
		if extension == ".bytes" {
			failure = e.handDown(path, left[block])
		}
		if failure == nil {
			failure = os.Remove(path)
		}
		if err = errors.Join(err, failure); extension == ".proof" {
			erased++
		}
	}
	return erased, err
}

// handDown gives an erased revision's bytes to the later ones that repeat them and lack them. The order of a prune is such a one, and these may be the last copy.
func (e *Export) handDown(path string, later []*client.Remnant) error {
	data, _ := readAtMost(path, proof.MaxBlockBytes) // what cannot be read is no copy
	for _, r := range later {
		p := &r.Proof().Proposal
		if int(p.Size) != len(data) || p.CheckContent(data) != nil {
			continue
		} else if _, lacking := e.content(p); lacking == nil {
			continue
		} else if err := durable.WriteFile(e.path(r, ".bytes"), data, 0o600); err != nil {
			return err
		}
	}
	return nil
}
