package steward

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/steward/comet"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A replica is this steward's copy of the ledger.
type replica struct {
	// caughtUp is set once a block agreed after the start has been applied.
	// Until then the state may be any age.
	caughtUp atomic.Bool
	restores atomic.Uint64 // how often the state has been replaced
	changed  signal

	// unsigned are the epochs of a replay that has yet to be checked. Stewards that all ran a program with other rules would
	// otherwise sign a second history, and drop their signatures on the first. It belongs to the calls of consensus.
	unsigned  []issued
	unchecked atomic.Bool // the state has come of such a replay

	mu        sync.RWMutex
	state     *ledger.State
	blockTime proof.Time // of the last block
	appliedAt time.Time  // when that was here
}

// An issued epoch comes with the volume of the epoch log that it fills, if any.
type issued struct {
	epoch  proof.Epoch
	volume []proof.Hash
}

// read calls f on the ledger. What f takes from it stays valid.
func (s *steward) read(f func(*ledger.State)) {
	s.replica.mu.RLock()
	defer s.replica.mu.RUnlock()
	f(s.replica.state)
}

// A machine is the steward as consensus sees it.
type machine struct{ *steward }

func (m machine) Snapshot() func() [][]byte { return ledger.Query(m.read, (*ledger.State).Freeze) }

func (m machine) Restore(snapshot []byte) (err error) {
	state := ledger.New(m.Genesis)
	if len(snapshot) > 0 {
		if state, err = ledger.Restore(m.Genesis, snapshot); err != nil {
			return err
		}
	}
	if err := m.verifier.Follow(state.Successions()); err != nil {
		return err
	}
	r := &m.replica
	r.mu.Lock()
	r.caughtUp.Store(false)
	r.restores.Add(1)
	r.state, r.unsigned = state, nil
	m.peerServer.CouncilMayHaveChanged() // in the blocks that it skips
	if epoch := state.Status().Epoch; epoch > 0 {
		m.lodging.require(epoch) // which may hold a decision too
	}
	r.mu.Unlock()
	m.endorser.add(state.Epochs()...)
	r.changed.raise()
	return nil
}

// signIssued signs and keeps what the blocks so far have issued.
func (m machine) signIssued() {
	for _, i := range m.replica.unsigned {
		m.endorser.add(i.epoch)
		if i.volume == nil {
			continue
		}
		if err := m.epochLog.Put(&wire.Volume{Epochs: i.volume}); err != nil {
			m.Log.Warn("a volume of the epoch log was not kept, and will be fetched again", "err", err)
		}
	}
	m.replica.unsigned = nil
	m.replica.unchecked.Store(false)
}

// logBytesPerPeer is about what a peer and its seats take in a snapshot, so that checkpoints write no more than the log does.
const logBytesPerPeer = 1 << 10

// parse checks transactions on all cores. Only a lying steward sends one that fails.
func (m machine) parse(encoded [][]byte) ([]parsedTx, []error) {
	txs, errs := make([]parsedTx, len(encoded)), make([]error, len(encoded))
	var workers sync.WaitGroup
	for first, n := 0, min(runtime.GOMAXPROCS(0), len(txs)); first < n; first++ {
		workers.Go(func() {
			for i := first; i < len(txs); i += n {
				txs[i], errs[i] = parseTx(m.Genesis, encoded[i])
			}
		})
	}
	workers.Wait()
	return txs, errs
}

func (m machine) Apply(b comet.Block) comet.Outcome {
	if err := ledger.Query(m.read, (*ledger.State).Outgrown); err != nil {
		return comet.Outcome{Halt: err}
	}
	r := &m.replica
	r.unchecked.Store(b.Replayed)
	txs, errs := m.parse(b.Txs)
	result := comet.Outcome{Errs: errs}
	r.mu.Lock()
	levels := r.state.Levels()
	r.state.Begin(b.Time)
	for i, tx := range txs {
		if errs[i] == nil {
			errs[i] = tx.applyTo(r.state)
		}
		if errs[i] == nil && tx.Tx().Body.Kind() == record.KindEnrol {
			m.peerServer.Hear(tx.Tx().Sender)
		}
	}
	outcome := r.state.End()
	m.lodging.note(r.state, &outcome)
	m.noteLevels(levels, r.state.Levels())
	if outcome.Succession != nil {
		m.peerServer.CouncilMayHaveChanged()
	}
	peers := r.state.Status().Peers
	result.State, result.LogBytes = r.state.Hash(), logBytesPerPeer*(peers[record.Live]+peers[record.Silent])
	r.blockTime, r.appliedAt = b.Time, time.Now()
	r.mu.Unlock()

	if outcome.Succession != nil {
		if err := m.verifier.Follow(ledger.Query(m.read, (*ledger.State).Successions)); err != nil {
			panic(fmt.Sprintf("steward: the ledger made a bad succession: %v", err))
		}
		m.saveSuccessions()
		result.Council = outcome.Succession.Stewards
	}
	// Only now, when no heartbeat can be granted a lease on what it supersedes,
	// may the epoch be signed.
	if outcome.Epoch != nil {
		r.unsigned = append(r.unsigned, issued{*outcome.Epoch, outcome.Volume})
	}
	if !b.Replayed {
		m.signIssued()
	}
	if r.caughtUp.Load() {
		m.announce(&outcome)
		m.metrics.txs.Add(float64(len(b.Txs)))
	}
	r.changed.raise()
	return result
}

