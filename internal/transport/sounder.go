package transport

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/datagram"
	"lanternpost.org/lanternpost/internal/transport/site"
	"lanternpost.org/lanternpost/proof"
)

const (
	// A sounding pings pingsAtOnce of the panel. The promptest counts, so one that is dead, busy or lying cannot slow the node.
	panelSize, pingsAtOnce = 8, 3
	// soundEvery keeps the pings under a fortieth of the slowest line.
	soundEvery = 100 * time.Millisecond
	// A ping that is lostAfter late is taken for lost.
	lostAfter = 400 * time.Millisecond
	// promptPing is so little late that the others need not be waited for.
	promptPing = 10 * time.Millisecond
	// Once in panelLife the panel is pinged, and those who have been silent for that long are replaced.
	panelLife = time.Minute
	// So is the oldest, after landmarkLife. Otherwise a route that has grown longer would pass for
	// a queue for ever, and liars, who are always up, would come to fill the panel.
	landmarkLife = 5 * panelLife
	// firstPingTimeout is twice the longest round trip, and also how often a node with no panel looks for one at first.
	firstPingTimeout = time.Second
)

// A sounder pings a panel of other nodes while this one is sending, and tells the shaper of the queue that the pings meet.
type sounder struct {
	node       *Node
	candidates func() []proof.Contact
	send       func(to datagram.Target, timeout time.Duration, done func(error)) // one ping
	nudged     chan struct{}
	panel      []*landmark
}

// A landmark is a node whose distance is known.
type landmark struct {
	datagram.Target
	least         time.Duration // round trip; zero until it has answered
	chosen, heard time.Time
}

// An echo is the outcome of a ping.
type echo struct {
	from *landmark
	trip time.Duration
	err  error
}

func newSounder(n *Node, candidates func() []proof.Contact) *sounder {
	n.uplink.shaper.Watch(flow.NoLine)
	send := func(to datagram.Target, timeout time.Duration, done func(error)) { n.datagrams.Ping(to, timeout, done) }
	return &sounder{node: n, candidates: candidates, send: send, nudged: make(chan struct{}, 1)}
}

// nudge says that the node is sending, or would like to. It does not block, and s may be nil.
func (s *sounder) nudge() {
	if s == nil {
		return
	}
	select {
	case s.nudged <- struct{}{}:
	default:
	}
}

func (s *sounder) run() {
	pause := firstPingTimeout / 4
	renewal := time.NewTimer(pause)
	defer renewal.Stop()
	for {
		select {
		case <-s.node.closed:
			return
		case <-renewal.C:
			if pause = min(2*pause, panelLife); s.renew() >= pingsAtOnce {
				pause = panelLife
			}
			renewal.Reset(pause)
		case <-s.nudged:
			s.soundWhileBusy()
		}
	}
}

// soundWhileBusy makes a sounding if the node is busy, and sees to the next.
func (s *sounder) soundWhileBusy() {
	rested := time.After(soundEvery / 10)
	if len(s.panel) == 0 {
		rested = time.After(soundEvery)
	} else if s.node.uplink.shaper.Busy(time.Now()) {
		rested = time.After(soundEvery)
		s.sound()
		s.nudge()
	}
	select {
	case <-rested:
	case <-s.node.closed:
	}
}

// renew fills the panel with nodes that answer, and returns how many it has.
func (s *sounder) renew() int {
	remote := s.remote()
	asked := slices.SortedFunc(slices.Values(s.panel), func(a, b *landmark) int { return a.chosen.Compare(b.chosen) })
	if len(asked) > 0 && time.Since(asked[0].chosen) > landmarkLife {
		asked = asked[1:] // one at a time, since a new one cannot tell a queue that is there already from its distance
	}
	for _, to := range remote {
		if len(asked) < panelSize && !slices.ContainsFunc(asked, func(l *landmark) bool { return l.ID == to.ID }) {
			asked = append(asked, &landmark{Target: to, chosen: time.Now()})
		}
	}
	echoes := s.ping(asked)
	for range asked {
		(<-echoes).late()
	}
	s.panel = slices.DeleteFunc(asked, func(l *landmark) bool { return time.Since(l.heard) > panelLife })
	switch shaper := s.node.uplink.shaper; {
	case len(s.panel) > 0:
		shaper.Watch(flow.Sounded)
	case len(remote) > 0:
		shaper.Watch(flow.Unwatched)
	default:
		shaper.Watch(flow.NoLine)
	}
	return len(s.panel)
}

// remote returns the candidates that are beyond this machine, in a random order. If
// any has a public address it returns only those, since the rest may be on this side of the router.
func (s *sounder) remote() []datagram.Target {
	var public, private []datagram.Target
	for _, c := range s.candidates() {
		addr, ok := datagramAddr(c.Addrs)
		if !ok {
			if name, port := s.node.names.find(c.Addrs, time.Now()); name != nil {
				addr = name.at(port)
			}
		}
		switch _, isPublic := site.Of(addr.Addr()); {
		case !addr.IsValid() || addr.Addr().IsLoopback() || c.ID == s.node.self:
		case isPublic:
			public = append(public, datagram.Target{ID: c.ID, Addr: addr})
		default:
			private = append(private, datagram.Target{ID: c.ID, Addr: addr})
		}
	}
	if len(public) == 0 {
		public = private
	}
	rand.Shuffle(len(public), func(i, j int) { public[i], public[j] = public[j], public[i] })
	return public
}

func (s *sounder) sound() {
	rand.Shuffle(len(s.panel), func(i, j int) { s.panel[i], s.panel[j] = s.panel[j], s.panel[i] })
	asked := s.panel[:min(len(s.panel), pingsAtOnce)]
	o, echoes := flow.Sounding{Queued: lostAfter}, s.ping(asked)
	for range asked {
		switch e := <-echoes; {
		case e.err == nil:
			o.Sent, o.Queued = o.Sent+1, min(o.Queued, e.late())
		case errors.Is(e.err, datagram.ErrTimeout):
			o.Sent, o.Lost = o.Sent+1, o.Lost+1
		}
		if o.Queued < promptPing {
			break
		}
	}
	if o.Sent > 0 {
		s.node.uplink.shaper.Sound(time.Now(), o)
		s.node.uplink.reconsider()
	}
}

// ping returns a channel on which each landmark's echo will come.
func (s *sounder) ping(landmarks []*landmark) <-chan echo {
	echoes := make(chan echo, len(landmarks))
	for _, l := range landmarks {
		sent, timeout := time.Now(), firstPingTimeout
		if l.least > 0 {
			timeout = l.least + lostAfter
		}
		s.node.uplink.shaper.Spend(sent, onTheWire(0))
		s.send(l.Target, timeout, func(err error) { echoes <- echo{l, time.Since(sent), err} })
	}
	return echoes
}

// late takes note of an echo, and returns how much longer it took than the quickest from there.
func (e echo) late() time.Duration {
	l := e.from
	if e.err != nil {
		return lostAfter
	}
	if l.heard = time.Now(); l.least == 0 || e.trip < l.least {
		l.least = e.trip
	}
	return e.trip - l.least
}
