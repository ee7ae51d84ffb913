package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// A Locator says who holds blocks. A [*client.Locator] is one.
type Locator interface {
	Where(ctx context.Context, name string, o client.WhereOptions) (*client.Whereabouts, error)
}

// Holdings says how well all the blocks of a folder are held. It names a file as
// FOLDER/PATH. A name that ends in a slash stands for a part of the index that begins in that folder.
// If such a part is lost, so is each further folder that may have entries in it.
type Holdings struct {
	Checked int      `json:"checked"` // distinct blocks, the manifest included
	Lost    []string `json:"lost"`    // with a block that every member has shown that it lacks
	AtRisk  []string `json:"at_risk"` // with a block that only some members show
	// Unknown has those with a block that was not found, although that proves no loss. No name is in more than one list.
	Unknown []string `json:"unknown"`
	// Unheard has the members, present or former, that may hold those blocks. They did not answer, vouch for nothing, or are still fetching.
	Unheard []proof.Key `json:"unheard"`

	Weakest     *client.Whereabouts `json:"-"`       // the block with the fewest holders
	WeakestName string              `json:"weakest"` // what it is part of
}

// Where finds the holders of every block of the folder whose manifest has the given whereabouts.
// It returns nil if that block is no manifest, or has no holder, and ErrNewerFormat if it is one that cannot be read.
//
// Members show the proof of each chunk, hash their copy, and send a sample of it. Only if
// all that do so could be lying are they asked to send it whole. A compressed chunk is also read once,
// since its proof does not show that it is the chunk.
//
// If a chunk is not found, the members that were not heard get one last question at the end. If any is back, the folder is searched once more.
func (a *Archive) Where(ctx context.Context, l Locator, name string, manifest *client.Whereabouts) (*Holdings, error) {
	parsed, err := parseRoot(manifest.Data)
	if errors.Is(err, ErrNewerFormat) {
		return nil, fmt.Errorf("where %q: %w", name, err)
	} else if err != nil {
		return nil, nil
	}
	var s *search
	run := func() error {
		s = a.newSearch(ctx, l)
		s.weakest, s.weakestName = manifest, name
		s.note(name, judge(name, manifest))
		return s.finish(s.folder(name, &parsed, nil))
	}
	if err = run(); err == nil && a.isAnyBack(ctx, l, s.unheard) {
		err = run()
	}
	if err != nil {
		return nil, fmt.Errorf("where %q: %w", name, err)
	}
	h := &Holdings{Checked: s.chunks + 1, Weakest: s.weakest, WeakestName: s.weakestName}
	h.Lost, h.Unknown, h.AtRisk, h.Unheard = s.named(lost), s.named(unknown), s.named(atRisk), s.whoIsUnheard()
	return h, nil
}

// isAnyBack reports whether some member now answers for the block for which it was not heard. A question that fails leaves it unheard.
func (a *Archive) isAnyBack(ctx context.Context, l Locator, unheard map[proof.Key]string) bool {
	var back atomic.Bool
	checks := newTransfers(ctx)
	for _, name := range slices.Compact(slices.Sorted(maps.Values(unheard))) {
		_ = checks.start(0, func(ctx context.Context) error {
			ctx, cancel := client.WithTimeout(ctx, a.timeout)
			defer cancel()
			w, err := l.Where(ctx, name, client.WhereOptions{Expected: true, NoBytes: true, LeaveDoubt: true, AskSilent: true})
			for peer, asked := range unheard {
				if err == nil && asked == name && !slices.Contains(w.Unheard(), peer) {
					back.Store(true)
				}
			}
			return nil
		})
	}
	return checks.finish(nil) == nil && back.Load()
}
