// Package membership is a peer's dealings with the stewards. It enrols the
// peer, turns heartbeats into leases, takes up the seats that the ledger gives
// it, and follows the registry of collections and the directory. From what the
// stewards remember, it also finds out whether the peer's store is a backup.
//
// All of that runs in the background. No read or write waits for a steward, and
// nothing is done on the word of fewer stewards than must include an honest one.
package membership

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/protocol/common/horizon"
	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Config is what an Agent needs from the peer around it.
type Config struct {
	Identity   proof.Secret
	Invitation *record.Token // needed only until the peer is admitted
	Capacity   func() int64  // in bytes; nil or zero for no stated limit
	Addrs      func() []string
	Date       func() time.Time // the wall clock; nil if the stewards are not to be told it
	Member     *cohort.Member
	Directory  *directory.Replica
	Caller     rpc.Caller
	Log        *slog.Logger
	Release    string // the name of this program's

	// MarkLost says that the peer's own note of how far its store had got is damaged.
	// The store then takes a new id even if the ledger does not know the peer, unless the stewards remember a mark that it has reached.
	MarkLost bool

	// SaveRoutes keeps what [Agent.Restore] is given after a restart, so that the peer
	// can show readers the way while the ledger is down. That is durable on return, and calls do not overlap.
	// The directory is nil if the one that was saved last is to stay.
	SaveRoutes func([]wire.Route, *directory.Saved) error
	// Moved is called when the peer has taken up a seat, or lost one.
	Moved func(ch *proof.Charter)
	// Filling, if set, is called when [Agent.Bare] may have changed.
	Filling func()
	// Copying, if set, returns the seats in which the peer has bytes to fetch, in order.
	Copying func() []proof.Prefix
	// TookOver, if set, is called after each attempt at a handover that leaves the peer ready.
	TookOver func(ch *proof.Charter, whole bool)
}

// An Agent acts for one peer. It is safe for concurrent use.
type Agent struct {
	Config
	verifier *proof.Verifier
	genesis  *proof.Genesis

	started     wire.StoreMark // how far the store had got when the peer started
	opened      wire.StoreMark // the mark by which it is to be judged; see openedAt
	knowsOpened bool           // or else each heartbeat tries to find out

	trail    trail
	registry registry
	spent    spentLists
	bare     bareSeats
	horizons atomic.Pointer[horizon.Table]
	saver    saver
	rand     *rand.Rand    // for the heartbeats alone, to keep peers out of step
	patience time.Duration // for the last stewards of a beat, when the first disagree
	nudged   rpc.Signal
	readied  rpc.Signal
	released rpc.Signal // the peer is departing, and nothing is gained by its staying
	outdated rpc.Signal // the stewards have told of a newer directory, or cannot make one
	copied   rpc.Signal // the peer has got its first directory

	edition      atomic.Uint64                 // of the directory, the newest that an honest steward has told of
	visitor      atomic.Pointer[proof.Contact] // see Announced
	storeChecked atomic.Bool
	leaving      atomic.Bool
	left         atomic.Bool
	departing    atomic.Bool
	epoch        atomic.Uint64         // the newest that an honest steward has reached
	stirred      atomic.Bool           // the peer has had news, or made progress, since its seats were last gone through
	refusal      atomic.Pointer[error] // set if the ledger will not admit the peer, or has outgrown its program

	worth     atomic.Pointer[wire.Worth]
	enrolment atomic.Pointer[proof.Hash] // as the ledger last had it

	calendars calendars

	level         atomic.Int64 // see Level
	date          atomic.Int64 // see LedgerDate
	warnedOfLevel bool         // that a raise is coming which this program does not support

	mu     sync.Mutex
	seats  map[seatID]*seat
	turn   time.Duration    // on the Uptime, before which a founder fetches no seat
	steady []wire.SeatLease // as the stewards last gave them, if that left nothing to do
	busy   map[string]bool  // background tasks in progress, by name
}

