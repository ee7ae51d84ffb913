package survey

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Levels says which level a network is at, and whether it could be one higher. It is zero with the stewards out of reach.
type Levels struct {
	Level record.Level `json:"level"`
	// Next is the level that the stewards have agreed on, if its epoch has yet to come.
	Next record.Level `json:"next_level,omitempty"`
	// From is the first epoch of Next, or else of Level. It is zero for the level of the genesis.
	From proof.Term `json:"level_from_epoch,omitempty"`

	// Raisable is set if one level more would leave the council and every cohort with a quorum. Otherwise Obstacle says why not.
	Raisable bool   `json:"level_can_rise"`
	Obstacle string `json:"level_obstacle,omitempty"`
}

// Levels asks only the stewards. It fails if all that answer could be liars.
func (s Surveyor) Levels(link rpc.Link) (Levels, error) {
	l := s.ledger(link, false)
	if l == nil {
		return Levels{}, fmt.Errorf("%w from the stewards", rpc.ErrUnreachable)
	}
	return l.levels(s.Verifier.Genesis()), nil
}

// levelReport returns an empty report for a steward that gave none.
func levelReport(r *wire.Ledger) *wire.LevelReport { return cmp.Or(r.Levels, new(wire.LevelReport)) }

func (l *ledger) levels(g *proof.Genesis) Levels {
	levels := Levels{
		Level: figure(l, func(r *wire.Ledger) record.Level { return levelReport(r).Now }),
		Next:  figure(l, func(r *wire.Ledger) record.Level { return levelReport(r).Next }),
		From:  figure(l, func(r *wire.Ledger) proof.Term { return levelReport(r).From }),
	}
	if levels.Next <= levels.Level { // some stewards are a block behind
		levels.Next = 0
	}
	levels.Obstacle = cmp.Or(l.councilObstacle(g, levels.Level+1), l.cohortObstacle(g, levels.Level+1))
	levels.Raisable = levels.Obstacle == ""
	return levels
}

// councilObstacle says why too few stewards would be left at a level, if that is so.
func (l *ledger) councilObstacle(g *proof.Genesis, next record.Level) string {
	var behind []wire.Laggard
	for _, steward := range l.council {
		var runs wire.Program
		// One that answers, but takes no part in blocks, is no help either.
		if i := l.heard.Seat(steward.ID); i >= 0 && !(Stewardship{Stalled: l.replies[i].Stalled}).stalled(g) {
			runs = levelReport(l.replies[i]).Runs
		}
		if runs.Supports < next {
			behind = append(behind, wire.Laggard{ID: steward.ID, Runs: runs})
		}
	}
	able := len(l.council) - len(behind)
	if able >= l.council.Quorum() {
		return ""
	}
	return fmt.Sprintf("level %d would leave %d of the %d stewards that the ledger needs: %s", next, able, l.council.Quorum(), listLaggards(behind))
}

// cohortObstacle says why some cohort would be left with too few members at a level, if an honest steward finds that.
func (l *ledger) cohortObstacle(g *proof.Genesis, next record.Level) string {
	short := figure(l, func(r *wire.Ledger) int { return levelReport(r).Short })
	if short == 0 {
		return ""
	}
	example := levelReport(l.replies[slices.IndexFunc(l.replies, func(r *wire.Ledger) bool { return levelReport(r).Short == short })]).Example
	return fmt.Sprintf("level %d would leave %d of the cohorts with fewer than the %d members that a write needs; in %v, %s",
		next, short, g.Threshold, example.Prefix, listLaggards(example.Behind))
}

func listLaggards(behind []wire.Laggard) string {
	var parts []string
	for _, node := range behind {
		parts = append(parts, node.String())
	}
	return strings.Join(parts, "; ")
}

// A Release is the nodes that say that they run one program.
type Release struct {
	Name     string       `json:"release"`
	Supports record.Level `json:"supports_level"`
	Stewards []proof.Key  `json:"stewards"`
	Peers    []proof.Key  `json:"peers"`
}

// releases groups the nodes that answered, with the newest level first. The ledger may be nil.
func releases(l *ledger, peers []PeerStatus) []Release {
	byProgram := make(map[wire.Program]*Release)
	of := func(p wire.Program) *Release {
		if byProgram[p] == nil {
			byProgram[p] = &Release{p.Release, p.Supports, []proof.Key{}, []proof.Key{}}
		}
		return byProgram[p]
	}
	if l != nil {
		for i, steward := range l.heard {
			r := of(levelReport(l.replies[i]).Runs)
			r.Stewards = append(r.Stewards, steward.ID)
		}
	}
	for _, peer := range peers {
		r := of(peer.Runs)
		r.Peers = append(r.Peers, peer.ID)
	}
	list := make([]Release, 0, len(byProgram))
	for _, r := range byProgram {
		slices.SortFunc(r.Stewards, proof.Key.Compare)
		list = append(list, *r)
	}
	slices.SortFunc(list, func(a, b Release) int {
		return cmp.Or(cmp.Compare(b.Supports, a.Supports), cmp.Compare(b.Name, a.Name))
	})
	return list
}
