package node

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/internal/lab/netem"
	"lanternpost.org/lanternpost/internal/peer"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Script is all that is wrong with a running node. The zero Script is health.
type Script struct {
	Version    int // a script never replaces a later one
	Lies       []liar.Lie
	Turns      Turns      `json:",omitzero"`
	Flood      liar.Flood `json:",omitzero"`
	Conditions []netem.Condition
	UplinkMbit float64
	Undeclared bool // the peer is not told of that cap
	ClockError time.Duration
}

// Turns have a liar tell one of its lies at a time. With the zero Turns it tells them all at once.
type Turns struct {
	From time.Time
	Each time.Duration
}

// lies returns those that the node tells now.
func (s *Script) lies() []liar.Lie {
	if s.Turns.Each == 0 || len(s.Lies) == 0 {
		return s.Lies
	}
	turn := int(max(time.Since(s.Turns.From), 0)/s.Turns.Each) % len(s.Lies)
	return s.Lies[turn : turn+1]
}

// A Tally counts what scripts have really done since the node started.
type Tally struct {
	Lies       map[liar.Lie]uint64
	Flooded    uint64
	Affected   map[int]uint64 // by condition
	Throttled  uint64
	WrongTimes uint64
}

type hooks struct {
	ctx    context.Context
	log    *slog.Logger
	script atomic.Pointer[Script]
	peer   atomic.Pointer[peer.Peer]
	honest atomic.Pointer[rpc.Handler]

	metrics    *prometheus.Registry
	liar       liar.Liar
	stewards   proof.Council
	callers    callerLog
	flooder    liar.Flooder
	ownCaller  sync.Once
	emulator   netem.Emulator
	uplink     netem.Uplink
	wrongTimes atomic.Uint64

	mu        sync.Mutex // for changes of script
	stopFlood context.CancelFunc
}

func newHooks(ctx context.Context, identity proof.Secret, log *slog.Logger) *hooks {
	h := &hooks{ctx: ctx, log: log, metrics: prometheus.NewRegistry(), stopFlood: func() {}}
	h.script.Store(new(Script))
	h.liar.VotingKey = proof.NewSecret()
	h.liar.Remove = func(ref proof.Ref) error { return h.inStore(func(s *store.Store) error { return s.Remove(ref) }) }
	h.liar.Knows = h.knows
	h.flooder.Identity, h.flooder.Log, h.flooder.Targets = identity, log, h.targets
	h.emulator.Self = identity.Key()
	return h
}

// follow puts a script in force.
func (h *hooks) follow(s Script) {
	h.mu.Lock()
	defer h.mu.Unlock()
	old := h.script.Load()
	if s.Version < old.Version {
		return
	}
	h.script.Store(&s)
	if slices.Contains(s.Lies, liar.TwoFaced) {
		h.callers.listen(h.log)
	}
	h.emulator.Set(s.Conditions)
	h.uplink.Cap(s.UplinkMbit)
	if s.UplinkMbit != old.UplinkMbit || s.Undeclared != old.Undeclared {
		h.declareUplink()
	}
	if s.Flood == old.Flood {
		return
	}
	h.stopFlood()
	if s.Flood.Rate > 0 {
		ctx, cancel := context.WithCancel(h.ctx)
		h.stopFlood = cancel
		go func() {
			if err := h.flooder.Run(ctx, s.Flood); err != nil {
				h.log.Error("flood", "err", err)
			}
		}()
	}
}

func (h *hooks) tally() Tally {
	return Tally{h.liar.Told(), h.flooder.Delivered.Load(), h.emulator.Affected(), h.uplink.Sent(), h.wrongTimes.Load()}
}

// declareUplink tells a throttled peer its cap, as its volunteer would. Its shaper could not measure one that is above the sockets.
func (h *hooks) declareUplink() {
	p, script := h.peer.Load(), h.script.Load()
	switch {
	case p == nil:
	case script.Undeclared:
		p.LimitUplink(0)
	default:
		p.LimitUplink(int64(script.UplinkMbit * 1e6 / 8))
	}
}

func (h *hooks) now() time.Time {
	if wrong := h.script.Load().ClockError; wrong != 0 {
		h.wrongTimes.Add(1)
		return time.Now().Add(wrong)
	}
	return time.Now()
}

func (h *hooks) wrapHandler(honest rpc.Handler) rpc.Handler {
	h.honest.Store(&honest)
	wrapped := h.uplink.WrapHandler(rpc.HandlerFunc(func(from proof.Key, request wire.Message) wire.Message {
		if lies := h.script.Load().lies(); len(lies) > 0 {
			return h.liar.Handle(lies, honest, from, request)
		}
		return honest.Handle(from, request)
	}))
	if soon, ok := honest.(rpc.SoonHandler); ok {
		return soonHandler{wrapped, soon, h}
	}
	return wrapped
}

// A soonHandler lets a steward put off its replies to heartbeats, unless its script must see them.
// Otherwise it would serve a backlog one sync at a time, and never catch up. See journal/scale.md.
type soonHandler struct {
	rpc.Handler
	honest rpc.SoonHandler
	hooks  *hooks
}

func (s soonHandler) HandleSoon(from proof.Key, request wire.Message, later func(wire.Message)) wire.Message {
	if script := s.hooks.script.Load(); len(script.Lies) > 0 || script.UplinkMbit > 0 {
		return s.Handle(from, request)
	}
	return s.honest.HandleSoon(from, request, later)
}

func (h *hooks) wrapCaller(caller rpc.Caller) rpc.Caller {
	caller = h.uplink.WrapCaller(h.emulator.Wrap(caller))
	// The node's own caller comes first. A steward wraps another for each audit.
	h.ownCaller.Do(func() { h.flooder.Caller = caller })
	return caller
}

// inStore calls f on the peer's store.
func (h *hooks) inStore(f func(*store.Store) error) error {
	p := h.peer.Load()
	if p == nil {
		return errNoPeer
	}
	return f(p.Store())
}

// lacks reports whether the peer has bytes to fetch in a cohort, or cannot tell.
func (h *hooks) lacks(cohort proof.Prefix) bool {
	var wanted []store.Entry
	err := h.inStore(func(s *store.Store) (err error) {
		wanted, err = s.Wanted(proof.Ref{Block: cohort.First()}, 1)
		return err
	})
	return err != nil || len(wanted) > 0 && cohort.Contains(wanted[0].Block)
}

// targets returns a few proofs from each of the peer's seats, with its fellow members.
func (h *hooks) targets() (targets []liar.Target) {
	const perSeat = 16
	p, self := h.peer.Load(), h.emulator.Self
	if p == nil {
		return nil
	}
	for _, route := range h.routes() {
		victims := slices.DeleteFunc(route.Contacts(), func(c proof.Contact) bool { return c.ID == self })
		entries, _ := p.Store().Scan(route.Charter.Prefix, proof.Ref{}, perSeat) // a flood that finds nothing does not fire
		for _, e := range entries {
			if found, err := p.Store().Proof(e.Ref); err == nil && len(victims) > 0 {
				targets = append(targets, liar.Target{Proof: found, Victims: victims})
			}
		}
	}
	return targets
}