// New returns an agent.
func New(c Config) *Agent {
	seed := c.Member.VotingKey.Key() // which is new at each start
	a := &Agent{
		Config:   c,
		verifier: c.Member.Verifier,
		genesis:  c.Member.Verifier.Genesis(),
		started:  markOf(c.Member.Store),
		spent:    spentLists{bySteward: make(map[proof.Key]wire.Spent)},
		rand:     rand.New(rand.NewChaCha8(seed)),
		patience: c.Member.Verifier.Genesis().Timing.Lease.Std() / 2,
		seats:    make(map[seatID]*seat),
		busy:     make(map[string]bool),
	}
	a.calendars.bySteward = make(map[proof.Key]calendar)
	a.opened, a.knowsOpened = openedAt(c.Member.Store, a.started)
	return a
}

// Nudge asks for a heartbeat soon, because the ledger may have news.
func (a *Agent) Nudge() {
	a.stirred.Store(true)
	a.nudged.Raise()
}

// Leave asks the ledger to give the peer's seats to others.
func (a *Agent) Leave() {
	a.leaving.Store(true)
	a.Nudge()
}

// Leaving reports whether Leave has been called.
func (a *Agent) Leaving() bool { return a.leaving.Load() }

// Admitted reports whether the stewards have said that the ledger knows the peer.
func (a *Agent) Admitted() bool { return a.enrolment.Load() != nil }

// Left reports whether, after Leave, the ledger has taken note and has no seat left for the peer.
func (a *Agent) Left() bool { return a.left.Load() }

// Depart tells the ledger that the peer is about to stop, and returns when its cohorts can do without it. Until
// then it serves as usual, so that too many who stop together can still hand their terms over. Run must be running.
//
// It does not wait for stewards who do not answer, nor for longer than two heartbeats, by when they would have missed it anyway.
func (a *Agent) Depart(task rpc.Task) {
	a.departing.Store(true)
	a.Nudge()
	task.Sleep(2*a.genesis.Timing.Heartbeat.Std(), &a.released)
}

// minBeatGap limits the heartbeats that nudges can cause.
const minBeatGap = 20 * time.Millisecond

// Run acts for the peer until the task should give up. It fails only if the ledger will not admit the peer,
// or with [record.ErrTooOld].
func (a *Agent) Run(task rpc.Task) error {
	task.Go(a.reportReadiness)
	task.Go(a.reportCopying)
	task.Go(a.followDirectory)
	task.Go(a.keepSaved)

	every, eager := a.genesis.Timing.Heartbeat.Std(), minBeatGap
	for task.Err() == nil {
		if err := a.refusal.Load(); err != nil {
			return *err
		}
		if a.Member.Store.Health().OutOfService() { // the stewards then replace the peer as they would a dead one
			task.Sleep(every/4, nil)
			continue
		}
		b := a.beat(task.Link())
		settled := a.heed(task, b)

		// After news, ask again soon and then less often until the stewards agree.
		// But stewards who are slow or silent may be swamped, and every peer sees that at once.
		wait := every - a.upTo(every/8)
		if !settled {
			eager = max(eager, 2*(a.Member.Uptime()-b.sent))
			if len(b.leases) < b.council.Quorum() {
				eager = max(eager, every/4+a.upTo(every/4))
			}
			wait, eager = min(eager, wait), min(2*eager, every)
		}
		if task.Sleep(wait, &a.nudged) {
			eager = minBeatGap
			task.Sleep(minBeatGap-(a.Member.Uptime()-b.sent), nil)
		}
	}
	return nil
}

func (a *Agent) upTo(d time.Duration) time.Duration { return time.Duration(a.rand.Int64N(int64(d))) }

// A beat is the stewards' replies to one round of heartbeats.
type beat struct {
	sent    time.Duration // on the member's Uptime
	council proof.Council
	from    []proof.Contact
	leases  []*wire.Lease
	unaware []proof.Contact // the stewards who have not heard of that council
}

