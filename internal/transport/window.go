package transport

import (
	"errors"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A stream is left unread while its calls hold more than its sender has credit for. See [flow.Credit].

const (
	// An unread stream fills its buffers. A sender without credit that would have to wait for longer
	// than longestTurn is hung up on, which keeps such streams few. Its calls would have timed out by then.
	longestTurn = 5 * time.Second
	// bandwidthPoll is how often a stream asks again whether a limit on bandwidth leaves room to answer it.
	bandwidthPoll = 100 * time.Millisecond
)

var (
	errNoCredit = errors.New("too many senders without credit are waiting")
	noCredit    = &wire.Failure{Reason: wire.ErrBusy, Detail: "an earlier request of this sender's was invalid"}
)

// awaitCredit returns when a request of some weight may be read, and reports whether that is on a borrowed turn.
func (s *session) awaitCredit(weight int) (borrowed bool, _ error) {
	var turn <-chan time.Time
	for {
		held := int(s.held.Load())
		if held < s.credit.Window(s.from) {
			return false, nil
		}
		if held >= flow.FirstCredit {
			s.node.counters.Count(flow.WindowWait)
		} else if turn == nil {
			wait, ok := s.credit.BorrowOn(time.Now(), s.account, s.from, weight, longestTurn)
			if wait == 0 {
				return true, nil
			}
			s.node.counters.Count(flow.NoCredit)
			if s.suspect(); !ok {
				s.node.host.Disconnect(s.from)
				return false, errNoCredit
			}
			turn = time.After(wait)
		}
		select {
		case <-s.freed:
		case <-turn:
			return true, nil
		case <-s.node.closed:
			return false, errClosed
		}
	}
}

// hold adds bytes to what the stream's calls hold, or takes them away if they are negative.
func (s *session) hold(bytes int) {
	if s.held.Add(int64(bytes)); bytes < 0 {
		select {
		case s.freed <- struct{}{}:
		default:
		}
	}
}

// settle changes the sender's credit by the outcome of a request.
func (s *session) settle(weight int, outcome flow.Outcome) {
	s.credit.Settle(s.from, weight, outcome)
	if outcome == flow.Forged {
		s.node.counters.Count(flow.Junk)
		s.suspect()
	}
}

// suspect makes handshakes scarce at the sender's address, since a new identity would have new credit.
func (s *session) suspect() {
	if !s.suspected.Swap(true) {
		s.node.suspect(s.addr)
	}
}

// outcome returns what a job turned out to be worth, given its reply.
func (j *job) outcome(reply wire.Message) flow.Outcome {
	switch r := reply.(type) {
	case *wire.Failure:
		if r.Reason == wire.ErrInvalid {
			return flow.Forged
		}
	case *wire.Outbid, *wire.NotOpen:
	default:
		if !j.redundant {
			return flow.Useful
		}
	}
	return flow.Wasted
}

// room returns how much of its sender's credit a job takes until it has a reply. Most blocks are smaller than their
// readers allow for. Only writes count for more than their bytes, since a forged one is dear however short it is.
func (j *job) room() int {
	var most uint32
	switch m := j.request.(type) {
	case *wire.Query:
		most = m.MaxBytes
	case *wire.Fetch:
		most = m.MaxBytes
	}
	if j.class == wire.Write {
		return j.length + callBytes(wire.Write)
	}
	return j.length + int(min(most, proof.MaxBlockBytes)/2)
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
