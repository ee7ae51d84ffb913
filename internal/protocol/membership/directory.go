package membership

import (
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// How many heartbeats pass between refreshes. They are the same at every size
// of network, and so is the traffic that they cause.
const (
	beatsPerDirectory = 90
	beatsPerSave      = 3
)

// Hints returns peers who may know the way to a block: members of its cohort if
// it lies in this peer's home region, and otherwise peers whose home region it is.
func (a *Agent) Hints(block proof.BlockID) []proof.Contact {
	d := a.directory.Load()
	if hints := d.Page.Hints(block); len(hints) > 0 {
		return hints
	}
	return d.Top.Hints(block)
}

// Known returns every peer in this one's routes and directory, many of them more than once.
func (a *Agent) Known() (peers []proof.Contact) {
	for _, r := range a.Member.Routes() {
		peers = append(peers, r.Contacts()...)
	}
	d := a.directory.Load()
	for _, row := range slices.Concat(d.Page.Rows, d.Top.Rows) {
		peers = append(peers, row.Hints...)
	}
	return peers
}

// Locate shows the way to a block's cohort.
func (a *Agent) Locate(r *wire.Locate) *wire.Located {
	located := &wire.Located{Route: a.Member.Route(r.Block)}
	if located.Route == nil || located.Route.Charter.Seat(a.Identity.Key()) < 0 {
		located.Hints = a.Hints(r.Block)
	}
	if all := a.verifier.Successions(); len(all) > r.Successions {
		located.Successions = all
	}
	return located
}

// keepHouse starts whatever slow upkeep falls on the n'th heartbeat.
func (a *Agent) keepHouse(task rpc.Task, n int) {
	routes := a.Member.Routes()
	if n%beatsPerDirectory == 0 || len(routes) > 0 && len(a.Hints(proof.BlockID(a.Identity.Key()))) == 0 {
		a.background(task, "directory", func(link rpc.Link) {
			request := &wire.FetchDirectory{Home: proof.BlockID(a.Identity.Key())}
			d, err := council.Any[*wire.Directory](link, a.verifier, request, nil)
			if err == nil && proof.Digest("directory", d) != proof.Digest("directory", a.directory.Load()) {
				a.directory.Store(d)
				a.dirty.Store(true)
			}
		})
	}
	if n%beatsPerSave == 0 && a.dirty.Swap(false) {
		a.background(task, "save", func(rpc.Link) { a.save() })
	}
}

func (a *Agent) save() {
	var routes []wire.Route
	for _, r := range a.Member.Routes() {
		routes = append(routes, *r)
	}
	if err := a.SaveRoutes(routes, a.directory.Load()); err != nil {
		a.Log.Warn("routes were not saved", "err", err)
	}
}

// Restore takes up what the peer saved in an earlier life. Routes that do not verify are left out.
func (a *Agent) Restore(routes []wire.Route, directory *wire.Directory) {
	for i := range routes {
		_ = a.Member.Learn(&routes[i])
	}
	a.directory.Store(directory)
}
