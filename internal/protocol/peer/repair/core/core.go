// Package core has the one rule of repair, [Core.Accept], and what all its jobs share: the
// connections to the peer, the findings that a new copy calls for, and the alarms by which they wake each other.
//
// # Who can see a clash
//
// Any member can tell from its condition that a conditional write was made without a revision that has come back. Of
// any other write, a member can tell only if the lost copy reaches it late. It must by then have taken over a later
// term than that write's, or have voted for that write and released nothing since, and the term must not be incomplete.
package core

import (
	"sync"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// maxMissed is how many revisions are remembered as not served.
const maxMissed = 4096

// A Core is safe for concurrent use. Each job embeds it.
type Core struct {
	Config
	Genesis *proof.Genesis

	// OnAdded is told of each proof that is news, and OnRestored of each that has got its bytes later.
	OnAdded, OnRestored func(proof.Ref)
	// OnSilent is told of a seat in which a neighbour has not answered.
	OnSilent func(proof.BlockID)

	Alarms   Alarms
	Progress Progress
	Custody  Custody
	Former   FormerHolders
	Missed   *recent.Map[proof.Ref, struct{}]       // the wanted revisions that nobody has served lately
	Seated   *recent.Map[proof.Prefix, *wire.Route] // the seats that the peer has had since release last looked

	randMu sync.Mutex
}

// New returns a Core on which nobody listens yet.
func New(c Config) *Core {
	c.fillDefaults()
	r := &Core{
		Config: c, Genesis: c.Verifier.Genesis(),
		OnAdded: func(proof.Ref) {}, OnRestored: func(proof.Ref) {}, OnSilent: func(proof.BlockID) {},
		Missed: recent.New[proof.Ref, struct{}](maxMissed),
		Seated: recent.New[proof.Prefix, *wire.Route](2 * wire.MaxSeats),
	}
	r.Former.load(c.Store)
	c.Store.OnRot(r.NoteRotten)
	return r
}
