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
// refused is fined: its streams go unread for a while, and a flood backs up at its source.
const (
	// Each write in a row that finds a peer busy costs busyFine more than the last.
	// That can happen to an honest writer, so it never adds up to much.
	busyFine    = 10 * time.Millisecond
	maxBusyFine = 500 * time.Millisecond
	// No honest sender ever earns junkFine.
	junkFine = 5 * time.Second
	// byteFine is added for each byte that was read in vain.
	byteFine = 200 * time.Nanosecond

	// tollWait is how often a stream asks again whether a limit on bandwidth leaves room to answer it.
	tollWait = 100 * time.Millisecond

	maxFined = 16384
	// An unread stream fills its window. Beyond maxJailed that wait out a
	// junkFine, it is cheaper to hang up.
	maxJailed = 64
)

var errJailFull = errors.New("too many senders of junk")

// A docket holds the fines of one class. They go by identity, so that a new
// stream escapes none, and nobody can bring one on a neighbour at the same address.
type docket struct {
	mu     sync.Mutex
	debts  *recent.Map[proof.Key, flow.Bucket] // in seconds
	jailed atomic.Int32
}

func newDocket() *docket { return &docket{debts: recent.New[proof.Key, flow.Bucket](maxFined)} }

// fine adds to what sender owes, up to most.
func (d *docket) fine(now time.Time, sender proof.Key, fine, most time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if debt, _ := d.debts.Get(sender); d.owed(now, sender) < most {
		debt.Rate = 1
		debt.Charge(now, fine.Seconds())
		debt.Forgive(most.Seconds())
		d.debts.Put(sender, debt)
	}
}

func (d *docket) owed(now time.Time, sender proof.Key) time.Duration {
	debt, _ := d.debts.Get(sender)
	return debt.Wait(now, 0)
}

// judge fines the sender of a request of so many bytes, if reply calls for that.
func (s *session) judge(bytes int, reply wire.Message) {
	f, failed := reply.(*wire.Failure)
	if !failed {
		s.window.accepted.Add(1)
		s.window.refusals.Store(0)
		s.judged.Store(true)
		return
	}
	fine := time.Duration(bytes) * byteFine
	switch write := s.class == wire.Write; {
	case write && f.Reason == wire.ErrInvalid:
		s.window.accepted.Store(0)
		s.punishJunk()
		return
	case write && f.Reason == wire.ErrBusy:
		s.window.accepted.Store(0)
		fine += busyFine * time.Duration(s.window.refusals.Add(1))
	case f.Reason == wire.ErrFull, f.Reason == wire.ErrQuota: // an honest writer cannot know beforehand
		return
	case write && bytes <= readBufferBytes, !write && f.Reason != wire.ErrInvalid && f.Reason != wire.ErrUnsupported:
		return
	}
	s.docket.fine(time.Now(), s.from, fine, maxBusyFine)
	// A new identity would shed the fine, so a handshake that has brought only refusals counts against its address.
	if !s.judged.Swap(true) {
		s.node.suspect(s.addr)
	}
}

// punishJunk fines the sender of what no honest node sends. It could do better with a new identity, so those get scarce at its address.
func (s *session) punishJunk() {
	s.node.counters.Count(flow.Junk)
	s.docket.fine(time.Now(), s.from, junkFine, junkFine)
	s.node.suspect(s.addr)
}

// payFine waits for as long as the sender owes.
func (s *session) payFine() error {
	owed := s.docket.owed(time.Now(), s.from)
	if owed == 0 {
		return nil
	}
	s.node.counters.Count(flow.FineWait)
	if owed > maxBusyFine {
		defer s.docket.jailed.Add(-1)
		if s.docket.jailed.Add(1) > maxJailed {
			s.node.host.Disconnect(s.from)
			return errJailFull
		}
	}
	return s.wait(owed)
}

// payToll waits until the node can afford to answer, and reports whether it had to.
// The answer must then be "busy", or an auditor whose datagrams were dropped would take the node for a staller.
func (s *session) payToll() (waited bool, err error) {
	for err == nil && !s.node.uplink.shaper.MayReply(time.Now(), s.account) {
		if !waited {
			s.node.counters.Count(flow.OverLimit)
		}
		waited, err = true, s.wait(tollWait)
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