func (a *Agent) beat(link rpc.Link) *beat {
	timeout := a.genesis.Timing.Lease.Std() / 2
	// In this order, or we might claim to know of a later council than the one whose replies we count.
	request := &wire.Heartbeat{VotingKey: a.Member.VotingKey.Key(), Successions: len(a.verifier.Successions()), StoreMark: a.trail.tell(a.mark())}
	request.MarkSigned = a.trail.sign(a.Identity, request.StoreMark)
	request.Witnessed, request.Runs = a.verifier.Witnessed(), wire.ThisProgram(a.Release)
	if a.Date != nil {
		request.Clock = max(proof.At(a.Date()), 1)
	}
	b := &beat{sent: a.Member.Uptime(), council: a.verifier.Council()}
	b.from, b.leases = make([]proof.Contact, 0, len(b.council)), make([]*wire.Lease, 0, len(b.council))
	for _, s := range b.council {
		link.Ask(s.Contact, request, timeout)
	}
	start, listed := link.Now(), make(map[proof.Key][]wire.SeatLease) // by the stewards that have more to list
	for until := start.Add(timeout); link.Waiting() > 0; {
		answer, ok := link.Next(until)
		if !ok {
			break
		}
		lease, err := rpc.As[*wire.Lease](answer)
		if errors.Is(err, wire.ErrMissing) {
			b.unaware = append(b.unaware, answer.From)
		}
		if err != nil {
			continue
		}
		if len(lease.Successions) > 0 {
			_ = a.verifier.Follow(lease.Successions) // one steward may lie
		}
		full := len(lease.Seats) == wire.MaxLeases
		if earlier := listed[answer.From.ID]; earlier != nil {
			lease = new(*lease)
			lease.Seats = append(earlier, lease.Seats...)
		}
		if full && len(lease.Seats) < wire.MaxLeasesInAll {
			rest := *request
			listed[answer.From.ID], rest.After = slices.Clip(lease.Seats), &lease.Seats[len(lease.Seats)-1].Prefix
			link.Ask(answer.From, &rest, timeout)
			continue
		}
		b.from, b.leases = append(b.from, answer.From), append(b.leases, lease)
		if len(b.leases) == b.council.Quorum() {
			wait := link.Now().Sub(start) // the rest could add nothing but a longer registry
			if !b.unanimous() {
				wait = max(wait, a.patience)
			}
			until = link.Now().Add(wait)
		}
	}
	// Stewards who disagree are mostly a block apart, and to ask again is quicker than to wait for
	// a dead one. But if they go on disagreeing, it may take a slow one to outvote a quick liar.
	if a.patience = min(2*a.patience, timeout); b.unanimous() {
		a.patience = timeout / 32
	}
	return b
}

func (b *beat) unanimous() bool {
	return !slices.ContainsFunc(b.leases, func(l *wire.Lease) bool { return !slices.Equal(l.Seats, b.leases[0].Seats) })
}

// agreed returns a reply that is the same as so many others that one is honest, or nil.
func (b *beat) agreed(same func(x, y *wire.Lease) bool) *wire.Lease {
	for _, x := range b.leases {
		count := 0
		for _, y := range b.leases {
			if x == y || same(x, y) {
				count++
			}
			if count > b.council.Faults() {
				return x
			}
		}
	}
	return nil
}

// attested returns the highest figure that an honest steward has reached. More must have replied than can lie.
func attested[T cmp.Ordered](b *beat, figure func(*wire.Lease) T) T {
	figures := make([]T, 0, proof.MaxSigners)
	for _, lease := range b.leases {
		figures = append(figures, figure(lease))
	}
	slices.Sort(figures)
	return figures[len(figures)-1-b.council.Faults()]
}

// heed acts on a beat, and reports whether that left nothing to ask about soon.
func (a *Agent) heed(task rpc.Task, b *beat) (settled bool) {
	for _, steward := range b.unaware {
		a.background(task, "council/"+steward.ID.String(), func(link rpc.Link) {
			_, _ = rpc.Call[*wire.Done](link, steward, wire.CouncilOf(a.verifier), council.Timeout) // the next beat shows whether it arrived
		})
	}
	if len(b.leases) > b.council.Faults() && !a.heedLevel(b) {
		return false
	}
	a.heedDate(b)
	for i, lease := range b.leases {
		from := b.from[i]
		a.heedEditions(task, from, lease)
		if a.registry.behind(from.ID, lease.Registry) {
			a.background(task, "registry/"+from.ID.String(), func(link rpc.Link) { a.followRegistry(link, from) })
		}
	}
	if len(b.leases) > b.council.Faults() {
		a.epoch.Store(uint64(attested(b, func(l *wire.Lease) proof.Term { return l.Epoch })))
		a.heedWorth(b)
	}
	a.heedEdition(b)
	if !a.recheckStore(b) {
		return false
	}
	a.checkStore(b)
	a.heedBare(b)
	a.heedHorizons(b)
	if a.departing.Load() {
		a.depart(task, b)
		a.heedSeats(task, b)
		return false
	}
	enrolled := a.StoreChecked() && a.enrol(task, b)
	if !enrolled || len(b.leases) < b.council.Quorum() { // addresses may then have to spread without the ledger
		a.outdated.Raise()
	}
	return a.heedSeats(task, b) && enrolled
}

