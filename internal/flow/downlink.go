package flow

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	// A copy that a write can do without gets a turn only within spareWait, which leaves the rest of wire.LongestWait to those that are needed.
	spareWait = 1500 * time.Millisecond
	// The turns of one collection make those of another wait for at most othersWait. Beyond that they share the line.
	othersWait = time.Second
	// A turn is given up once nothing has come in it for lapseAfter, which is TCP's least retransmission timeout.
	// A copy that is not paced comes in one request, and so shows nothing until it is here.
	lapseAfter, wholeLapseAfter = time.Second, 5 * time.Second
	// Nobody waits for the turns of a collection that has lately wasted a block, and over wasteShare of what it has sent.
	wasteShare, wasteMemory = 0.25, time.Minute
	// Turns may be behind by overrun before later ones are put off. A lost packet holds a stream up for about that long.
	overrun = 100 * time.Millisecond
	// longestTrip is the most that a writer is believed to be away.
	longestTrip = 400 * time.Millisecond

	// The uplink's rate dips whenever the node or its household is busy for a moment. Turns follow that only within uplinkMemory.
	uplinkMemory = 20 * time.Second

	// A probe is a turn that is not paced, to see whether the line is faster than was thought. It makes a queue, so the time
	// between two grows by probeBackoff for each that finds nothing. It needs probeBytes, or the error of a round trip would swamp it.
	firstProbeGap, longestProbeGap, probeBackoff = 2 * time.Second, 2 * time.Minute, 4
	probeBytes                                   = proof.MaxBlockBytes / 2
	// The line is taken to carry probeShare of a probe's speed, for about probeMemory.
	probeShare, probeMemory = 0.8, 10 * time.Minute
)

// A Downlink gives writers turns on a peer's line, so that their copies do not overlap. Those that do make a queue in the router,
// which every reader's request must wait behind. It takes the line to be as fast as the uplink, until a probe shows more.
// While nothing is known of the uplink, no readers are using it, and turns only bound what each writer has on its way.
//
// It is safe for concurrent use. See journal/turns.md.
type Downlink struct {
	// Uplink returns the bytes a second that the peer is known to be able to send, or zero. If it is nil, nothing is known.
	Uplink func() float64

	mu       sync.Mutex
	turns    []*turn // that are unfinished
	conduct  *recent.Map[proof.Key, *conduct]
	sent     DecayingSum // the uplink's highest rate
	probed   DecayingSum // the highest speed
	probeAt  time.Time
	probeGap time.Duration
}

// A Copy is the bytes of a write that one sender has for this peer.
type Copy struct {
	Sender, Collection proof.Key
	Ref                proof.Ref
	Bytes              int
}

// A turn's times are those at which bytes arrive.
type turn struct {
	Copy
	start, end, movedAt time.Time
	pace                time.Duration
	lacking             int
}

// A conduct is the bytes of a collection's turns that have lately come, and those that have not.
type conduct struct{ used, wasted DecayingSum }

// Book gives a copy its turn, or says that the line is full. To ask again for the same copy changes nothing.
func (d *Downlink) Book(now time.Time, c Copy, ask wire.TurnRequest) wire.Turn {
	uplink := d.uplink()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lapse(now)
	earliest := now.Add(min(ask.Trip, longestTrip))
	if i := slices.IndexFunc(d.turns, func(t *turn) bool { return t.Ref == c.Ref && t.Sender == c.Sender }); i >= 0 {
		return wire.Turn{Wait: min(max(d.turns[i].start.Sub(earliest), 0), wire.LongestWait), Pace: d.turns[i].pace}
	}
	rate, longest := d.rate(now, uplink), spareWait
	if ask.Need == wire.Needed {
		longest = wire.LongestWait
	}
	wait := d.wait(now, c, func(t *turn) time.Duration { return max(t.end.Sub(later(t.start, earliest)), 0) })
	if uplink > 0 { // the line also carries what has no turn, so the turns may be behind their times
		wait = max(wait, d.wait(now, c, func(t *turn) time.Duration { return timeOf(t.lacking, rate) })-earliest.Sub(now)-overrun)
	}
	// A line may be slower than it seems, so a sender's turns must also be ending.
	owed, first := 0, true
	for _, t := range d.turns {
		if first = first && t.Collection != c.Collection; t.Sender == c.Sender {
			owed += t.lacking
		}
	}
	if behind := max(wait, timeOf(owed, rate)-lapseAfter); behind > longest && !(first && ask.Need == wire.Needed) {
		return wire.Turn{Full: true, Wait: min(behind, wire.LongestWait)}
	}
	wait = min(wait, longest)
	t := &turn{Copy: c, start: earliest.Add(wait), lacking: c.Bytes}
	if t.end, t.movedAt = t.start, t.start; uplink > 0 {
		if t.end = t.start.Add(timeOf(c.Bytes, rate)); !d.probes(now, c) {
			t.pace = min(timeOf(wire.PieceBytes, rate), wire.LongestPace)
		}
	}
	d.turns = append(d.turns, t)
	return wire.Turn{Wait: wait, Pace: t.pace}
}

