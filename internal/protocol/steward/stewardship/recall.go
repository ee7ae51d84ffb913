package stewardship

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Recall takes over the marks that other stewards remember, for a steward that is new, was restored, or was only away.
// It is safe for concurrent use.
//
// A peer gives up its store's id on the word of one honest steward and the liars, so an honest one must never repeat
// a liar's number. It takes a mark only under the peer's signature, or from more serving stewards than can be lying.
type Recall struct {
	server *Server

	mu   sync.Mutex
	bare map[peerStore]map[proof.Key]uint64 // the marks that came without a signature, by steward
}

type peerStore struct {
	peer  proof.Key
	store proof.StoreID
}

// NewRecall returns a recall that has asked nobody.
func (s *Server) NewRecall() *Recall {
	return &Recall{server: s, bare: make(map[peerStore]map[proof.Key]uint64)}
}

var errNotMarks = errors.New("the marks are out of order, or more than a steward keeps")

// From fetches all the marks of one steward. Whatever that sends, it checks at most one signature for each peer in the ledger.
func (r *Recall) From(link rpc.Link, steward proof.Contact) error {
	var after proof.Key
	for range maxMarks/wire.MaxMarks + 1 {
		page, err := rpc.Call[*wire.Marks](link, steward, &wire.ListMarks{After: after}, council.Timeout)
		if err != nil {
			return err
		}
		for _, mark := range page.Marks {
			if mark.Peer.Compare(after) <= 0 {
				return errNotMarks
			}
			after = mark.Peer
			r.offer(steward.ID, mark)
		}
		if len(page.Marks) < wire.MaxMarks {
			return nil
		}
	}
	return errNotMarks
}

// offer passes over a bad signature, which an honest steward may have had from a lying peer.
func (r *Recall) offer(from proof.Key, mark wire.PeerMark) {
	s := r.server
	// Only the store that the ledger names counts, or a liar could flush out its mark with one of an earlier store.
	wanted := func(l *ledger.State) bool {
		peer, known := l.Peer(mark.Peer)
		return known && peer.Store == mark.Store && s.Marks.lacks(mark)
	}
	if !ledger.Query(s.Read, wanted) {
		return
	}
	var sound bool
	if isBare(mark) {
		mark.Mark, sound = r.attested(from, mark)
	} else {
		sound = mark.Peer.Signed(mark.Digest(), mark.Signed)
	}
	if !sound {
		return
	}
	s.Read(func(l *ledger.State) {
		s.Marks.mu.Lock()
		defer s.Marks.mu.Unlock()
		if wanted(l) { // a heartbeat or a block may have come between
			s.Marks.put(mark)
		}
	})
}

// attested notes a steward's bare word, and returns the highest mark of that store that an honest one must have reached.
func (r *Recall) attested(from proof.Key, mark wire.PeerMark) (uint64, bool) {
	serving, key := r.server.Verifier.Council(), peerStore{mark.Peer, mark.Store}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bare[key] == nil {
		r.bare[key] = make(map[proof.Key]uint64)
	}
	said := r.bare[key]
	said[from] = mark.Mark
	maps.DeleteFunc(said, func(steward proof.Key, _ uint64) bool { return serving.Seat(steward) < 0 })
	if len(said) <= serving.Faults() {
		return 0, false
	}
	return slices.Sorted(maps.Values(said))[len(said)-1-serving.Faults()], true
}
