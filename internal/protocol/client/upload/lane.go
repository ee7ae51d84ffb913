package upload

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/proof"
)

// This file paces whole copies by how each member takes them in. What has been given to a stream cannot be taken
// back, so a member that was sent more than its line carries would soon be working only for writes that had given up.

const (
	// maxLanes is more members than a writer has copies on their way to.
	maxLanes = 4096
	// A member that has lagged behind its fellows is spared for restFactor times as long. Several
	// writers who do so leave its line mostly to the writes that cannot do without it.
	restFactor = 4
	// longestRest bounds that, for a member that was only away.
	longestRest = 10 * time.Second
)

// A lane is the whole copies that one writer has on their way to one member.
type lane struct {
	copies    []parcel // oldest first
	bytes     int
	sluggish  bool // the last one took longer than patience
	restUntil time.Time
}

type parcel struct {
	sentAt time.Time
	bytes  int
}

// lane needs l.mu.
func (l *Line) lane(member proof.Key) *lane {
	if l.lanes == nil {
		l.lanes = recent.New[proof.Key, *lane](maxLanes)
	}
	return l.lanes.Memo(member, func() *lane { return new(lane) })
}

// sending notes that a whole copy has left for a member.
func (l *Line) sending(member proof.Key, p parcel) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := l.lane(member)
	n.copies, n.bytes = append(n.copies, p), n.bytes+p.bytes
}

// settle notes that a copy is no longer awaited, and by how much the member has lagged behind its fellows.
func (l *Line) settle(now time.Time, member proof.Key, p parcel, lag time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := l.lane(member)
	if i := slices.Index(n.copies, p); i >= 0 {
		n.copies, n.bytes = slices.Delete(n.copies, i, i+1), n.bytes-p.bytes
	}
	if n.sluggish = now.Sub(p.sentAt) > patience; n.sluggish && lag > 0 {
		n.restUntil = now.Add(min(restFactor*lag, longestRest))
	}
}

// room reports whether a member can take another copy if a write needs it to, and whether it keeps up well enough to be sent one anyway.
func (l *Line) room(now time.Time, member proof.Key) (ifNeeded, anyway bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := l.lane(member)
	overdue := len(n.copies) > 0 && now.Sub(n.copies[0].sentAt) > patience
	ifNeeded = !overdue && !n.sluggish || n.bytes <= proof.MaxBlockBytes/2
	return ifNeeded, ifNeeded && !overdue && !now.Before(n.restUntil)
}
