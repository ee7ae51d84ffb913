package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"lanternpost.org/lanternpost/client"
)

// A Stock is what was found of a collection, in another network or in an export, sorted into chunks and the blocks that may name them.
type Stock struct {
	// Blocks has the histories that are to be imported. It leaves out chunks, which come along with what names them, and rosters, which are written anew.
	Blocks [][]*client.Remnant
	// Progress, if it is set before the first use, is told of the bytes of each chunk that is taken.
	Progress *Progress

	chunks map[ChunkID][]*client.Remnant // under any name, hidden or not
	bytes  func(context.Context, *client.Remnant) ([]byte, error)
	had    sync.Map // has each ChunkID that has been found
}

// NewStock sorts the Blocks of a [client.Salvage]. The function fetches a revision's content, as [client.Network.Content] does.
func NewStock(blocks [][]*client.Remnant, bytes func(context.Context, *client.Remnant) ([]byte, error)) *Stock {
	s := &Stock{chunks: make(map[ChunkID][]*client.Remnant), bytes: bytes}
	for _, history := range blocks {
		name := history[0].Proof().Proposal.Name
		if id, isChunk := ChunkOf(name); isChunk {
			s.chunks[id] = append(s.chunks[id], history...)
		} else if !IsRoster(name) {
			s.Blocks = append(s.Blocks, history)
		}
	}
	return s
}

// chunk returns a chunk's plain bytes. Its hash shows them to be right, so no doubt about its revisions or their cohort matters.
func (s *Stock) chunk(ctx context.Context, id ChunkID) ([]byte, error) {
	why := errors.New("no revision of it was found")
	for _, r := range slices.Backward(s.chunks[id]) {
		if r.Proof().Proposal.Size == 0 {
			continue
		}
		stored, err := s.bytes(ctx, r)
		plain, err := id.plain(stored, err)
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		} else if err != nil {
			why = err
			continue
		}
		if _, before := s.had.LoadOrStore(id, nil); !before && s.Progress != nil {
			s.Progress.Done.Add(int64(len(stored)))
		}
		return plain, nil
	}
	return nil, fmt.Errorf("%w: chunk %v: %v", client.ErrIncomplete, id, why)
}

// Check gives [client.ErrIncomplete] unless the stock has the bytes of every chunk that a revision's content names.
func (s *Stock) Check(ctx context.Context, content []byte) error {
	if err := checkKnown(content); err != nil {
		return err
	}
	fetch := func(id ChunkID) ([]byte, error) { return s.chunk(ctx, id) }
	return asIncomplete(WalkChunks(ctx, content, fetch, func(id ChunkID) (err error) {
		if _, had := s.had.Load(id); !had {
			_, err = fetch(id)
		}
		return err
	}))
}

// checkKnown refuses a manifest or an object of a later release, since nothing here can tell which chunks it names.
func checkKnown(content []byte) error {
	if _, err := parseRoot(content); errors.Is(err, ErrNewerFormat) {
		return asIncomplete(err)
	}
	return nil
}

func isIncomplete(err error) bool {
	return errors.Is(err, client.ErrIncomplete) || errors.Is(err, ErrFormat)
}

// asIncomplete counts an index that cannot be followed as one that lacks a part.
func asIncomplete(err error) error {
	if errors.Is(err, ErrFormat) {
		return fmt.Errorf("%w: %v", client.ErrIncomplete, err)
	}
	return err
}
