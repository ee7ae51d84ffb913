package steward

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// recentEpochs are kept though the ledger no longer refers to them, for the
	// stamps in them and for stewards who lag.
	recentEpochs = 1024

	signingPatience = time.Second // how long a request waits for an epoch's signatures
	endorseTimeout  = 2 * time.Second
	endorseRetry    = 100 * time.Millisecond
)

// An endorser signs the epochs that the ledger makes, and gathers a quorum on each.
// It signs only what an agreed block has made. What keeps a forgetful quorum from
// agreeing on a second history is in peer_testimony.go.
type endorser struct {
	identity proof.Secret
	verifier *proof.Verifier
	log      *slog.Logger
	added    signal // there is an epoch to gather signatures on
	signed   signal // one has its quorum

	mu       sync.RWMutex
	done     map[proof.Term]proof.SignedEpoch
	pending  map[proof.Term]proof.SignedEpoch
	lastKept int // by prune
	file     *epochFile
}

func openEndorser(path string, identity proof.Secret, v *proof.Verifier, log *slog.Logger) (*endorser, error) {
	file, done, err := openEpochFile(path, log)
	if err != nil {
		return nil, err
	}
	return &endorser{
		identity: identity, verifier: v, log: log, file: file,
		done: done, pending: make(map[proof.Term]proof.SignedEpoch),
	}, nil
}

func (n *endorser) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.complain(n.file.close())
}

// complain logs trouble with the file, whose contents the others can supply again.
func (n *endorser) complain(err error) {
	if err != nil {
		n.log.Warn("keep signed epochs", "err", err)
	}
}

func (n *endorser) councilOf(e *proof.Epoch) proof.Council {
	if e.Council == 0 {
		return n.verifier.Genesis().Stewards
	}
	return n.verifier.Successions()[e.Council-1].Stewards
}

// add signs epochs of this steward's own ledger.
func (n *endorser) add(epochs ...proof.Epoch) {
	defer n.added.raise()
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, e := range epochs {
		if n.done[e.Number].Epoch == e || n.pending[e.Number].Epoch == e {
			continue
		}
		delete(n.done, e.Number)
		n.pending[e.Number] = proof.SignedEpoch{Epoch: e}
		if seat := n.councilOf(&e).Seat(n.identity.Key()); seat >= 0 {
			n.record(e.Number, seat, n.identity.Sign(e.Hash()))
		}
	}
}

// record adds a good signature to an epoch, unless it has its quorum. The caller holds n.mu.
func (n *endorser) record(number proof.Term, seat int, sig proof.Signature) {
	e, ok := n.pending[number]
	if !ok {
		return
	}
	e.Stewards.Signatures = slices.Clone(e.Stewards.Signatures) // messages may share them
	e.Stewards.Add(seat, sig)
	if len(e.Stewards.Signatures) < n.councilOf(&e.Epoch).Quorum() {
		n.pending[number] = e
		return
	}
	delete(n.pending, number)
	n.done[number] = e
	if n.file.isInPlace() {
		n.complain(n.file.append(&e))
	} else {
		n.complain(n.file.replace(n.done))
	}
	n.signed.raise()
}

// merge takes the good signatures that m has on pending epochs.
func (n *endorser) merge(m *wire.Endorsements) {
	for _, offer := range m.Epochs {
		n.mu.RLock()
		e, wanted := n.pending[offer.Epoch]
		n.mu.RUnlock()
		if !wanted {
			continue
		}
		signatures := offer.Stewards.Signatures
		for seat, signer := range n.councilOf(&e.Epoch) {
			if !offer.Stewards.Has(seat) || len(signatures) == 0 {
				continue
			}
			if !e.Stewards.Has(seat) && signer.ID.Signed(e.Hash(), signatures[0]) {
				n.mu.Lock()
				n.record(e.Number, seat, signatures[0])
				n.mu.Unlock()
			}
			signatures = signatures[1:]
		}
	}
}

// exchange answers another steward. Signatures that come before we have made
// the epoch are dropped: we will ask for them when we have.
func (n *endorser) exchange(from proof.Key, m *wire.Endorsements) (*wire.Endorsements, error) {
	if n.verifier.Council().Seat(from) < 0 {
		return nil, fmt.Errorf("%w: not a steward, as far as this one knows", wire.ErrForbidden)
	}
	n.merge(m)
	n.mu.RLock()
	defer n.mu.RUnlock()
	reply := new(wire.Endorsements)
	for _, offer := range m.Epochs {
		e, ok := n.done[offer.Epoch]
		if !ok {
			e, ok = n.pending[offer.Epoch]
		}
		if ok {
			reply.Epochs = append(reply.Epochs, wire.Endorsement{Epoch: e.Number, Stewards: e.Stewards})
		}
	}
	return reply, nil
}

