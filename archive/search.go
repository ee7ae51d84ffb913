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

	"golang.org/x/sync/errgroup"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/proof"
)

const (
	// So many chunks are checked at once, and the lists of so many files are read. At a round trip of 50 ms that is over a thousand chunks a second.
	checksAtOnce, listsAtOnce = 128, 64
	// searchMemory is how many chunks a search remembers, so as not to check a repeated one again.
	searchMemory = 1 << 17
	// In the first format a few listings can stand for any number of long paths. This has room for some two million ordinary ones.
	maxFirstNameBytes, nameOverheadBytes = 256 << 20, 32
)

var errManyNames = fmt.Errorf("%w: its paths are too many or too long to keep track of", ErrFormat)

// A plight is what is wrong with a block, or the worst that is wrong with the blocks of a file. It is zero if nothing is.
type plight int

const (
	atRisk plight = iota + 1
	unknown
	lost
)

// A verdict is what a search has found out about one block.
type verdict struct {
	plight  plight
	where   *client.Whereabouts
	unheard map[proof.Key]string // who may hold it, if it was not found, and under which name
}

func judge(name string, w *client.Whereabouts) verdict {
	switch {
	case len(w.Holders) > 0 && len(w.Missing) == 0:
		return verdict{where: w}
	case len(w.Holders) > 0:
		return verdict{plight: atRisk, where: w}
	case w.Unknown || w.CutShort:
		v := verdict{plight: unknown, where: w}
		v.addUnheard(name, w)
		return v
	}
	return verdict{plight: lost, where: w}
}

func (v *verdict) addUnheard(name string, w *client.Whereabouts) {
	if v.unheard == nil {
		v.unheard = make(map[proof.Key]string)
	}
	for _, peer := range w.Unheard() {
		v.unheard[peer] = name
	}
}

// A search checks each distinct chunk of some folders once, many at a time. Its memory grows only with what is wrong.
type search struct {
	CheckOptions
	// auditing goes on past chunks of which nothing can be found out, and does not read a compressed chunk that was never written over.
	auditing bool

	archive       *Archive
	locator       Locator
	ctx           context.Context
	fail          context.CancelCauseFunc
	checks, lists errgroup.Group
	copying       sync.Mutex // is held by the one check that is waiting for copies

	mu          sync.Mutex
	cases       *recent.Map[ChunkID, *chunkCase]
	chunks      int                  // counts the cases
	files       int                  // that it has come across
	plights     map[string]plight    // of each file or listing that has one
	unheld      map[ChunkID]bool     // the chunks that were not found
	unheard     map[proof.Key]string // each with the name of one block that it may hold
	shortfalls  map[proof.Key]Shortfall
	weakest     *client.Whereabouts // nil if nobody wants to know
	weakestName string
}

// A chunkCase is the check of one chunk.
type chunkCase struct {
	closed bool
	plight plight
	users  []string // the files and listings that wait for it to close
	// where is kept from the reading of a page or a list until the walk says whose it is.
	where *client.Whereabouts
}

func (a *Archive) newSearch(ctx context.Context, l Locator) *search {
	s := &search{
		archive: a, locator: l, cases: recent.New[ChunkID, *chunkCase](searchMemory), plights: make(map[string]plight),
		unheld: make(map[ChunkID]bool), unheard: make(map[proof.Key]string), shortfalls: make(map[proof.Key]Shortfall),
	}
	s.Progress = new(Progress)
	s.ctx, s.fail = context.WithCancelCause(ctx)
	s.checks.SetLimit(checksAtOnce)
	s.lists.SetLimit(listsAtOnce)
	return s
}

// start waits for room in a group, and runs f there. If f fails, so does the search.
func (s *search) start(in *errgroup.Group, f func() error) error {
	in.Go(func() error {
		if err := f(); err != nil {
			s.fail(err)
		}
		return nil
	})
	return context.Cause(s.ctx)
}

// finish waits for every check, which it abandons if err is set, and returns the first error.
func (s *search) finish(err error) error {
	defer s.fail(nil)
	if err != nil {
		s.fail(err)
	}
	s.lists.Wait()
	s.checks.Wait()
	return context.Cause(s.ctx)
}

