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

// A plight is what is wrong with a block, or the worst that is wrong with the blocks of a file.
type plight int

const (
	atRisk plight = iota + 1
	unknown
	lost
)

// Where finds the holders of every block of the folder whose manifest has the given whereabouts.
// It returns nil if that block is no manifest, or has no holder, and ErrNewerFormat if it is one that cannot be read.
//
// Members show the proof of each chunk, hash their copy, and send a sample of it. Only if
// all that do so could be lying are they asked to send it whole. A compressed chunk is also read once,
// since its proof does not show that it is the chunk.
//
// If a chunk is not found, the members that were not heard get one last question at the end. If any is back, the folder is searched once more.
func (a *Archive) Where(ctx context.Context, l Locator, name string, manifest *client.Whereabouts) (*Holdings, error) {
	parsed, err := ParseManifest(manifest.Data)
	if errors.Is(err, ErrNewerFormat) {
		return nil, fmt.Errorf("where %q: %w", name, err)
	} else if err != nil {
		return nil, nil
	}
	h, unheard, err := a.searchFolder(ctx, l, name, manifest, parsed)
	if err == nil && a.isAnyBack(ctx, l, unheard) {
		h, _, err = a.searchFolder(ctx, l, name, manifest, parsed)
	}
	return h, err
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

// searchFolder goes through a folder once. For each member that was not heard, it also returns the name of a block that it may hold.
func (a *Archive) searchFolder(ctx context.Context, l Locator, name string, manifest *client.Whereabouts, parsed Manifest) (*Holdings, map[proof.Key]string, error) {
	s := &search{
		archive: a, locator: l, checks: newTransfers(ctx),
		users: make(map[ChunkID][]string), plights: make(map[ChunkID]plight), unheard: make(map[proof.Key]string),
		weakest: manifest,
	}
	named := make(map[string]plight)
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
		p := lost
		if errors.Is(err, errUnheard) {
			p = unknown
		}
		for dir := range dirs {
			listing := path.Join(name, dir) + "/"
			named[listing] = max(named[listing], p)
		}
		return nil
	}
	m, err := parsed.bounded(w.source)
	if err == nil {
		err = w.below(m, m.Top())
	}
	if err := errors.Join(s.checks.finish(err), ctx.Err()); err != nil {
		return nil, nil, fmt.Errorf("where %q: %w", name, err)
	}

	h := &Holdings{Checked: len(s.users) + 1, Lost: []string{}, AtRisk: []string{}, Unknown: []string{}, Weakest: s.weakest, WeakestName: name}
	h.Unheard = append([]proof.Key{}, slices.SortedFunc(maps.Keys(s.unheard), proof.Key.Compare)...)
	if s.weakest != manifest {
		h.WeakestName = s.users[s.weakestID][0]
	}
	if len(manifest.Missing) > 0 {
		named[name] = atRisk
	}
	for id, p := range s.plights {
		for _, user := range s.users[id] {
			named[user] = max(named[user], p)
		}
	}
	lists := map[plight]*[]string{atRisk: &h.AtRisk, unknown: &h.Unknown, lost: &h.Lost}
	for _, user := range slices.Sorted(maps.Keys(named)) {
		list := lists[named[user]]
		*list = append(*list, user)
	}
	return h, s.unheard, nil
}

// In the first format a few listings can stand for any number of long paths. This has room for some two million ordinary ones.
const maxFirstNameBytes, nameOverheadBytes = 256 << 20, 32

var errManyNames = fmt.Errorf("%w: its paths are too many or too long to keep track of", ErrFormat)

var errUnheld = errors.New("no member shows the chunk")

var errUnheard = fmt.Errorf("%w, but some were not heard", errUnheld)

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
	plights   map[ChunkID]plight   // of each chunk that some member lacks
	unheard   map[proof.Key]string // the members that may hold a chunk that was not found, each with the name of one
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
	if w.Unknown {
		return nil, errUnheard
	} else if !ok || len(w.Holders) == 0 {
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
	unheard := newest.Unheard()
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
		newest.CutShort, newest.Unknown = newest.CutShort || w.CutShort, newest.Unknown || w.Unknown
		unheard, newest.Former = append(unheard, w.Unheard()...), append(newest.Former, w.Former...)
	}
	for _, id := range newest.Holders {
		newest.Missing = append(newest.Missing, client.Missing{Peer: id, Reason: "has other bytes under the chunk's name"})
	}
	for i, m := range newest.Missing {
		newest.Missing[i].Unheard = slices.Contains(unheard, m.Peer)
	}
	newest.Holders, newest.Unknown = []proof.Key{}, newest.Unknown || len(unheard) > 0
	return newest, nil
}

// locate finds the name under which a chunk has most holders, and notes it if they are too few.
func (s *search) locate(id ChunkID, noBytes bool) (w *client.Whereabouts, err error) {
	var answers []*client.Whereabouts
	for _, name := range id.names() {
		other, err := s.holders(name, id.Hash, noBytes)
		if err != nil {
			return nil, err
		}
		if answers = append(answers, other); w == nil || len(other.Holders) > len(w.Holders) {
			w = other
		}
		if len(w.Holders) > len(w.Missing) {
			break
		}
	}
	if len(w.Holders) == 0 && slices.ContainsFunc(answers, func(a *client.Whereabouts) bool { return a.CutShort }) {
		return nil, errCutShort
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(w.Holders) == 0 {
		s.noteUnheld(id, w, answers)
	} else if len(w.Missing) > 0 {
		s.plights[id] = max(s.plights[id], atRisk)
	}
	if len(w.Holders) < len(s.weakest.Holders) {
		s.weakest, s.weakestID = w, id
	}
	return w, nil
}

// noteUnheld notes a chunk that was found under none of its names, and sets w.Unknown to what all the answers come to.
func (s *search) noteUnheld(id ChunkID, w *client.Whereabouts, answers []*client.Whereabouts) {
	// Each name has its own cohort. Once it is known where the chunk was saved, silence does not matter where t members vouch that it was not.
	unused := func(a *client.Whereabouts) bool { return a.Revision.IsZero() && !a.Unconfirmed && !a.Gap }
	saved := slices.ContainsFunc(answers, func(a *client.Whereabouts) bool { return !a.Revision.IsZero() })
	p := lost
	for i, a := range answers {
		if saved && unused(a) {
			continue
		}
		if a.Unknown {
			p = unknown
		}
		for _, peer := range a.Unheard() {
			s.unheard[peer] = id.names()[i]
		}
	}
	s.plights[id], w.Unknown = max(s.plights[id], p), p == unknown
}