// wanted returns what we have on the newest epochs that lack a quorum.
func (n *endorser) wanted() *wire.Endorsements {
	n.mu.RLock()
	defer n.mu.RUnlock()
	numbers := slices.Sorted(maps.Keys(n.pending))
	m := new(wire.Endorsements)
	for _, number := range numbers[max(len(numbers)-wire.MaxEndorsements, 0):] {
		m.Epochs = append(m.Epochs, wire.Endorsement{Epoch: number, Stewards: n.pending[number].Stewards})
	}
	return m
}

func (n *endorser) get(number proof.Term) (proof.SignedEpoch, bool) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	e, ok := n.done[number]
	return e, ok
}

// contradicts reports whether a log has another epoch in the place of one that is signed here.
func (n *endorser) contradicts(log record.EpochLog) bool {
	for i, hash := range log.Latest {
		if e, ok := n.get(proof.Term(len(log.Volumes)*record.VolumeEpochs + i + 1)); ok && e.Hash() != hash {
			return true
		}
	}
	return false
}

// backlog returns the number of epochs that lack a quorum.
func (n *endorser) backlog() int {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return len(n.pending)
}

// overgrown reports whether it is time to prune.
func (n *endorser) overgrown() bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return len(n.done) > 2*(n.lastKept+recentEpochs)
}

// prune forgets all but the recent epochs and the needed ones, which are as of the ledger's epoch asOf.
func (n *endorser) prune(needed []proof.Epoch, asOf proof.Term) {
	keep := make(map[proof.Term]bool, len(needed))
	for _, e := range needed {
		keep[e.Number] = true
	}
	stale := func(number proof.Term, _ proof.SignedEpoch) bool { return !keep[number] && number+recentEpochs <= asOf }
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.pending, stale)
	maps.DeleteFunc(n.done, stale)
	n.lastKept = len(n.done)
	n.complain(n.file.replace(n.done))
}

func (s *steward) pruneEpochs() {
	var needed []proof.Epoch
	var asOf proof.Term
	s.read(func(l *ledger.State) { needed, asOf = l.Epochs(), l.Status().Epoch })
	if !s.replica.unchecked.Load() {
		s.endorser.prune(needed, asOf)
	}
}

// endorse exchanges signatures with the other stewards while any epoch lacks its quorum.
func (s *steward) endorse() {
	for retry := endorseRetry; ; {
		added := s.endorser.added.next()
		if s.endorser.overgrown() {
			s.pruneEpochs()
		}
		request := s.endorser.wanted()
		if len(request.Epochs) == 0 {
			retry = endorseRetry
			if !s.await(added, forever) {
				return
			}
			continue
		}
		// Replies are merged as they come, so that a dead steward delays nothing.
		for _, other := range s.verifier.Council() {
			if other.ID != s.identity.Key() {
				s.caller.Go(other.Contact, request, endorseTimeout, func(reply wire.Message, err error) {
					if m, err := rpc.As[*wire.Endorsements](rpc.NewAnswer(other.Contact, request, reply, err)); err == nil {
						go s.endorser.merge(m)
					}
				})
			}
		}
		before := s.endorser.backlog()
		if !s.await(added, retry) {
			return
		}
		retry = min(2*retry, endorseTimeout)
		if s.endorser.backlog() != before {
			retry = endorseRetry
		}
	}
}

// signedEpoch returns an epoch as it goes into an anchor, waiting a moment for a new one.
func (s *steward) signedEpoch(number proof.Term) (proof.SignedEpoch, error) {
	e, err := s.awaitQuorum(number)
	s.read(func(l *ledger.State) { e.Bridge = l.Bridge(number) })
	return e, err
}

func (s *steward) awaitQuorum(number proof.Term) (proof.SignedEpoch, error) {
	if e, ok := s.endorser.get(number); ok {
		return e, nil
	}
	for until := time.Now().Add(signingPatience); ; {
		signed := s.endorser.signed.next()
		if e, ok := s.endorser.get(number); ok {
			return e, nil
		}
		if wait := time.Until(until); wait <= 0 || !s.await(signed, wait) {
			return proof.SignedEpoch{}, fmt.Errorf("%w: too few stewards have signed epoch %d yet", wire.ErrBusy, number)
		}
	}
}
