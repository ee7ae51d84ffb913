package datagram

import "time"

// blockedAfter is the least silence that is taken to mean that datagrams do not get through.
const blockedAfter = 500 * time.Millisecond

// A silence decides when to give up on a path that has never answered.
//
// Its user will dial next, at a hundred times the cost. If the network is only
// slow, readers who all did that would keep it so, long after the cause had gone.
// So a path is judged by the others. While none has answered, they are given up
// one at a time and ever more seldom, until one is reached by dialling.
type silence struct {
	bypassed bool // a target has been reached by dialling

	trials    int // paths given up with nothing to go by
	nextTrial time.Time
}

// maxTrialShift bounds the time between trials, so that a client which starts offline finds its way later.
const maxTrialShift = 2

// blocks reports whether to give up on a path that has been silent since then.
// Usual is the round trip of the other paths, and anyHeard says whether any of them has answered this client.
func (s *silence) blocks(since, now time.Time, usual time.Duration, anyHeard bool) bool {
	switch waited := now.Sub(since); {
	case anyHeard || s.bypassed:
		return waited >= max(blockedAfter, 3*usual)
	case waited < blockedAfter || now.Before(s.nextTrial):
		return false
	}
	s.nextTrial = now.Add(blockedAfter << min(s.trials, maxTrialShift))
	s.trials++
	return true
}
