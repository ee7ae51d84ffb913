package flow

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	// RetransmitMargin is how much later than usual an answer must be before it is taken for lost.
	// Anything less is often a busy machine's scheduler.
	RetransmitMargin = 40 * time.Millisecond
	// minHedge is the least wait before a second source is asked for the same bytes.
	minHedge = 4 * time.Millisecond
	// shunFor is how long a peer that has let us down is asked only for want of others.
	shunFor = 30 * time.Second

	// FlightBytes is what one flight of datagrams carries.
	FlightBytes = 96 << 10
	// Each further flight brings twice as much and costs a round trip. Those may add up to
	// flightsTime, which is about what a block's members would spend on cutting it into pieces.
	flightsTime = 30 * time.Millisecond

	// The retry budget gains a token for five answers, as gRPC's does for ten, and one a second regardless.
	// A new caller has enough for two of its sources to fail it in the largest block.
	tokensPerAnswer = 0.2
	firstTokens     = 12
	mostTokens      = 128
)

// A Peer is what a caller has seen of one node. It decides whom a call asks
// and how long it waits, and never whom it believes.
type Peer struct {
	RTT                    // of short questions
	HeardAt      time.Time // when the last of those that it answered was asked
	Silent       bool      // we waited for it in vain, and have not heard from it since
	MissedAt     time.Time // when a confirmation last gave up on it
	ShunnedUntil time.Time // it failed to back a claim, or to send bytes that it has
	TendedAt     time.Time // when read-repair last went out of its way for it
}

// Peers is a caller's one table of round trips and health, from which all its waits derive.
// It also holds the caller's one budget for retries and hedges. It is safe for concurrent use.
type Peers struct {
	Setbacks Counters
	// Anyone is what to expect of a peer that has never answered.
	Anyone *Spread
	// NoDatagrams says that the caller's own line drops datagrams, so that its calls go by stream. The
	// transport sets it, and clears it as soon as a probe is answered. It is worth keeping between runs.
	NoDatagrams atomic.Bool
	// Backlogged says that requests for bytes are waiting for room in the caller's window. The transport keeps it.
	// A request that is sent on a guess would then save no time, and would take the room of one that is sure to bring bytes.
	Backlogged atomic.Bool

	mu        sync.Mutex
	byID      *recent.Map[proof.Key, *Peer]
	transfers [2]RTT // beyond the round trip: of a short reply, and of each piece's worth of a long one
	budget    Bucket
}

// NewPeers returns a table that remembers up to limit peers.
func NewPeers(limit int) *Peers {
	p := &Peers{Anyone: new(Spread), byID: recent.New[proof.Key, *Peer](limit), budget: Bucket{Rate: 1, Burst: mostTokens}}
	p.budget.missing = mostTokens - firstTokens
	return p
}

// Get returns what is known of a peer.
func (p *Peers) Get(id proof.Key) Peer {
	p.mu.Lock()
	defer p.mu.Unlock()
	if peer, ok := p.byID.Get(id); ok {
		return *peer
	}
	return Peer{}
}

// Note changes what is known of a peer, and returns the result.
func (p *Peers) Note(id proof.Key, change func(*Peer)) Peer {
	p.mu.Lock()
	defer p.mu.Unlock()
	peer := p.byID.Memo(id, func() *Peer { return new(Peer) })
	change(peer)
	return *peer
}

// Answered takes note of the answer to a short question.
func (p *Peers) Answered(id proof.Key, asked, now time.Time) Peer {
	peer := p.Note(id, func(peer *Peer) {
		peer.Sample(now.Sub(asked))
		peer.HeardAt, peer.Silent = asked, false
	})
	p.Anyone.sample(peer.Least, now.Sub(asked))
	return peer
}

// Shun makes a peer a last choice for a while.
func (p *Peers) Shun(id proof.Key, now time.Time) Peer {
	return p.Note(id, func(peer *Peer) { peer.ShunnedUntil = now.Add(shunFor) })
}

// Patience returns how long to wait for a peer's answer to a short question before
// going on without it. That allows for one packet to be lost and sent again.
func (p *Peers) Patience(peer Peer) time.Duration {
	rtt := p.rttOf(peer)
	return rtt.Timeout(RetransmitMargin*5/4) + rtt.Smoothed
}

// rttOf returns what is known of the round trip to a peer, or else of those to peers in general.
func (p *Peers) rttOf(peer Peer) RTT {
	if peer.Known() {
		return peer.RTT
	}
	return p.Anyone.Get()
}

// RoundTrip returns the round trip to expect of a peer, with its variation.
func (p *Peers) RoundTrip(id proof.Key) RTT { return p.rttOf(p.Get(id)) }