// depart has the ledger note that the peer is stopping, and then waits for an honest steward to let it go.
func (a *Agent) depart(task rpc.Task, b *beat) {
	switch lease := b.agreed(func(x, y *wire.Lease) bool { return samePeer(x, y) && x.Needed == y.Needed }); {
	case len(b.leases) < b.council.Quorum():
		a.released.Raise()
	case lease == nil:
	case lease.Peer != nil && !lease.Peer.Departed && len(lease.Seats) > 0:
		a.background(task, "depart", func(link rpc.Link) {
			if council.Submit(link, a.verifier, a.sign(&record.Depart{Enrolment: lease.Peer.Enrolment}), true) == nil {
				a.Nudge()
			}
		})
	case !lease.Needed:
		a.released.Raise()
	}
}

func samePeer(x, y *wire.Lease) bool {
	return x.Peer == y.Peer || x.Peer != nil && y.Peer != nil && reflect.DeepEqual(x.Peer, y.Peer)
}

// roughlyEqual lets a capacity that follows a measurement drift by a third before the ledger is told.
func roughlyEqual(a, b int64) bool { return max(a, b)-min(a, b) <= min(a, b)/3 }

// enrol brings the ledger's record of the peer up to date, and reports whether it was.
func (a *Agent) enrol(task rpc.Task, b *beat) bool {
	lease := b.agreed(samePeer)
	if lease == nil {
		return false
	}
	known := lease.Peer
	if known != nil {
		a.enrolment.Store(&known.Enrolment)
	}
	enrol := &record.Enrol{
		VotingKey: a.Member.VotingKey.Key(), Store: a.Member.Store.ID(), Addrs: a.Addrs(),
		Full: a.Member.Store.Full(),
	}
	if a.Capacity != nil {
		enrol.CapacityBytes = a.Capacity()
	}
	var body record.Body = enrol
	current := known != nil && known.VotingKey == enrol.VotingKey && known.Store == enrol.Store && slices.Equal(known.Addrs, enrol.Addrs)
	switch leaving := a.leaving.Load(); {
	// A leaver that has restarted must enrol its new key while it has seats, for its cohorts may need it to hand them over.
	case known == nil && leaving, known != nil && (known.Presence == record.Evicted || leaving && known.Leaving && (current || len(lease.Seats) == 0)):
		a.left.Store(leaving && len(lease.Seats) == 0)
		return true
	case known == nil && a.Invitation != nil:
		enrol.Admission = a.Invitation.Admit(a.Identity.Key())
		enrol.Epoch = attested(b, func(l *wire.Lease) proof.Term { return l.Epoch })
	case known == nil:
	case !current, !leaving && (known.Full != enrol.Full || !roughlyEqual(known.Capacity, enrol.CapacityBytes)):
		enrol.Previous = known.Enrolment
	case leaving:
		body = &record.Leave{Enrolment: known.Enrolment}
	default:
		return true
	}
	a.background(task, "enrol", func(link rpc.Link) {
		err := council.Submit(link, a.verifier, a.sign(body), true)
		switch {
		case err == nil:
			a.Nudge()
		case !errors.Is(err, wire.ErrForbidden) || known != nil:
		case a.Member.Store.Usage().Revisions > 0: // among which may be a last copy
			a.Log.Warn("the ledger has forgotten this peer; without a new invitation it only hands over what it holds")
		default:
			a.refusal.Store(new(fmt.Errorf("the ledger does not admit this peer; it needs a valid invitation: %w", err)))
			a.Nudge()
		}
	})
	return false
}

func (a *Agent) sign(body record.Body) *record.Tx {
	return record.Sign(a.genesis.Network, a.Identity, body)
}

// background runs f in the background, unless the last task of that name is still running.
func (a *Agent) background(task rpc.Task, name string, f func(rpc.Link)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.busy[name] {
		return
	}
	a.busy[name] = true
	task.Go(func(child rpc.Task) {
		f(child.Link())
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.busy, name)
	})
}
