package peer

import (
	"os"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/storage/routefile"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// savedRoutes is what lets a peer that restarts find the others, and show readers the way, with no steward.
// One file has the directory, which is large and seldom written. Another has an empty one, with the routes as they have been since.
type savedRoutes struct {
	routes    []wire.Route
	directory directory.Saved
}

func (s *savedRoutes) Code(c *codec.Coder) {
	codec.List(c, &s.routes, wire.MaxLeasesInAll)
	s.directory.Code(c)
}

// keepRoutes makes one durable write.
func (p *Peer) keepRoutes(routes []wire.Route, saved *directory.Saved) error {
	later := home.LaterRoutesPath(p.config.Dir)
	if saved == nil {
		return p.saveRoutes(later, &savedRoutes{routes: routes})
	}
	if err := p.saveRoutes(home.DirectoryPath(p.config.Dir), &savedRoutes{routes, *saved}); err != nil {
		return err
	}
	defer p.store.Beside()()
	_ = os.Remove(later) // if it stays, its routes lose to those of later terms
	return nil
}

func (p *Peer) saveRoutes(path string, routes codec.Value) error {
	defer p.store.Beside()()
	return routefile.Save(path, p.verifier, routes)
}

// loadRoutes returns all that can be read of both files.
func loadRoutes(dir string, v *proof.Verifier) ([]wire.Route, *directory.Saved) {
	load := func(path string) *savedRoutes {
		if saved := new(savedRoutes); routefile.Load(path, v, saved) {
			return saved
		}
		return new(savedRoutes)
	}
	whole, later := load(home.DirectoryPath(dir)), load(home.LaterRoutesPath(dir))
	return append(whole.routes, later.routes...), &whole.directory
}
