package upload

import (
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
)

const (
	// Members take about relayTrips round trips to pass a block on: two for the order and the
	// requests, two to dial each other, and four for TCP's slow start.
	relayTrips = 8
	// relayRate is the bytes a second that a volunteer with 20 Mbit/s has to spare from its readers.
	relayRate = 15e6 / 8
	// longestDirect bounds the time that a writer spends on further copies, however distant the members are.
	longestDirect = 2 * time.Second
	// A block that is sent once counts as relayedCopies in the queue. So a writer that
	// keeps over half of its line busy with first copies, as one with a large file does, never sends more.
	relayedCopies = 2
	// A burst may queue for as long as a client lets its writes take, and may last for a few such times.
	burstQueue, burstFor = 4 * time.Second, 10 * time.Second
	// Copies that the line carries within inlineTime, which is a usual round trip, may go with their proposal.
	inlineTime = 50 * time.Millisecond
	// Members within nearTrip, over a line that has reached nearRate, are on the writer's own site, where processors are scarcer than lines.
	nearRate = 250e6 / 8
	nearTrip = 10 * time.Millisecond
	// The best rate of a line is remembered for one to two ratePeriods.
	ratePeriod = 30 * time.Second
	// Rates are measured from the starts of the last maxMarks uploads, which is more than most writers have under way.
	maxMarks = 128
)

// A Line is what the uploads of one writer know together about its own line. Its zero value
// knows nothing, and so takes the line for a slow one. It is safe for concurrent use.
type Line struct {
	mu       sync.Mutex
	marks    []mark
	best     [2]float64 // bytes a second, in this period and the one before
	periodAt time.Time

	// The load is what the uploads under way would send if they supplied every member. They may be waiting
	// for anything, so it only bounds the queue, which is what the line would not have carried yet at its best rate.
	load       int
	queue      float64
	inlined    float64 // a second queue, of the bytes that went with proposals
	queuedAt   time.Time
	affordedAt time.Time // when the queue was last short enough for a bid

	relayed time.Duration // how long members have lately taken to pass a block on
}

// A mark counts the bytes that have both left and arrived since some time. They show a rate that the line can reach at least.
type mark struct {
	at    time.Time
	bytes int64
}

// begin notes that an upload is sending its first bytes.
func (l *Line) begin(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.marks = append(l.marks[max(len(l.marks)+1-maxMarks, 0):], mark{at: now})
}

// deliver notes that bytes have arrived, of an upload that began at some time.
func (l *Line) deliver(now time.Time, bytes int, began time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.age(now)
	for i := range l.marks {
		if m := &l.marks[i]; !m.at.After(began) {
			m.bytes += int64(bytes)
			l.best[0] = max(l.best[0], float64(m.bytes)/max(now.Sub(m.at), time.Microsecond).Seconds())
		}
	}
}

func (l *Line) age(now time.Time) {
	if now.After(l.queuedAt) {
		carried := max(l.best[0], l.best[1]) * now.Sub(l.queuedAt).Seconds()
		l.queue, l.inlined, l.queuedAt = max(l.queue-carried, 0), max(l.inlined-carried, 0), now
	}
	switch age := now.Sub(l.periodAt); {
	case age >= 2*ratePeriod:
		l.best, l.periodAt = [2]float64{}, now
	case age >= ratePeriod:
		l.best, l.periodAt = [2]float64{0, l.best[0]}, now
	}
}

// addLoad notes that an upload has begun, or has ended if bytes is negative.
func (l *Line) addLoad(now time.Time, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.age(now)
	l.load += bytes
	l.queue = min(l.queue, float64(l.load))
}

// enqueue notes that bytes are about to be sent.
func (l *Line) enqueue(now time.Time, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.age(now)
	l.queue = min(l.queue+float64(bytes), float64(l.load))
}

// relay notes how long members have taken to pass a block on.
func (l *Line) relay(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.relayed = (l.relayed + took) / 2
}

// A bid is an upload's request to send every member a copy.
type bid struct {
	size, further int           // the bytes of its block, and those that it would add to the queue
	trip          time.Duration // to the median member
	leastRate     float64       // that the line has reached in this upload
	bulk          bool          // see [Upload.Bulk]
}

// affords reports whether the line would carry its queue and a bid's further bytes sooner than members would pass the block on.
//
// A line's best rate is held down by the members' own, and only several uploads at once can show more. So
// a line that has lately afforded a bid may take a longer queue for a while. One that stays long is a full line.
func (l *Line) affords(now time.Time, b bid) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.age(now)
	rate, further := max(l.best[0], l.best[1], b.leastRate), float64(b.further)
	relay := min(max(relayTrips*b.trip+timeToSend(b.size, relayRate), l.relayed), longestDirect)
	if l.queue+further < rate*relay.Seconds() {
		l.affordedAt = now
		return true
	}
	alone := further+float64(relayedCopies*b.size) < rate*relay.Seconds()
	return alone && !b.bulk && now.Sub(l.affordedAt) < burstFor && l.queue+further < rate*burstQueue.Seconds()
}

// Inlines reports whether a block is best sent with its proposal, like a small one. That saves the draft's round trip and
// a copy in each member's memory, but a lost race costs the bytes again, and nothing holds them back from a slow member.
func (l *Line) Inlines(now time.Time, size uint32, copies int, trip time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.age(now)
	bytes, rate := float64(copies)*float64(size), max(l.best[0], l.best[1])
	if trip > 0 && trip <= nearTrip && rate >= nearRate {
		return true
	}
	inlines := size <= wire.PieceBytes && l.inlined+l.queue+bytes < rate*inlineTime.Seconds()
	if inlines {
		l.inlined += bytes
	}
	return inlines
}