// folder starts a check of every chunk below a manifest, but for those of the files that are not wanted.
func (s *search) folder(name string, parsed *Manifest, wanted func(user string, e Entry) bool) error {
	var nameBytes int
	w := walk{source: source{fetch: s.read, ahead: chunksAhead}}
	w.visit = func(e Entry) error {
		user := name + "/" + e.Path
		if parsed.isObject {
			user = name
		}
		if nameBytes += len(user) + nameOverheadBytes; parsed.root == nil && nameBytes > maxFirstNameBytes {
			return errManyNames
		} else if e.Kind != File || wanted != nil && !wanted(user, e) {
			return nil
		}
		s.countFile()
		if e.content.size == 0 {
			return nil
		} else if e.content.depth == 0 {
			return s.need(e.content.ChunkID, user, e.Size)
		}
		return s.start(&s.lists, func() error { return s.cover(e.content, user, make(map[blob]bool)) })
	}
	// The walk itself reads pages and listings, and reports what goes wrong with them.
	w.met = func(dir string, b blob) {
		if user := path.Join(name, dir) + "/"; b.depth > 0 {
			_ = s.cover(b, user, make(map[blob]bool))
		} else if b.size > 0 {
			_ = s.need(b.ChunkID, user, 0)
		}
	}
	w.unlisted = func(dirs iter.Seq[string], err error) error {
		if !errors.Is(err, errUnheld) {
			return err
		}
		v := verdict{plight: lost}
		if errors.Is(err, errUnheard) {
			v.plight = unknown
		}
		for dir := range dirs {
			s.note(path.Join(name, dir)+"/", v)
		}
		return nil
	}
	m, err := parsed.bounded(w.source)
	if err != nil {
		return err
	}
	return w.below(m, m.Top())
}

// cover starts a check of every chunk of b, which is part of user. It passes
// over the lists that it has seen, since a few can name each other without end.
func (s *search) cover(b blob, user string, seen map[blob]bool) error {
	if b.depth == 0 {
		return s.need(b.ChunkID, user, b.size)
	} else if seen[b] {
		s.Progress.Done.Add(b.size)
		return nil
	}
	seen[b] = true
	data, err := s.read(b)
	if errors.Is(err, errUnheld) {
		return s.need(b.ChunkID, user, b.size)
	} else if err != nil {
		return err
	}
	list, err := parseList(data, b)
	if err == nil {
		err = s.need(b.ChunkID, user, 0)
	}
	for i := 0; i < len(list) && err == nil; i++ {
		err = s.cover(list[i], user, seen)
	}
	return err
}

// need gives user the plight of a chunk that has so many of its bytes. It starts a check unless there has been one.
func (s *search) need(id ChunkID, user string, bytes int64) error {
	s.mu.Lock()
	c, known := s.caseOf(id)
	if c.closed {
		s.assign(user, c.plight, c.where)
		c.where = nil
	} else if n := len(c.users); n == 0 || c.users[n-1] != user {
		c.users = append(c.users, user)
	}
	s.mu.Unlock()
	if known {
		s.Progress.Done.Add(bytes)
		return context.Cause(s.ctx)
	}
	return s.start(&s.checks, func() error {
		v, err := s.check(id)
		if err != nil {
			return err
		}
		s.Progress.Done.Add(bytes)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.close(id, c, v)
		return nil
	})
}

// remember takes the verdict on a chunk that was read, so that it is not checked again.
func (s *search) remember(id ChunkID, v verdict) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c, _ := s.caseOf(id); !c.closed || v.plight > c.plight {
		c.where = v.where
		s.close(id, c, v)
	}
}

func (s *search) caseOf(id ChunkID) (c *chunkCase, known bool) {
	if c, known = s.cases.Get(id); !known {
		c = new(chunkCase)
		s.cases.Put(id, c)
		s.chunks++
	}
	return c, known
}

func (s *search) close(id ChunkID, c *chunkCase, v verdict) {
	if s.blame(v); v.plight >= unknown {
		s.unheld[id] = true
	}
	for _, user := range c.users {
		s.assign(user, v.plight, v.where)
	}
	c.closed, c.plight, c.users = true, max(c.plight, v.plight), nil
}

// note takes the verdict on something that is no chunk.
func (s *search) note(name string, v verdict) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.blame(v)
	s.assign(name, v.plight, v.where)
}

func (s *search) countFile() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files++
}

// blame notes the members that have not shown a block.
func (s *search) blame(v verdict) {
	maps.Copy(s.unheard, v.unheard)
	if v.where != nil {
		for _, m := range v.where.Missing {
			s.shortfalls[m.Peer] = Shortfall{m.Peer, s.shortfalls[m.Peer].Blocks + 1, m.Reason}
		}
	}
}

func (s *search) assign(user string, p plight, w *client.Whereabouts) {
	if p > s.plights[user] {
		s.plights[user] = p
	}
	if w != nil && s.weakest != nil && len(w.Holders) < len(s.weakest.Holders) {
		s.weakest, s.weakestName = w, user
	}
}

// named returns, in order, the files and listings whose worst plight is p.
func (s *search) named(p plight) []string {
	names := []string{}
	for name, worst := range s.plights {
		if worst == p {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (s *search) whoIsUnheard() []proof.Key {
	return append([]proof.Key{}, slices.SortedFunc(maps.Keys(s.unheard), proof.Key.Compare)...)
}
