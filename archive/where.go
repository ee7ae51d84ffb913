package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"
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
// FOLDER/PATH. A name that ends in a slash stands for a part of the index that begins in that folder.
// If such a part is lost, so is each further folder that may have entries in it.
type Holdings struct {
	Checked int      `json:"checked"` // distinct blocks, the manifest included
	Lost    []string `json:"lost"`    // with a block that no member shows
	AtRisk  []string `json:"at_risk"` // with a block that only some members show
	// Unknown has those of Lost that may only be out of reach, since a member was too busy or too slow to show what it has, or more than f were not heard or are still fetching it.
	// They stay in Lost, or one liar could empty that.
	Unknown []string `json:"unknown,omitempty"`

	Weakest     *client.Whereabouts `json:"-"`       // the block with the fewest holders
	WeakestName string              `json:"weakest"` // what it is part of
}

// Where finds the holders of every block of the folder whose manifest has the given whereabouts.
// It returns nil if that block is no manifest, or has no holder, and ErrNewerFormat if it is one that cannot be read.
//
// Members show the proof of each chunk, and say whether they have its bytes. Only if
// all that say so could be lying are they asked to send them. A compressed chunk is also read once,
// since its proof does not show that it is the chunk.
func (a *Archive) Where(ctx context.Context, l Locator, name string, manifest *client.Whereabouts) (*Holdings, error) {
	parsed, err := ParseManifest(manifest.Data)
	if errors.Is(err, ErrNewerFormat) {
		return nil, fmt.Errorf("where %q: %w", name, err)
	} else if err != nil {
		return nil, nil
	}
	s := &search{
		archive: a, locator: l, checks: newTransfers(ctx),
		users: make(map[ChunkID][]string), short: make(map[ChunkID]int), unheard: make(map[ChunkID]bool),
		weakest: manifest,
	}
	unreadable := make(map[string]bool)
	w := walk{source: source{fetch: s.read, ahead: chunksAhead}}
	w.visit = func(e Entry) error {
		if parsed.root == nil && s.nameBytes > maxFirstNameBytes {
			return errManyNames
		} else if e.Size == 0 {
			return nil
		}
		return s.cover(e.content, path.Join(name, e.Path), make(map[blob]bool))
	}
	// The walk itself reads pages and listings, and reports what goes wrong with them.
	w.met = func(dir string, b blob) { _ = s.cover(b, path.Join(name, dir)+"/", make(map[blob]bool)) }
	w.unlisted = func(dirs iter.Seq[string], err error) error {
		if !errors.Is(err, errUnheld) {
			return err
		}
		for dir := range dirs {
			unreadable[path.Join(name, dir)+"/"] = true
		}
		return nil
	}
	m, err := parsed.bounded(w.source)
	if err == nil {
		err = w.below(m, m.Top())
	}
	if err := errors.Join(s.checks.finish(err), ctx.Err()); err != nil {
		return nil, fmt.Errorf("where %q: %w", name, err)
	}

	h := &Holdings{Checked: len(s.users) + 1, Lost: []string{}, AtRisk: []string{}, Weakest: s.weakest, WeakestName: name}
	if s.weakest != manifest {
		h.WeakestName = s.users[s.weakestID][0]
	}
	lost := unreadable // by name; false for one that is only short of copies
	if len(manifest.Missing) > 0 {
		lost[name] = false
	}
	unheard, gone := make(map[string]bool), make(map[string]bool)
	for id, holders := range s.short {
		for _, user := range s.users[id] {
			lost[user] = lost[user] || holders == 0
			if s.unheard[id] {
				unheard[user] = true
			} else if holders == 0 {
				gone[user] = true
			}
		}
	}
	for _, user := range slices.Sorted(maps.Keys(lost)) {
		if lost[user] {
			h.Lost = append(h.Lost, user)
		} else {
			h.AtRisk = append(h.AtRisk, user)
		}
		if unheard[user] && !gone[user] {
			h.Unknown = append(h.Unknown, user)
		}
	}
	return h, nil
}

// In the first format a few listings can stand for any number of long paths. This has room for some two million ordinary ones.
const maxFirstNameBytes, nameOverheadBytes = 256 << 20, 32

var errManyNames = fmt.Errorf("%w: its paths are too many or too long to keep track of", ErrFormat)

var errUnheld = errors.New("no member shows the chunk")

var errNeedsBytes = errors.New("only the members' copies can show who holds the chunk")

var errCutShort = fmt.Errorf("%w: too few members answered in time to tell whether a chunk is lost; allow a longer timeout, or try again later", client.ErrRefused)

// A search checks each distinct chunk of a folder once, many at a time.
type search struct {
	archive   *Archive
	locator   Locator
	checks    transfers
	copying   sync.Mutex           // is held by the one check that is waiting for copies
	users     map[ChunkID][]string // the files and listings that need each chunk
	nameBytes int64                // that those take

	mu        sync.Mutex
	short     map[ChunkID]int  // the holders of each chunk that some member lacks
	unheard   map[ChunkID]bool // those with no holder, about which some member was not heard
	weakest   *client.Whereabouts
	weakestID ChunkID
}

// cover starts a check of every chunk of b, which is part of user. It passes
// over the parts that it has seen, since a few lists can name each other without end.
func (s *search) cover(b blob, user string, seen map[blob]bool) error {
	if b.size == 0 || seen[b] {
		return nil
	}
	seen[b], s.users[b.ChunkID] = true, append(s.users[b.ChunkID], user)
	s.nameBytes += int64(len(user)) + nameOverheadBytes
	if b.depth == 0 {
		if len(s.users[b.ChunkID]) > 1 {
			return nil
		}
		return s.checks.start(0, func(context.Context) error { return s.check(b.ChunkID) })
	}
	data, err := s.read(b)
	if errors.Is(err, errUnheld) {
		return nil // it is noted as having no holder
	} else if err != nil {
		return err
	}
	list, err := parseList(data, b)
	for i := 0; i < len(list) && err == nil; i++ {
		err = s.cover(list[i], user, seen)
	}
	return err
}

