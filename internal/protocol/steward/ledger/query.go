package ledger

import (
	"slices"
	"sort"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// Query returns what f finds in a ledger that others may be changing. Read must lend it the ledger, and keep it from changing meanwhile.
func Query[T any](read func(func(*State)), f func(*State) T) (result T) {
	read(func(s *State) { result = f(s) })
	return result
}

// Peer returns what is known of an admitted peer.
func (s *State) Peer(id proof.Key) (record.Peer, bool) {
	if p := s.peers[id]; p != nil {
		return p.Peer, true
	}
	if _, banned := s.memory.banned[id]; banned {
		return record.Peer{Member: proof.Member{ID: id}, Presence: record.Evicted}, true
	}
	return record.Peer{}, false
}

// Peers returns up to limit of the admitted peers whose ids are above after, in order.
func (s *State) Peers(after proof.Key, limit int) (peers []record.Peer) {
	for _, bucket := range s.byID[after[0]:] {
		rest := bucket[peersUpTo(bucket, after):]
		for _, p := range rest[:min(limit-len(peers), len(rest))] {
			peers = append(peers, p.Peer)
		}
	}
	return peers
}

// An index is peers in order of id, kept in buckets by its first byte so that adding one moves few.
type index [256][]*peer

func (x *index) add(p *peer) {
	bucket := &x[p.ID[0]]
	*bucket = slices.Insert(*bucket, peersUpTo(*bucket, p.ID), p)
}

// peersUpTo returns how many peers in a bucket have at most the given id.
func peersUpTo(bucket []*peer, id proof.Key) int {
	return sort.Search(len(bucket), func(i int) bool { return bucket[i].ID.Compare(id) > 0 })
}

// Contact returns the last addresses of a peer, however long it has been gone.
func (s *State) Contact(id proof.Key) proof.Contact {
	p, _ := s.Peer(id)
	return proof.Contact{ID: id, Addrs: p.Addrs}
}

// Seats returns the current charters that name a peer, in order of prefix.
func (s *State) Seats(id proof.Key) []*Charter {
	p := s.peers[id]
	if p == nil {
		return nil
	}
	charters := make([]*Charter, len(p.seats))
	for i, c := range p.seats {
		charters[i] = c.charter
	}
	return charters
}

// Leases returns what a heartbeat tells a peer of its seats, in order of prefix.
// Those are leased whose charters name its voting key and have not expired by a date.
// If after is not nil, they are those that follow it.
func (s *State) Leases(id, votingKey proof.Key, date proof.Time, after *proof.Prefix) []wire.SeatLease {
	p := s.peers[id]
	if p == nil {
		return nil
	}
	seats := p.seats
	if after != nil {
		seats = seats[sort.Search(len(seats), func(i int) bool { return seats[i].prefix().Compare(*after) > 0 }):]
	}
	leases := make([]wire.SeatLease, min(len(seats), wire.MaxLeases))
	for k := range leases {
		c, i, bare := seats[k], 0, uint16(0)
		for j := range c.seats {
			if c.seats[j].peer == p {
				i = j
			}
			if c.seats[j].bare {
				bare |= 1 << j
			}
		}
		leases[k] = wire.SeatLease{
			Prefix: c.prefix(), Term: c.charter.Term, Addrs: c.addrs, Bare: bare, Horizons: s.horizonsOf(c),
			Leased:   c.charter.Members[i].VotingKey == votingKey && date < c.charter.Expires,
			Progress: c.progress(i),
		}
	}
	return leases
}

// Cohort returns the current charter for a block, or nil before the first.
func (s *State) Cohort(block proof.BlockID) *Charter {
	if c := s.cohortOf(block); c != nil {
		return c.charter
	}
	return nil
}

// Past returns the charters that the current one of a prefix takes over from,
// newest first, each the Previous of the one before, or one of two that merged.
// Only from an incomplete term that was ready does the list skip, to the term that opened its gap. See [record.MaxPast].
func (s *State) Past(prefix proof.Prefix) []*Charter {
	if c := s.cohorts[prefix]; c != nil {
		return c.past
	}
	return nil
}

// Reported returns what a member has said of the current term of a prefix.
func (s *State) Reported(prefix proof.Prefix, id proof.Key) record.Progress {
	c := s.cohorts[prefix]
	if c == nil || c.charter.Seat(id) < 0 {
		return record.TakingOver
	}
	return c.progress(c.charter.Seat(id))
}

func (c *cohort) progress(member int) record.Progress {
	switch bit := uint16(1) << member; {
	case c.whole&bit != 0:
		return record.Whole
	case c.exhausted&bit != 0:
		return record.Exhausted
	case c.ready&bit != 0:
		return record.Searching
	}
	return record.TakingOver
}

// Status returns the ledger in a few numbers.
func (s *State) Status() record.Status {
	peers := s.census
	peers[record.Evicted] += len(s.memory.banned)
	return record.Status{
		Epoch: s.history.epochs, Time: s.wall(), Peers: peers, Outage: s.outage.phase != normal,
		Cohorts: len(s.cohorts), Unready: len(s.unready), Incomplete: len(s.incomplete), Concentrated: s.concentrated, Filed: s.cases.count() + len(s.spills),
		Collections: len(s.registry.byOwner), Registry: s.registry.version(), Reports: s.reports.counts,
		Acknowledged: s.reports.acknowledged, Accepted: s.reports.accepted, Churn: s.churn,
	}
}

// Seated reports whether a current charter names a peer.
func (s *State) Seated(id proof.Key) bool { return s.peers[id] != nil && len(s.peers[id].seats) > 0 }

// Directory returns the newest edition of the directory, and its path to the root of the epoch that issued it.
func (s *State) Directory() (*directory.Table, proof.Path) { return s.editor.Table(), s.editionPath }

// Share returns how much of all blocks a peer holds, and how much it should.
func (s *State) Share(id proof.Key) (share record.PeerShare) {
	p := s.peers[id]
	if p == nil {
		return share
	}
	share = record.PeerShare{VouchedBytes: p.granted, Seats: len(p.seats), Behind: len(p.behind), Held: record.Breadth(p.load), Region: p.region, Range: p.addrRange}
	if p.seatable() {
		share.Due = record.Breadth(s.fairLoad(p))
	}
	return share
}

// AwayFor returns how long a peer has been silent or absent.
func (s *State) AwayFor(id proof.Key) time.Duration {
	if p := s.peers[id]; p != nil && (p.Presence == record.Silent || p.Presence == record.Absent) {
		return between(p.away.began, s.clock.now).Std()
	}
	return 0
}
