package repair

import (
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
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
	peers  *flow.Peers

	mu     *sync.Mutex
	former []formerHolder // oldest first
}

type formerHolder struct {
	prefix proof.Prefix
	proof.Contact
}

func newSources() sources {
	return sources{failed: recent.New[proof.Key, time.Time](maxShunned), peers: flow.NewPeers(maxPaths), mu: new(sync.Mutex)}
}

// atOnce returns the most bytes to ask of a peer in one request: as many whole pieces as a reader would.
func (s *sources) atOnce(id proof.Key) int {
	return s.peers.AtOnce(s.peers.Get(id).Least) / wire.PieceBytes * wire.PieceBytes
}

// answered takes note of how long a peer took over a request.
func (s *sources) answered(a rpc.Answer, asked, now time.Time) {
	if _, bytes := a.Reply.(*wire.Blocks); !bytes {
		s.peers.Answered(a.From.ID, asked, now)
		return
	}
	trip, took := s.peers.Get(a.From.ID).Least, now.Sub(asked)
	s.peers.Delivered(weight(a.Reply), trip, took)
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
