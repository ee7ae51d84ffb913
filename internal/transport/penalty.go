package transport

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// Even a refusal costs decrypting, decoding and a reply. So a sender that has been
// refused is penalised: its streams go unread for a while, and a flood backs up at its source.
const (
	// Each write in a row that finds a peer busy costs busyPenalty more than the last.
	// That can happen to an honest writer, so it never adds up to much.
	busyPenalty    = 10 * time.Millisecond
	maxBusyPenalty = 500 * time.Millisecond
	// No honest sender ever earns junkPenalty.
	junkPenalty = 5 * time.Second
	// bytePenalty is added for each byte that was read in vain.
	bytePenalty = 200 * time.Nanosecond

	// bandwidthPoll is how often a stream asks again whether a limit on bandwidth leaves room to answer it.
	bandwidthPoll = 100 * time.Millisecond

	maxPenalised = 16384
	// An unread stream fills its window. Beyond maxWaitingOut that wait out a
	// junkPenalty, it is cheaper to hang up.
	maxWaitingOut = 64
)

var errTooMuchJunk = errors.New("too many senders of junk")

// A penaltyBox holds the penalties of one class. They go by identity, so that a new
// stream escapes none, and nobody can bring one on a neighbour at the same address.
type penaltyBox struct {
	mu      sync.Mutex
	debts   *recent.Map[proof.Key, flow.Bucket] // in seconds
	waiting atomic.Int32
}

func newPenaltyBox() *penaltyBox {
	return &penaltyBox{debts: recent.New[proof.Key, flow.Bucket](maxPenalised)}
}

// add increases what sender owes, up to most.
func (d *penaltyBox) add(now time.Time, sender proof.Key, penalty, most time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if debt, _ := d.debts.Get(sender); d.owed(now, sender) < most {
		debt.Rate = 1
		debt.Charge(now, penalty.Seconds())
		debt.Forgive(most.Seconds())
		d.debts.Put(sender, debt)
	}
}

func (d *penaltyBox) owed(now time.Time, sender proof.Key) time.Duration {
	debt, _ := d.debts.Get(sender)
	return debt.Wait(now, 0)
}

// judge penalises the sender of a request of so many bytes, if reply calls for that.
func (s *session) judge(bytes int, reply wire.Message) {
	f, failed := reply.(*wire.Failure)
	if !failed {
		s.window.accepted.Add(1)
		s.window.refusals.Store(0)
		s.judged.Store(true)
		return
	}
	penalty := time.Duration(bytes) * bytePenalty
	switch write := s.class == wire.Write; {
	case write && f.Reason == wire.ErrInvalid:
		s.window.accepted.Store(0)
		s.punishJunk()
		return
	case write && f.Reason == wire.ErrBusy:
		s.window.accepted.Store(0)
		penalty += busyPenalty * time.Duration(s.window.refusals.Add(1))
	case f.Reason == wire.ErrFull, f.Reason == wire.ErrQuota: // an honest writer cannot know beforehand
		return
	case write && bytes <= readBufferBytes, !write && f.Reason != wire.ErrInvalid && f.Reason != wire.ErrUnsupported:
		return
	}
	s.penalties.add(time.Now(), s.from, penalty, maxBusyPenalty)
	// A new identity would shed the penalty, so a handshake that has brought only refusals counts against its address.
	if !s.judged.Swap(true) {
		s.node.suspect(s.addr)
	}
}

// punishJunk penalises the sender of what no honest node sends. It could do better with a new identity, so those get scarce at its address.
func (s *session) punishJunk() {
	s.node.counters.Count(flow.Junk)
	s.penalties.add(time.Now(), s.from, junkPenalty, junkPenalty)
	s.node.suspect(s.addr)
}

// waitOutPenalty waits for as long as the sender owes.
func (s *session) waitOutPenalty() error {
	owed := s.penalties.owed(time.Now(), s.from)
	if owed == 0 {
		return nil
	}
	s.node.counters.Count(flow.PenaltyWait)
	if owed > maxBusyPenalty {
		defer s.penalties.waiting.Add(-1)
		if s.penalties.waiting.Add(1) > maxWaitingOut {
			s.node.host.Disconnect(s.from)
			return errTooMuchJunk
		}
	}
	return s.wait(owed)
}

// waitForBandwidth waits until the node can afford to answer, and reports whether it had to.
// The answer must then be "busy", or an auditor whose datagrams were dropped would take the node for a staller.
func (s *session) waitForBandwidth() (waited bool, err error) {
	for err == nil && !s.node.uplink.shaper.MayReply(time.Now(), s.account) {
		if !waited {
			s.node.counters.Count(flow.OverLimit)
		}
		waited, err = true, s.wait(bandwidthPoll)
	}
	return waited, err
}

func (s *session) wait(d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-s.node.closed:
		return errClosed
	}
}
