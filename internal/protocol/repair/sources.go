package repair

import (
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	maxFormerHolders = 256
	maxShunned       = 1024
	maxPaths         = 1024

	// shunFor is how long a source that failed us is only a last resort.
	shunFor = 10 * time.Minute
)

// sources is what a peer remembers about where bytes may be had. None of it
// need survive a restart, because former holders also offer what they have.
type sources struct {
	failed *recent.Map[proof.Key, time.Time]
	paths  *recent.Map[proof.Key, path]

	mu     *sync.Mutex
	former []formerHolder // oldest first
}

type formerHolder struct {
	prefix proof.Prefix
	proof.Contact
}

func newSources() sources {
	return sources{failed: recent.New[proof.Key, time.Time](maxShunned), paths: recent.New[proof.Key, path](maxPaths), mu: new(sync.Mutex)}
}

// A path is the way to a peer. A far one's uplink is narrow, so it is asked for a part
// at a time, and its shaper lets its readers go between the parts.
type path struct{ rpc.Distance }

func (s *sources) path(id proof.Key) path {
	p, _ := s.paths.Get(id)
	return p
}

// answered takes note of how long a peer took over a request.
func (s *sources) answered(a rpc.Answer, asked, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.path(a.From.ID)
	p.Note(now.Sub(asked))
	s.paths.Put(a.From.ID, p)
}

// remember notes a member of an earlier term of prefix.
func (s *sources) remember(prefix proof.Prefix, c proof.Contact) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.former = slices.DeleteFunc(s.former, func(h formerHolder) bool { return h.prefix == prefix && h.ID == c.ID })
	s.former = append(s.former[max(len(s.former)-maxFormerHolders+1, 0):], formerHolder{prefix, c})
}

// widen adds the latest former holders of prefix to its members.
func (s *sources) widen(prefix proof.Prefix, members []proof.Contact) []proof.Contact {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range slices.Backward(s.former) {
		known := slices.ContainsFunc(members, func(c proof.Contact) bool { return c.ID == h.ID })
		if h.prefix.Overlaps(prefix) && !known && len(members) < 2*proof.MaxSigners {
			members = append(members, h.Contact)
		}
	}
	return members
}

func (s *sources) shunned(id proof.Key, now time.Time) bool {
	at, ok := s.failed.Get(id)
	return ok && now.Sub(at) < shunFor
}