// announce passes on what a new block brought. It must not block.
func (s *steward) announce(o *ledger.Outcome) {
	s.stamps.note(o)
	if len(o.Charters) > 0 {
		s.Log.Info("issued charters", "epoch", o.Epoch.Number, "count", len(o.Charters))
		select {
		case s.seated <- seating{o.Epoch.Number, o.Charters}:
		default:
		}
	}
	for _, r := range o.Reports {
		if r.Peer != (proof.Key{}) {
			s.Log.Warn(r.Event.String(), "peer", r.Peer.Short(), "block", r.Block, "detail", r.Detail)
		} else {
			s.Log.Warn(r.Event.String(), "prefix", r.Prefix, "term", r.Term, "gap", r.Gap)
		}
	}
	if o.Succession != nil {
		s.Log.Info("the council changed", "stewards", len(o.Succession.Stewards), "serving", s.seat() >= 0)
	}
}

// noteLevels logs what a block has done to the network's level.
func (s *steward) noteLevels(before, now record.Levels) {
	switch {
	case now == before:
	case now.Next > record.NewestLevel:
		s.Log.Warn("the stewards have agreed on a level that this program does not support; install a newer release, or this steward will stop when it begins",
			"level", now.Next, "from_epoch", now.From, "supported", record.NewestLevel)
	case now.Next == 0:
		s.Log.Info("the network's level rose", "level", now.Now, "from_epoch", now.From)
	}
}

// keepLedger catches up, and then gives the ledger what it needs to move on
// by itself: this steward's duties, and a block whenever a deadline passes.
func (s *steward) keepLedger() {
	endRecall := func() {}
	defer func() { endRecall() }()
	for s.ctx.Err() == nil {
		changed := s.replica.changed.next()
		var err error
		if !s.replica.caughtUp.Load() {
			endRecall()
			ctx, cancel := context.WithCancel(s.ctx)
			endRecall, err = cancel, s.catchUp(ctx)
		} else if duties := ledger.Query(s.read, func(l *ledger.State) []*record.Tx { return s.peerServer.Duties(l, s.identity) }); len(duties) > 0 {
			err = s.discharge(duties)
		} else if wait := s.untilDeadline(); wait <= 0 {
			err = s.engine.Sync(s.ctx)
		} else {
			s.await(changed, wait)
		}
		if err != nil && s.sleep(s.timing.Heartbeat.Std()/4) {
			s.Log.Debug("keep the ledger", "err", err)
		}
	}
}

// catchUp may leave tasks behind that fetch marks from slow stewards, until ctx is done.
func (s *steward) catchUp(ctx context.Context) error {
	began := ledger.Query(s.read, func(l *ledger.State) *ledger.State { return l })
	if err := s.engine.Sync(s.ctx); err != nil {
		return err
	}
	if err := s.showClock(); err != nil {
		return err
	}
	if err := s.recallMarks(ctx); err != nil {
		return err
	}
	s.peerServer.StartListening()
	s.pruneEpochs()
	s.read(func(l *ledger.State) {
		if l == began { // or else consensus has started again meanwhile, from a checkpoint
			s.replica.caughtUp.Store(true)
			s.Log.Info("caught up", "block", s.engine.Height(), "epoch", l.Status().Epoch)
		}
	})
	return nil
}

func (s *steward) discharge(duties []*record.Tx) error {
	var futures []comet.Future
	for _, tx := range duties {
		future, err := s.enqueue(tx)
		if err != nil {
			return err
		}
		futures = append(futures, future)
	}
	var err error
	for _, future := range futures {
		err = errors.Join(err, future(s.ctx))
	}
	return err
}

// untilDeadline returns how long until this steward should ask for a block. It
// counts from the last block, so a wrong clock here neither hurries nor delays
// it; and stewards take turns, so that one block usually does for all.
func (s *steward) untilDeadline() time.Duration {
	r := &s.replica
	r.mu.RLock()
	defer r.mu.RUnlock()
	deadline, ok := r.state.NextDeadline()
	wait := s.timing.Lease.Std() // even an idle ledger shows that often that it can still make a block
	if ok {
		wait = min(wait, max(deadline.Std().Sub(r.blockTime.Std()), 0))
	}
	turn := time.Duration(s.seat()+1) * s.timing.Heartbeat.Std() / 10
	return wait + turn - time.Since(r.appliedAt)
}

// serials numbers this steward's own transactions.
type serials struct {
	mu   sync.Mutex
	last uint64
}

// attest puts this steward's own word in the ledger, and waits until it is there.
func (s *steward) attest(body record.Body) error {
	s.serials.mu.Lock()
	recorded := ledger.Query(s.read, func(l *ledger.State) uint64 { return l.Serial(s.identity.Key(), body.Kind()) })
	s.serials.last = max(s.serials.last, recorded) + 1
	future, err := s.enqueue(record.SignSerial(s.Genesis.Network, s.identity, s.serials.last, body))
	s.serials.mu.Unlock()
	if err != nil {
		return err
	}
	return future(s.ctx)
}

func (s *steward) enqueue(tx *record.Tx) (comet.Future, error) {
	return s.engine.Submit(tx.Sender, codec.Encode(tx))
}
