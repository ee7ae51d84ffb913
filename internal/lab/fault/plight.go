package fault

import (
	"maps"

	"lanternpost.org/lanternpost/internal/lab/scenario"
	"lanternpost.org/lanternpost/proof"
)

// A Plight is what a fault is doing to a node now, as its callers would meet it.
type Plight uint8

const (
	Sound  Plight = iota
	Silent        // stopped, paused or cut off
	Dead          // killed
	Lying
)

var plights = map[scenario.Action]Plight{
	scenario.Kill: Dead, scenario.Replace: Dead, scenario.Lie: Lying,
	scenario.Pause: Silent, scenario.Starve: Silent, scenario.Restart: Silent, scenario.Sleep: Silent,
	scenario.Wipe: Silent, scenario.RollBack: Silent, scenario.Partition: Silent,
}

// Plight returns that of a node on any machine. It takes no lock, since every call asks it of every member.
func (in *Injector) Plight(node proof.Key) Plight {
	if all := in.plights.Load(); all != nil {
		return (*all)[node]
	}
	return Sound
}

func (in *Injector) setPlight(nodes []proof.Key, p Plight) {
	in.mu.Lock()
	defer in.mu.Unlock()
	all := make(map[proof.Key]Plight)
	if old := in.plights.Load(); old != nil {
		maps.Copy(all, *old)
	}
	for _, id := range nodes {
		all[id] = p
	}
	in.plights.Store(&all)
}
