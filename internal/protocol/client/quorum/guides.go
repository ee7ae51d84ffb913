package quorum

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/proof"
)

// maxGuides is how many peers a client keeps to ask the way. With 5% of peers replaced
// each hour, a few of so many are still there after two days. They take about 5 KB.
const maxGuides = 64

// guides are the peers that a client asks the way. They come from charters, so all have been admitted.
type guides struct {
	mu   sync.Mutex
	list []guide
}

type guide struct {
	proof.Contact
	// unanswered counts the requests since it last helped. Counting them as they
	// leave needs no timeout to find the dead, and spreads a busy client's requests.
	unanswered int
	trip       time.Duration // as of the last sorting
}

func (g *guides) find(id proof.Key) *guide {
	for i := range g.list {
		if g.list[i].ID == id {
			return &g.list[i]
		}
	}
	return nil
}

// meet adds peers, or takes their new addresses.
func (g *guides) meet(peers []proof.Contact, table *flow.Peers) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.list) >= 2*maxGuides {
		g.sort(table)
	}
	for _, peer := range peers {
		if known := g.find(peer.ID); known == nil {
			g.list = append(g.list, guide{Contact: peer})
		} else if !slices.Equal(known.Addrs, peer.Addrs) {
			*known = guide{Contact: peer}
		}
	}
}

func (g *guides) asked(id proof.Key) { g.note(id, func(k *guide) { k.unanswered++ }) }

func (g *guides) rate(id proof.Key, helped bool) {
	g.note(id, func(k *guide) {
		if k.unanswered = max(k.unanswered, 1); helped {
			k.unanswered = 0
		}
	})
}

func (g *guides) note(id proof.Key, change func(*guide)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if known := g.find(id); known != nil {
		change(known)
	}
}

// sort puts first those who have helped, and of those the nearest. It forgets the worst.
func (g *guides) sort(table *flow.Peers) {
	for i := range g.list {
		g.list[i].trip = table.Trip(table.Get(g.list[i].ID))
	}
	slices.SortStableFunc(g.list, func(a, b guide) int {
		return cmp.Or(a.unanswered-b.unanswered, cmp.Compare(a.trip, b.trip))
	})
	g.list = g.list[:min(len(g.list), maxGuides)]
}

// HeardSince returns the guides that have answered a request made since some time, the best first.
func (c *Client) HeardSince(since time.Time) []proof.Contact {
	return slices.DeleteFunc(c.routes.guides.nearest(c.peers), func(g proof.Contact) bool { return c.peers.Get(g.ID).HeardAt.Before(since) })
}

// nearest returns the guides in the order in which to ask them.
func (g *guides) nearest(table *flow.Peers) []proof.Contact {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.sort(table)
	contacts := make([]proof.Contact, len(g.list))
	for i := range g.list {
		contacts[i] = g.list[i].Contact
	}
	return contacts
}

// distantGuides is two for each of three other parts of the world.
const distantGuides = 6

// distant returns a few guides, spread evenly over those that were far away at the last sorting. The
// client may have been carried to where they are, and then those that it remembers as near are all far.
func (g *guides) distant() (contacts []proof.Contact) {
	const far = 30 * time.Millisecond // beyond twice the nearest, which is more than queues and jitter explain
	g.mu.Lock()
	defer g.mu.Unlock()
	var all []proof.Contact
	for _, k := range g.list {
		if k.unanswered == 0 && k.trip > 2*g.list[0].trip+far {
			all = append(all, k.Contact)
		}
	}
	count := min(len(all), distantGuides)
	for i := range count {
		contacts = append(contacts, all[(2*i+1)*len(all)/(2*count)])
	}
	return contacts
}