// Reach returns the time within which a peer has most likely answered a short question, unless a packet was lost.
func (p *Peers) Reach(peer Peer) time.Duration {
	rtt := p.rttOf(peer)
	return rtt.Smoothed + 2*rtt.Variation
}

// Trip returns the round trip to expect of a peer.
func (p *Peers) Trip(peer Peer) time.Duration { return p.rttOf(peer).Smoothed }

// transfer returns the estimate for replies of a size, and how many of its units they are.
func (p *Peers) transfer(bytes int) (*RTT, time.Duration) {
	if bytes <= wire.PieceBytes/4 {
		return &p.transfers[0], 1
	}
	return &p.transfers[1], time.Duration((bytes + wire.PieceBytes - 1) / wire.PieceBytes)
}

// Delivered takes note of good bytes from a source a trip away. That earns a part of a retry.
func (p *Peers) Delivered(bytes int, trip, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	estimate, units := p.transfer(bytes)
	estimate.Sample(max(took-trip, minHedge/4) / units)
	p.budget.Add(tokensPerAnswer)
}

// Succeeded takes note of a round that has. That earns a part of a retry.
func (p *Peers) Succeeded() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.budget.Add(tokensPerAnswer)
}

// HedgeAfter returns how long bytes may take from a source a trip away, before another is asked too.
// It goes by how long others have taken, so a queue on the caller's own line is not blamed on the source.
func (p *Peers) HedgeAfter(bytes int, trip time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	estimate, units := p.transfer(bytes)
	transfer := estimate.Timeout(0) * units
	if !estimate.Known() { // a line that carries less than a flight in a round trip is a narrow one
		transfer = trip * time.Duration(bytes) / FlightBytes
	}
	return max(trip*5/4+transfer, minHedge)
}

// AtOnce returns the most bytes to ask of one source in one request, given the least round trip to it.
// A larger block comes sooner in pieces from several. On a line that is unknown or very slow, a hedge then wastes only a piece.
func (p *Peers) AtOnce(least time.Duration) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if long := p.transfers[1]; least == 0 || !long.Known() || long.Smoothed > slowCall {
		return FlightBytes
	}
	return min(FlightBytes<<min(flightsTime/least, 8), proof.MaxBlockBytes)
}

// Spend takes from the budget what it costs to ask again for so many bytes: a token for each piece's worth.
// If the budget does not allow that, Spend returns how long it will be until it might, and otherwise zero.
// Retries and hedges thus add a bounded share to the load, just when all calls are late and would want them.
func (p *Peers) Spend(now time.Time, why Cause, bytes int) (wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if wait = p.tokens(now).Wait(now, 1); wait > 0 {
		p.Setbacks.Count(OverBudget)
		return wait
	}
	_, units := p.transfer(bytes)
	p.budget.Charge(now, float64(units))
	p.Setbacks.Count(why)
	return 0
}

// tokens returns the budget, which gains nothing for the time before its first use.
func (p *Peers) tokens(now time.Time) *Bucket {
	if p.budget.at.IsZero() {
		p.budget.at = now
	}
	return &p.budget
}

// Spare reports whether the budget has enough to hedge even what is not late.
func (p *Peers) Spare(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.tokens(now).Level(now) > firstTokens*3/4
}

// firstVariation makes a caller that has seen nothing allow for a peer on the other side of the world.
const firstVariation = 60 * time.Millisecond

// A Spread is the round trips to all the peers that have answered, taken together. It says whether
// the network spans a town or the world, so it is worth keeping between runs. It is safe for concurrent use.
type Spread struct {
	mu     sync.Mutex
	rtt    RTT           // of the least to each, since one slow reply or lost packet says nothing of a stranger
	lately time.Duration // what the last few answers took
}

// Get returns the round trip to expect.
func (s *Spread) Get() RTT {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.rtt.Known() {
		return RTT{Variation: firstVariation}
	}
	return s.rtt
}

// sample gives each answer little weight, since those of one cohort come nearest first.
func (s *Spread) sample(least, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lately += (took - cmp.Or(s.lately, took)) / 4
	s.lately = cmp.Or(s.lately, took)
	if !s.rtt.Known() {
		s.rtt.Variation = firstVariation
	}
	s.rtt.Least = 0 // a nearer peer says nothing against the farther ones
	s.rtt.sample(least, 64)
}

// Lately returns how long answers have been taking in this run, or zero if none has come.
func (s *Spread) Lately() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lately
}

// Set takes up what Get returned in an earlier run.
func (s *Spread) Set(rtt RTT) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rtt = rtt
}