// Arrived notes that pieces of a write have come, and how many bytes it still lacks.
func (d *Downlink) Arrived(now time.Time, ref proof.Ref, lacking int) {
	uplink := d.uplink()
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, t := range d.turns {
		if t.Ref != ref || lacking >= t.lacking {
			continue
		}
		c := d.conductOf(t.Collection)
		c.used, t.lacking = c.used.Plus(now, wasteMemory, float64(t.lacking-lacking), math.Inf(1)), lacking
		for _, behind := range d.turns[i:] { // on the same stream
			if behind.Sender == t.Sender {
				behind.movedAt = later(now, behind.start)
			}
		}
		if lacking == 0 && t.pace == 0 && t.Bytes >= probeBytes && now.After(t.start) {
			d.measure(now, float64(t.Bytes)/now.Sub(t.start).Seconds(), uplink)
		}
	}
	d.turns = slices.DeleteFunc(d.turns, func(t *turn) bool { return t.lacking == 0 })
}

func (d *Downlink) uplink() float64 {
	if d.Uplink == nil {
		return 0
	}
	return d.Uplink()
}

func timeOf(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

// The methods below need d.mu.

// rate returns the bytes a second that the line is taken to carry.
func (d *Downlink) rate(now time.Time, uplink float64) float64 {
	d.sent = DecayingSum{max(d.sent.Value(now, uplinkMemory), uplink), now}
	if uplink > 0 {
		uplink = d.sent.sum
	}
	return max(cmp.Or(uplink, UsualUplink), probeShare*d.probed.Value(now, probeMemory))
}

// wait returns the time that is left of the turns that a copy must wait for.
func (d *Downlink) wait(now time.Time, c Copy, leftOf func(*turn) time.Duration) (wait time.Duration) {
	others := make(map[proof.Key]time.Duration)
	for _, t := range d.turns {
		left := leftOf(t)
		switch {
		case t.Sender == c.Sender:
		case d.wastes(now, t.Collection):
			left = 0
		case t.Collection != c.Collection:
			left = min(left, othersWait-others[t.Collection])
			others[t.Collection] += left
		}
		wait += left
	}
	return wait
}

func (d *Downlink) wastes(now time.Time, collection proof.Key) bool {
	c := d.conductOf(collection)
	return c.wasted.Value(now, wasteMemory) > proof.MaxBlockBytes+wasteShare*c.used.Value(now, wasteMemory)
}

func (d *Downlink) conductOf(collection proof.Key) *conduct {
	if d.conduct == nil {
		d.conduct = recent.New[proof.Key, *conduct](maxAccounts)
	}
	return d.conduct.Memo(collection, func() *conduct { return new(conduct) })
}

// lapse drops the turns that are not being used.
func (d *Downlink) lapse(now time.Time) {
	d.turns = slices.DeleteFunc(d.turns, func(t *turn) bool {
		if idle := now.Sub(t.movedAt); idle <= lapseAfter || t.pace == 0 && idle <= wholeLapseAfter {
			return false
		}
		c := d.conductOf(t.Collection)
		c.wasted = c.wasted.Plus(now, wasteMemory, float64(t.lacking), math.Inf(1))
		return true
	})
}

// probes reports whether a copy's turn is to be a probe.
func (d *Downlink) probes(now time.Time, c Copy) bool {
	if c.Bytes < probeBytes || now.Before(d.probeAt) {
		return false
	}
	d.probeGap = min(max(probeBackoff*d.probeGap, firstProbeGap), longestProbeGap)
	d.probeAt = now.Add(d.probeGap)
	return true
}

// measure takes the speed of a copy that was not paced. If that shows more, the line may be faster still.
func (d *Downlink) measure(now time.Time, speed, uplink float64) {
	if probeShare*probeShare*speed > d.rate(now, uplink) {
		d.probeAt, d.probeGap = now, 0
	}
	d.probed = DecayingSum{max(d.probed.Value(now, probeMemory), speed), now}
}
