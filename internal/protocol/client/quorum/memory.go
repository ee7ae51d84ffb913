package quorum

import (
	"cmp"
	"math"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// MaxMemoryBytes bounds an encoded Memory. It is little enough for a browser to keep for each visitor.
const MaxMemoryBytes = 96_000

// A Memory is what a client keeps from one visit to the next. None of it is trusted.
type Memory struct {
	Anyone flow.RTT     // how far away peers are in general
	Guides []Guide      // the best first
	Routes []wire.Route // of the cohorts that it used last
}

// A Guide is a peer to ask the way.
type Guide struct {
	proof.Contact
	RTT        flow.RTT
	Unanswered int
}

func (m *Memory) Code(c *codec.Coder) {
	m.Anyone.Code(c)
	codec.List(c, &m.Guides, maxGuides)
	codec.List(c, &m.Routes, math.MaxInt32)
}

func (g *Guide) Code(c *codec.Coder) {
	g.Contact.Code(c)
	g.RTT.Code(c)
	codec.Uint(c, &g.Unanswered)
}

// Remember returns what is worth keeping for the next visit.
func (c *Client) Remember() *Memory {
	m, room := &Memory{Anyone: c.peers.Anyone.Get()}, MaxMemoryBytes-64
	fits := func(v codec.Value) bool {
		room -= len(codec.Encode(v))
		return room >= 0
	}
	for _, contact := range c.routes.guides.nearest(c.peers) {
		kept := Guide{Contact: contact, RTT: c.peers.Get(contact.ID).RTT}
		c.routes.guides.note(contact.ID, func(g *guide) { kept.Unanswered = g.unanswered })
		if fits(&kept) {
			m.Guides = append(m.Guides, kept)
		}
	}
	routes := c.Routes(math.MaxInt)
	slices.SortFunc(routes, func(a, b *Route) int { return cmp.Compare(b.usedAt(), a.usedAt()) })
	for _, r := range routes {
		if !fits(&r.Route) {
			break
		}
		m.Routes = append(m.Routes, r.Route)
	}
	return m
}

// Recall takes up what was kept from an earlier visit. Call it before any other method.
func (c *Client) Recall(m *Memory) {
	c.peers.Anyone.Set(m.Anyone)
	for i := range m.Routes {
		_, _ = c.Learn(&m.Routes[i])
	}
	c.routes.guides.list = nil // the members of those routes have been weighed already
	for _, g := range m.Guides {
		c.routes.guides.list = append(c.routes.guides.list, guide{Contact: g.Contact, unanswered: g.Unanswered})
		c.peers.Note(g.ID, func(p *flow.Peer) { p.RTT = g.RTT })
	}
}