// check finds the holders of a chunk of a file. If it needs their copies it waits its turn, so that a slow line
// has no more to carry than for one block. Copies that crowd one another out would make their holders seem gone.
func (s *search) check(id ChunkID) error {
	if _, err := s.locate(id, true); !errors.Is(err, errNeedsBytes) {
		return err
	}
	s.copying.Lock()
	defer s.copying.Unlock()
	if err := context.Cause(s.checks.ctx); err != nil {
		return err
	}
	_, err := s.locate(id, false)
	return err
}

// read fetches a chunk, but does not wait for one that nobody shows.
func (s *search) read(b blob) ([]byte, error) {
	w, err := s.locate(b.ChunkID, false)
	if err != nil {
		return nil, err
	}
	plain, ok := expand(w.Data, w.Content, b.Hash)
	if !ok || len(w.Holders) == 0 {
		return nil, errUnheld
	}
	return plain, nil
}

// ask calls the locator. That waits for every member, so one of them can use up its whole timeout, and leave
// it none to get the bytes from a few holders, or to follow a cohort that has moved. It is then called once more.
func (s *search) ask(name string, o client.WhereOptions) (w *client.Whereabouts, err error) {
	for range 2 {
		ctx, cancel := client.WithTimeout(s.checks.ctx, s.archive.timeout)
		w, err = s.locator.Where(ctx, name, o)
		cutShort := ctx.Err() != nil
		if cancel(); err != nil || len(w.Holders) > 0 || !cutShort {
			break
		}
		o.NoBytes = false
	}
	return w, err
}

// holders finds those who hold a chunk under one of its names. With noBytes it may fail with errNeedsBytes.
func (s *search) holders(name string, hash proof.Hash, noBytes bool) (*client.Whereabouts, error) {
	w, err := s.ask(name, client.WhereOptions{Expected: true, NoBytes: noBytes, LeaveDoubt: true})
	if err == nil && w.Doubtful {
		return nil, errNeedsBytes
	} else if err != nil || w.Content == (proof.Hash{}) || shows(w, hash) {
		return w, err
	}
	// The chunk is compressed, or a writer has put something else under its name. Only the bytes can tell which.
	if len(w.Holders) > 0 {
		if _, _, err := s.archive.inRevision(s.checks.ctx, name, hash, client.GetOptions{Revision: w.Revision}); err == nil {
			return w, nil
		} else if noBytes && !errors.Is(err, errOtherRevision) {
			return nil, errNeedsBytes // the read may only have run out of time
		}
	}
	return s.holdersBeneath(w, name, hash, noBytes)
}

// shows reports whether some member has shown the chunk with a hash.
func shows(w *client.Whereabouts, hash proof.Hash) bool {
	if len(w.Holders) == 0 || w.Content == hash {
		return len(w.Holders) > 0
	}
	_, ok := expand(w.Data, w.Content, hash)
	return ok
}

// holdersBeneath is for a name whose newest revision is not the chunk, or has no holder. It asks about the others, oldest first.
func (s *search) holdersBeneath(newest *client.Whereabouts, name string, hash proof.Hash, noBytes bool) (*client.Whereabouts, error) {
	history, err := s.archive.log(s.checks.ctx, s.archive.chunks, name)
	if s.archive.timeout > 0 && len(history) == 0 && errors.Is(err, client.ErrRefused) {
		newest.CutShort = true
	}
	for _, old := range slices.Backward(history) {
		if old.Revision == newest.Revision {
			continue
		} else if noBytes {
			return nil, errNeedsBytes
		}
		w, err := s.ask(name, client.WhereOptions{Expected: true, Revision: old.Revision})
		if err != nil || shows(w, hash) {
			return w, err
		}
		newest.CutShort, newest.Unheard = newest.CutShort || w.CutShort, newest.Unheard || w.Unheard
	}
	for _, id := range newest.Holders {
		newest.Missing = append(newest.Missing, client.Missing{Peer: id, Reason: "has other bytes under the chunk's name"})
	}
	newest.Holders = []proof.Key{}
	return newest, nil
}

// locate finds the name under which a chunk has most holders, and notes it if they are too few.
func (s *search) locate(id ChunkID, noBytes bool) (w *client.Whereabouts, err error) {
	var cutShort, unheard, unheardOfUnused, reported bool
	for _, name := range id.names() {
		other, err := s.holders(name, id.Hash, noBytes)
		if err != nil {
			return nil, err
		}
		cutShort, reported = cutShort || other.CutShort, reported || other.ReportedLost
		if other.Revision.IsZero() && !other.Unconfirmed && !other.Gap {
			unheardOfUnused = unheardOfUnused || other.Unheard
		} else {
			unheard = unheard || other.Unheard
		}
		if w == nil || len(other.Holders) > len(w.Holders) {
			w = other
		}
		if len(w.Holders) > len(w.Missing) {
			break
		}
	}
	if cutShort && len(w.Holders) == 0 {
		return nil, errCutShort
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if known, ok := s.short[id]; len(w.Missing) > 0 && (!ok || len(w.Holders) < known) {
		s.short[id] = len(w.Holders)
	}
	// Or one liar could keep a reported loss unknown, by being busy when it is asked about a name that t members vouch is unused.
	if (unheard || unheardOfUnused && !reported) && len(w.Holders) == 0 {
		s.unheard[id] = true
	}
	if len(w.Holders) < len(s.weakest.Holders) {
		s.weakest, s.weakestID = w, id
	}
	return w, nil
}
