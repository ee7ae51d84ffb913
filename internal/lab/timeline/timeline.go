// Package timeline says where the time of calls went.
//
// A [Timeline] records one call's requests, and when the call was waiting for them. From those an [Account] divides its
// time into phases, and names the likeliest cause of the longest delay. A [Profile] adds up accounts, on one machine or many.
package timeline

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Timeline is the requests of one call. It is an [rpc.Tracer], and must not be read before it has ended.
type Timeline struct {
	due time.Time

	mu       sync.Mutex
	began    time.Duration // when the client was called
	requests []*request
	waited   time.Duration // before waitFrom
	waitFrom time.Duration // zero unless the call is waiting
	end      moment        // zero until it has returned
}

// A moment is a time on two clocks. Both count from when the call was due, and the second runs only while the call waits for others.
type moment struct{ wall, waited time.Duration }

// A purpose is what a request is for.
type purpose uint8

const (
	aside    purpose = iota // it holds up nothing
	locating                // the way
	querying                // a head or a proof, and perhaps a whole block
	fetching                // a piece, or the bytes of a block
	settling
	permitting // a permit or a reservation
	drafting
	uploading
	proposing
	publishing
)

// The parts of a block are its pieces, by their indexes, and these.
const wholeBlock, noPart = -1, -2

// A request keeps no message, since their bytes are reused.
type request struct {
	to              proof.Key
	purpose         purpose
	part            int // of the block, that it asks for
	asked, answered moment
	reply
}

// A reply is what matters here of an answer.
type reply struct {
	came     bool
	err      error
	standing *wire.Standing // nil if it has none
	revision proof.Revision // that it names or brings
	lacks    bool           // the peer has a proof, and not its bytes
	outbid   bool
	staged   wire.PieceSet
	bytes    int
	first    [16]byte // of those bytes, which tell true ones from a liar's
	useful   bool     // they are among those that the read returned

	queued     time.Duration // what the peer says is waiting for its line
	overloaded bool          // it says that the request waited long for a processor
}

// New returns the timeline of a call that was due then.
func New(due time.Time) *Timeline { return &Timeline{due: due} }

// Begin says that the client is being called.
func (t *Timeline) Begin() { t.began = time.Since(t.due) }

func (t *Timeline) ended() bool { return t.end != moment{} }

func (t *Timeline) now() moment {
	m := moment{max(time.Since(t.due), 1), t.waited}
	if t.waitFrom > 0 {
		m.waited += m.wall - t.waitFrom
	}
	return m
}

func (t *Timeline) stopWaiting() moment {
	m := t.now()
	t.waited, t.waitFrom = m.waited, 0
	return m
}

// Waiting implements [rpc.Tracer].
func (t *Timeline) Waiting(waiting bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now := t.stopWaiting(); waiting {
		t.waitFrom = now.wall
	}
}

// Asked implements [rpc.Tracer]. An answer ends a wait, so the time until the call's goroutine runs again counts as the processor's.
func (t *Timeline) Asked(to proof.Key, message wire.Message) func(rpc.Answer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ended() {
		return nil
	}
	r := &request{to: to, asked: t.now()}
	r.purpose, r.part = purposeOf(message)
	t.requests = append(t.requests, r)
	return func(a rpc.Answer) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if !t.ended() {
			r.answered, r.reply = t.stopWaiting(), reply{came: true, err: a.Err}
			r.note(a.Reply)
		}
	}
}

// End says that the call has returned, with these bytes if it was a read.
func (t *Timeline) End(returned []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.end = t.stopWaiting()
	for _, r := range t.requests {
		at := max(r.part, 0) * wire.PieceBytes
		r.useful = r.bytes > 0 && at < len(returned) && bytes.HasPrefix(returned[at:], r.first[:min(r.bytes, len(r.first))])
	}
}

func purposeOf(m wire.Message) (_ purpose, part int) {
	ifWanted := func(maxBytes uint32) int {
		if maxBytes > 0 {
			return wholeBlock
		}
		return noPart
	}
	switch m := m.(type) {
	case *wire.Locate:
		return locating, noPart
	case *wire.Query:
		return querying, ifWanted(m.MaxBytes)
	case *wire.Fetch:
		return querying, ifWanted(m.MaxBytes)
	case *wire.ProxyRead:
		return querying, wholeBlock
	case *wire.FetchBytes:
		return fetching, wholeBlock
	case *wire.Guess:
		return fetching, m.Index
	case *wire.FetchPiece:
		return fetching, m.Index
	case *wire.MayWrite, *wire.Reserve:
		return permitting, noPart
	case *wire.Draft:
		return drafting, noPart
	case *wire.Deliver, *wire.Supply, *wire.Gather:
		return uploading, noPart
	case *wire.Propose:
		return proposing, noPart
	case *wire.Publish:
		if m.Settle {
			return settling, noPart
		}
		return publishing, noPart
	}
	return aside, noPart
}

func (r *reply) note(m wire.Message) {
	brings := func(revision proof.Revision, data []byte) {
		r.revision, r.bytes = revision, len(data)
		copy(r.first[:], data)
	}
	switch m := m.(type) {
	case *wire.Head:
		if m.Copy != nil {
			brings(m.Revision, m.Copy.Bytes)
		}
		r.standing, r.revision, r.lacks = new(m.Standing), m.Revision, !m.Revision.IsZero() && !m.Held
		r.queued, r.overloaded = m.Uplink.Time(m.Uplink.Waiting), m.Overloaded
	case *wire.ProxyReply:
		brings(m.Copy.Proof.Proposal.Revision, m.Copy.Bytes)
	case *wire.Copy:
		brings(m.Proof.Proposal.Revision, m.Bytes)
	case *wire.Bytes:
		brings(proof.Revision{}, m.Bytes)
	case *wire.Piece:
		brings(m.Proposal.Revision, m.Bytes)
		r.queued = m.Uplink.Time(m.Uplink.Waiting)
	case *wire.Staged:
		if r.staged, r.queued = m.Pieces, m.Queue; m.Term != 0 {
			r.standing = new(m.Standing)
		}
	case *wire.Permit:
		r.standing = new(m.Standing)
	case *wire.Ack:
		r.standing = new(m.Standing)
	case *wire.Settled:
		r.standing = new(m.Standing)
	case *wire.NotOpen:
		r.standing = &wire.Standing{Term: m.Term}
	case *wire.Outbid:
		r.outbid = true
	}
}

// open reports whether the reply is from a member of an open term.
func (r *reply) open() bool { return r.standing != nil && r.standing.Open }

// closed reports whether it is from a peer that could not speak for the cohort.
func (r *reply) closed() bool {
	return r.standing != nil && !r.standing.Open || errors.Is(r.err, wire.ErrNotSeated)
}
