package cli

import "lanternpost.org/lanternpost/internal/storage/home"

type resetFloorsCommand struct{}

func (*resetFloorsCommand) Run(g *globals) error {
	dir, _, err := g.openHome()
	if err != nil {
		return err
	}
	if _, err := home.Identity(dir); err != nil { // floors with no key would pass for a home that has lost it
		return err
	}
	keptAs, err := home.ResetFloors(dir)
	if err != nil {
		return err
	}
	if keptAs != "" {
		warn("the old floors are kept as %s", keptAs)
	}
	return g.print(map[string]string{"home": dir, "old_floors": keptAs}, "%s has forgotten what it had seen, and will accept older revisions than those", dir)
}
