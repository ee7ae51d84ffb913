// Package timeline records the requests of a read, and says where the time of the slowest reads went.
package timeline

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Phase is a part of a read's time.
type Phase int

const (
	Route    Phase = iota // until the first member was asked
	Detour                // from then until the request that brought the last bytes was sent
	Transfer              // that request's round trip, its wait in the holder's queue, and its bytes
	Heads                 // from the last bytes until the read returned
	phases
)

var phaseNames = [phases]string{"route", "detour", "transfer", "heads"}

// A Timeline is the requests of one read. It is safe for concurrent use.
type Timeline struct {
	mu    sync.Mutex
	began time.Time // zero unless it is recording
	took  time.Duration
	title string
	calls []*call
}

type call struct {
	to              proof.Key
	request, reply  string
	toCohort        bool
	brought         string // which bytes, if any
	asked, answered time.Duration
}

// Begin starts the recording.
func (t *Timeline) Begin() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.began = time.Now()
}

// End stops it.
func (t *Timeline) End(title string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.title, t.took, t.began = title, time.Since(t.began), time.Time{}
}

// Wrap returns a caller whose requests are recorded.
func (t *Timeline) Wrap(c rpc.Caller) rpc.Caller { return recorder{c, t} }

type recorder struct {
	caller rpc.Caller
	*Timeline
}

func (r recorder) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	c := &call{to: to.ID, request: describe(request), toCohort: !rpc.Is[*wire.Locate](request)}
	r.record(func(now time.Duration) { c.asked, r.calls = now, append(r.calls, c) })
	r.caller.Go(to, request, timeout, func(reply wire.Message, err error) {
		r.record(func(now time.Duration) {
			if c.answered, c.reply = now, fmt.Sprint(err); err == nil {
				c.reply, c.brought = describe(reply), brought(reply)
			}
		})
		done(reply, err)
	})
}

func (t *Timeline) record(note func(now time.Duration)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.began.IsZero() {
		note(time.Since(t.began))
	}
}

// brought tells apart the bytes that replies bring. The first few show whether they are a liar's.
func brought(reply wire.Message) string {
	var bytes []byte
	switch m := reply.(type) {
	case *wire.Head:
		if m.Copy != nil {
			return brought(m.Copy)
		}
	case *wire.Copy:
		bytes = m.Bytes
	case *wire.Piece:
		bytes = m.Bytes
	}
	return string(bytes[:min(len(bytes), 16)])
}

func describe(m wire.Message) string {
	short := func(r proof.Revision) uint64 { return r.Seq % 1000 }
	switch m := m.(type) {
	case *wire.Query:
		if m.MaxBytes > 0 {
			return "Query with bytes"
		}
	case *wire.Guess:
		return fmt.Sprint("Guess ", m.Index)
	case *wire.FetchPiece:
		return fmt.Sprint("FetchPiece ", m.Index)
	case *wire.Head:
		return fmt.Sprintf("Head of ..%03d, held %v, %d bytes; %d Mbit/s, %d KB waiting",
			short(m.Revision), m.Held, wire.ContentBytes(m), m.Uplink.BytesPerSecond/125_000, m.Uplink.Waiting/1000)
	case *wire.Piece:
		return fmt.Sprintf("Piece of ..%03d", short(m.Proposal.Revision))
	case *wire.Failure:
		return m.Reason.Error()
	}
	return strings.TrimPrefix(fmt.Sprintf("%T", m), "*wire.")
}

// Phases divides the time of a read that has ended.
func (t *Timeline) Phases() [phases]time.Duration {
	first := slices.IndexFunc(t.calls, func(c *call) bool { return c.toCohort })
	if first < 0 {
		return [phases]time.Duration{Route: t.took}
	}
	route := t.calls[first].asked
	last, seen := &call{asked: route, answered: route}, map[string]bool{"": true}
	for _, c := range slices.SortedFunc(slices.Values(t.calls), func(a, b *call) int { return cmp.Compare(a.answered, b.answered) }) {
		if !seen[c.brought] {
			last, seen[c.brought] = c, true
		}
	}
	return [phases]time.Duration{route, last.asked - route, last.answered - last.asked, t.took - last.answered}
}

// kept is how many timelines a Slowest keeps. That is the slowest 1% of a run of a minute or two.
const kept = 32

// A Slowest keeps the slowest of the timelines that it is given. It is safe for concurrent use.
type Slowest struct {
	mu    sync.Mutex
	lines []*Timeline
}

// Add takes a timeline that has ended.
func (s *Slowest) Add(t *Timeline) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i, _ := slices.BinarySearchFunc(s.lines, t, func(a, b *Timeline) int { return cmp.Compare(b.took, a.took) })
	s.lines = slices.Insert(s.lines, i, t)
	s.lines = s.lines[:min(len(s.lines), kept)]
}

// String lists each read with its phases, and under it each request with the milliseconds at which it was sent and answered.
func (s *Slowest) String() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	var b strings.Builder
	for _, t := range s.lines {
		fmt.Fprintf(&b, "%d ms: %s", t.took.Milliseconds(), t.title)
		for phase, took := range t.Phases() {
			fmt.Fprintf(&b, "; %s %d", phaseNames[phase], took.Milliseconds())
		}
		b.WriteString("\n")
		for _, c := range t.calls {
			fmt.Fprintf(&b, "  %5d %5d  %s  %-16s  %s\n", c.asked.Milliseconds(), c.answered.Milliseconds(), c.to.Short(), c.request, cmp.Or(c.reply, "unanswered"))
		}
	}
	return b.String()
}
