package hot

import (
	"math"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
)

const (
	// A crowd is measured over briefly, so that its size is nearly known within a second. Steady demand is measured over
	// steadily, in which the least that needs holders brings about ten readers.
	briefly, steadily = 500 * time.Millisecond, 5 * time.Second
	// A block is warm if it steadily takes warmShare of a member's uplink. Two or three of its readers then often queue behind each other.
	warmShare = 0.1
	// Holders must be filled once for each revision, so they pay only if a revision has more readers than readsPerFill.
	readsPerFill = 2
	// A member can spend spareShare of its uplink on one block. The rest is for other blocks, and for the part of fellows that fail.
	spareShare = 0.75
	// burst is how much of the uplink's time readers may ask for beyond that share before they count as a crowd. Readers who come
	// at random and ask for a third of the line hardly ever do. It is also about what empty holders cost a reader.
	burst = 300 * time.Millisecond
	// longQueue is about the round trip that a reader loses by asking somebody else.
	longQueue = 60 * time.Millisecond
)

// A demand is what readers have lately asked of one member for one block.
type demand struct {
	crowd, readers, bytes, revisions flow.DecayingSum // the first is of readers too, but over briefly

	calmAt   time.Time // when a reader last came who was not one of a crowd
	servedAt time.Time // when the member would have sent them all its part, with spareShare of its uplink

	// These are as of the last reader.
	perSecond float64 // bytes, from the whole cohort
	warm      bool    // holders would shorten the queues
	crowded   bool    // the cohort cannot do without them
	overrun   bool    // and that is no passing burst: readers steadily want more than its whole lines carry
	mounting  bool    // the crowd has outlasted briefly, and has wanted more than those carry, so their queues only grow
}

// read counts a reader of a revision of some size, which so many members share.
func (d *demand) read(now time.Time, size uint32, members int, u wire.Uplink) {
	if !hasQueue(u) && !d.warm { // a line that has had little to send has not shown what it can carry
		u.BytesPerSecond = max(u.BytesPerSecond, flow.UsualUplink)
	}
	carried := float64(max(u.BytesPerSecond, slowestLine)) * float64(members)
	d.crowd = d.crowd.Plus(now, briefly, 1, math.Inf(1))
	d.readers = d.readers.Plus(now, steadily, 1, math.Inf(1))
	d.bytes = d.bytes.Plus(now, steadily, float64(size), math.Inf(1))
	sudden := d.crowd.Value(now, briefly) * float64(size) / briefly.Seconds()
	d.perSecond = d.bytes.Value(now, steadily) / steadily.Seconds()

	const limit = time.Duration(float64(burst) / spareShare)
	backlog := max(d.servedAt.Sub(now), 0) + time.Duration(float64(size)/(spareShare*carried)*float64(time.Second))
	d.servedAt = now.Add(min(backlog, limit))

	// Each state ends at half of what began it, so that chance does not switch it to and fro.
	margin := 1.0
	if d.warm {
		margin = 0.5
	}
	pays := d.readers.Value(now, steadily) > margin*readsPerFill*(fanOut+d.revisions.Value(now, steadily))
	// Fewer readers than there are holders for the cohort to fill would be cheaper to serve.
	d.crowded = d.crowd.Value(now, briefly) >= readsPerFill*fanOut*margin && (backlog > limit || d.crowded && sudden > spareShare*carried/2)
	d.warm = d.crowded || pays && d.perSecond > margin*warmShare*carried
	d.overrun = d.perSecond > carried || d.overrun && d.perSecond > carried/2
	d.mounting = d.crowded && (d.mounting || now.Sub(d.calmAt) > briefly && sudden > carried)
	if d.crowded {
		d.perSecond = max(d.perSecond, sudden)
	} else {
		d.calmAt = now
	}
}

func (d *demand) rewritten(now time.Time) {
	d.revisions = d.revisions.Plus(now, steadily, 1, math.Inf(1))
}

func hasQueue(u wire.Uplink) bool { return u.Time(u.Waiting) > longQueue }
