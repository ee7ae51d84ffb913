package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/lab/census"
	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/load"
	"lanternpost.org/lanternpost/internal/lab/netem"
	"lanternpost.org/lanternpost/internal/lab/scenario"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/proof"
)

// A strike is one occurrence of a fault.
type strike struct {
	*Injector
	scenario.Fault
	id        int
	victims   []*testbed.Node // on all machines
	newcomers []*testbed.Node
}

// lasting reports whether the victims never return to health.
func (s *strike) lasting() bool {
	switch s.Do {
	case scenario.Rotate, scenario.Replace:
		return true
	case scenario.Kill, scenario.Lie:
		return s.For == 0
	}
	return false
}

// ends returns when the fault is due to be undone.
func (s *strike) ends() time.Duration {
	brief := s.Do == scenario.Restart || s.Do == scenario.Wipe || s.Do == scenario.RollBack || s.Do == scenario.Rot
	if s.lasting() || s.For == 0 && !brief {
		return never
	}
	return s.At + s.For
}

// draw picks the victims, and names any newcomers.
func (s *strike) draw(ctx context.Context) error {
	s.drawing.Lock()
	defer s.drawing.Unlock()
	peers := s.Bed.Peers()
	if !s.Among.IsZero() {
		peers = peers[:min(s.Scale.Of(s.Among), len(peers))]
	}
	if s.Holding != nil {
		var err error
		if peers, err = s.Bed.Cohort(ctx, load.Name(*s.Holding)); err != nil {
			return err
		}
	}
	if s.Fault.Filled {
		peers = s.Injector.Filled
	} else if !s.Shapes() {
		peers = slices.DeleteFunc(slices.Clone(peers), func(n *testbed.Node) bool { return slices.Contains(s.Injector.Filled, n) })
	}
	if err := errors.Join(s.pick(peers, s.Scale.Of(s.Peers)), s.pick(s.Bed.Stewards(), s.Stewards)); err != nil {
		return err
	}
	if !s.Shapes() {
		for _, n := range s.victims {
			s.busyUntil[n] = s.ends()
			if s.Do == scenario.Lie && s.lasting() {
				s.standingLies[n.ID] = &s.Fault
			}
		}
	}
	if s.Do != scenario.Rotate && s.Do != scenario.Replace {
		return nil
	}
	for range s.victims {
		n, err := s.Bed.AddPeer()
		if err != nil {
			return err
		}
		s.newcomers, s.busyUntil[n] = append(s.newcomers, n), s.At
	}
	return nil
}

func (s *strike) pick(pool []*testbed.Node, count int) error {
	// A node has this long to come back before it is drawn again.
	const recovery = 3 * time.Second
	pool = slices.DeleteFunc(slices.Clone(pool), func(n *testbed.Node) bool {
		until, busy := s.busyUntil[n]
		return busy && until > s.Begins()-recovery && !s.Shapes()
	})
	if len(pool) < count {
		return fmt.Errorf("it needs %d nodes, and only %d are free of other faults", count, len(pool))
	}
	s.random.Shuffle(len(pool), func(i, j int) { pool[i], pool[j] = pool[j], pool[i] })
	if s.Do == scenario.Rotate { // the longest serving go first, as the tenure of seats would have it
		slices.SortStableFunc(pool, func(a, b *testbed.Node) int { return cmp.Compare(s.busyUntil[a], s.busyUntil[b]) })
	}
	s.victims = append(s.victims, pool[:count]...)
	return nil
}

func (s *strike) run(ctx context.Context) {
	var hits, begun sync.WaitGroup
	errs := make([]error, len(s.victims))
	for i, n := range s.victims {
		if n.Local {
			begun.Add(1)
			hits.Go(func() { errs[i] = s.hit(ctx, n, begun.Done) })
		}
	}
	s.sleep(ctx, s.At)
	s.Log.Info("fault", "at", s.At, "do", s.Do, "nodes", brief(s.victims))
	plight := plights[s.Do]
	if plight != Sound {
		s.setPlight(ids(s.victims), plight)
	}
	for _, n := range s.newcomers {
		if n.Local {
			hits.Go(func() {
				if err := s.join(n); err != nil {
					s.fail(s.Fault, err)
				}
			})
		}
	}
	lift := s.impair(ctx)
	begun.Wait()
	s.account(ctx)
	s.sleep(ctx, s.ends())
	lift()
	hits.Wait()
	if plight != Sound && !s.lasting() {
		s.setPlight(ids(s.victims), Sound)
	}
	if s.Do == scenario.Lie && !s.lasting() {
		s.setDuty(census.Hold)
	}

	if err := errors.Join(errs...); err != nil {
		s.fail(s.Fault, err)
	} else if s.victims[0].Local {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.outcome.Fired++
	}
}

// impair changes the network's conditions, which every machine does whoever the victims are.
func (s *strike) impair(ctx context.Context) (lift func()) {
	c := netem.Condition{ID: s.id, Nodes: ids(s.victims)}
	switch s.Do {
	case scenario.Partition:
		c.LoseIn, c.LoseOut = s.Lose != "out", s.Lose != "in"
	case scenario.Delay:
		c.RoundTrip = s.RoundTrip
	default:
		return func() {}
	}
	return s.Bed.Impair(ctx, c)
}

// account tells the census what the fault means for copies, wherever its victims run.
func (s *strike) account(ctx context.Context) {
	// Another machine's victim may not be down yet, and would show what it is about to lose.
	if slices.ContainsFunc(s.victims, func(n *testbed.Node) bool { return !n.Local }) && !s.lasting() {
		s.sleep(ctx, s.At+time.Second/4)
	}
	switch {
	case s.Do == scenario.Lie:
		s.setDuty(census.Excuse)
	case s.Do == scenario.Rotate && s.Lingers:
		s.Lost(ids(s.victims), time.Time{})
	case s.lasting():
		s.setDuty(census.Vacate)
		s.Lost(ids(s.victims), time.Time{})
	case s.Do == scenario.Wipe:
		s.Lost(ids(s.victims), time.Time{})
	case s.Do == scenario.RollBack:
		s.Lost(ids(s.victims), s.Origin.Add(s.Begins()))
	}
}

func (s *strike) setDuty(duty census.Duty) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.victims {
		if duty == census.Hold {
			delete(s.duties, n.ID)
		} else if n.Role == localnet.Peer {
			s.duties[n.ID] = duty
		}
	}
}

func (in *Injector) join(n *testbed.Node) error {
	in.Record(history.Fault{Kind: history.Join, At: in.now(), Until: in.now(), Nodes: []string{n.Name}})
	return n.Start()
}

func ids(nodes []*testbed.Node) (ids []proof.Key) {
	for _, n := range nodes {
		ids = append(ids, n.ID)
	}
	return ids
}

func brief(nodes []*testbed.Node) string {
	const most = 10
	if len(nodes) > most {
		return fmt.Sprintf("%v and %d more", nodes[:most], len(nodes)-most)
	}
	return fmt.Sprint(nodes)
}
