package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// A Locator says who holds blocks. A [*client.Locator] is one.
type Locator interface {
	Where(ctx context.Context, name string, o client.WhereOptions) (*client.Whereabouts, error)
}

// Holdings says how well all the blocks of a folder are held. It names a file as
// FOLDER/PATH. A name that ends in a slash is a listing, on which all below it depend.
type Holdings struct {
	Checked int      `json:"checked"` // distinct blocks, the manifest included
	Lost    []string `json:"lost"`    // with a block that no member shows
	AtRisk  []string `json:"at_risk"` // with a block that only some members show

	Weakest     *client.Whereabouts `json:"-"`       // the block with the fewest holders
	WeakestName string              `json:"weakest"` // what it is part of
}

// Where finds the holders of every block of the folder whose manifest has the given whereabouts.
// It returns nil if that block is no manifest, or has no holder.
//
// Members show the proof of each chunk, and say whether they have its bytes. Only if
// all that say so could be lying are they asked to send them.
func (a *Archive) Where(ctx context.Context, l Locator, name string, manifest *client.Whereabouts) (*Holdings, error) {
	m, err := parseManifest(manifest.Data)
	if err != nil {
		return nil, nil
	}
	s := &search{
		archive: a, locator: l, checks: newTransfers(ctx, newWindow()),
		users: make(map[proof.Hash][]string), short: make(map[proof.Hash]int),
		weakest: manifest,
	}
	unreadable := make(map[string]bool)
	unlisted := func(at string, err error) error {
		if errors.Is(err, errUnheld) {
			unreadable[path.Join(name, at)+"/"], err = true, nil
		}
		return err
	}
	visit := func(at string, e Entry) error {
		if at = path.Join(name, at); e.Kind == Dir {
			at += "/"
		}
		return s.cover(e.content, at, make(map[blob]bool))
	}
	if m, err = m.bounded(s.read); err == nil {
		err = visit(".", m.Top())
	}
	if err == nil {
		err = walk{s.read, visit, unlisted}.run(m)
	}
	if err := errors.Join(s.checks.finish(err), ctx.Err()); err != nil {
		return nil, fmt.Errorf("where %q: %w", name, err)
	}

	h := &Holdings{Checked: len(s.users) + 1, Lost: []string{}, AtRisk: []string{}, Weakest: s.weakest, WeakestName: name}
	if s.weakest != manifest {
		h.WeakestName = s.users[s.weakestHash][0]
	}
	lost := unreadable // by name; false for one that is only short of copies
	if len(manifest.Missing) > 0 {
		lost[name] = false
	}
	for hash, holders := range s.short {
		for _, user := range s.users[hash] {
			lost[user] = lost[user] || holders == 0
		}
	}
	for _, user := range slices.Sorted(maps.Keys(lost)) {
		if lost[user] {
			h.Lost = append(h.Lost, user)
		} else {
			h.AtRisk = append(h.AtRisk, user)
		}
	}
	return h, nil
}

var errUnheld = errors.New("no member shows the chunk")

// A search checks each distinct chunk of a folder once, many at a time.
type search struct {
	archive *Archive
	locator Locator
	checks  transfers
	users   map[proof.Hash][]string // the files and listings that need each chunk

	mu          sync.Mutex
	short       map[proof.Hash]int // the holders of each chunk that some member lacks
	weakest     *client.Whereabouts
	weakestHash proof.Hash
}

// cover starts a check of every chunk of b, which is part of user. It passes
// over the parts that it has seen, since a few lists can name each other without end.
func (s *search) cover(b blob, user string, seen map[blob]bool) error {
	if b.size == 0 || seen[b] {
		return nil
	}
	seen[b], s.users[b.hash] = true, append(s.users[b.hash], user)
	if b.depth == 0 {
		if len(s.users[b.hash]) > 1 {
			return nil
		}
		return s.checks.start(0, func(context.Context) error {
			_, err := s.locate(b.hash, true)
			return err
		})
	}
	data, err := s.read(b.hash)
	if errors.Is(err, errUnheld) {
		return nil // it is noted as having no holder
	} else if err != nil {
		return err
	}
	list, err := parseParts(data, b)
	for i := 0; i < len(list) && err == nil; i++ {
		err = s.cover(list[i], user, seen)
	}
	return err
}

// read is a source that does not wait for a chunk which nobody shows.
func (s *search) read(hash proof.Hash) ([]byte, error) {
	w, err := s.locate(hash, false)
	if err != nil {
		return nil, err
	} else if len(w.Holders) == 0 {
		return nil, errUnheld
	}
	return w.Data, nil
}

// locate finds the holders of a chunk, and notes it if they are too few.
func (s *search) locate(hash proof.Hash, noBytes bool) (*client.Whereabouts, error) {
	ctx, cancel := client.WithTimeout(s.checks.ctx, s.archive.timeout)
	defer cancel()
	name, o := chunkName(hash), client.WhereOptions{Expected: true, NoBytes: noBytes}
	w, err := s.locator.Where(ctx, name, o)
	if err == nil && w.Content != hash && w.Content != (proof.Hash{}) {
		// A writer has put something else under its name, but an older revision may still have it.
		history, _ := s.archive.blocks.Log(ctx, name)
		if i := slices.IndexFunc(history, func(b *client.Block) bool { return holds(b, hash) }); i >= 0 {
			o.Revision = history[i].Revision
			w, err = s.locator.Where(ctx, name, o)
		}
	}
	if err != nil {
		return nil, err
	}
	if w.Content != hash {
		for _, id := range w.Holders {
			w.Missing = append(w.Missing, client.Missing{Peer: id, Reason: "has other bytes under the chunk's name"})
		}
		w.Holders = []proof.Key{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if known, ok := s.short[hash]; len(w.Missing) > 0 && (!ok || len(w.Holders) < known) {
		s.short[hash] = len(w.Holders)
	}
	if len(w.Holders) < len(s.weakest.Holders) {
		s.weakest, s.weakestHash = w, hash
	}
	return w, nil
}
