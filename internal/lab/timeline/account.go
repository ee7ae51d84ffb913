package timeline

import (
	"cmp"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A Phase is a part of a call's time. Where two overlap, the earlier has the time that they share.
// All but Start and Computing are time in which the call was waiting for others.
type Phase int

const (
	Start     Phase = iota // from when it was due until its first request
	Route                  // until it asked the first member
	Heads                  // a read's wait for t heads, and for what the members claim to be proved or disproved
	Permit                 // a write's wait for t members to take its draft, or else until it proposed
	Bytes                  // until a read had its bytes, or t members had a write's. Those of a small write go with the proposal.
	Settle                 // a read's wait for the revision to be made to last
	Votes                  // until a write had its proof
	Acks                   // until it was saved
	Computing              // verifying, signing and hashing, with the wait for a processor
	phases
)

var phaseNames = [phases]string{"start", "route", "heads", "permit", "bytes", "settle", "votes", "acks", "computing"}

func (p Phase) String() string { return phaseNames[p] }

// Phases is a time for each phase.
type Phases [phases]time.Duration

// Total returns their sum.
func (p *Phases) Total() (total time.Duration) {
	for _, d := range p {
		total += d
	}
	return total
}

// A World is what the lab knows of the network, and its clients do not.
type World struct {
	CohortSize, Threshold int
	Routeless             bool // a read must ask the way

	// Trip is the round trip within which t of a cohort's members lie, and Nearest that to the nearest guide.
	// If they are zero, the quickest of a call's own requests stands for both.
	Trip, Nearest time.Duration
	// ReadRate is the bytes a second that a cohort can send a reader, and WriteRate what its t'th fastest member can take. Zero is no limit.
	ReadRate, WriteRate float64

	Silent, Lying func(proof.Key) bool
	// Congested reports whether a packet has waited long for a peer's line since then. It is nil if the lab cannot see the lines.
	Congested func(peer proof.Key, since time.Time) bool
	// Stall returns the longest that the machine has held up the lab's own packets since then. It is nil if that is not measured.
	Stall func(since time.Time) time.Duration
}

// A Call is what its caller knows of it.
type Call struct {
	Write, Missed bool
	Size          int
}

// An Account says where one call's time went.
type Account struct {
	Call
	Phases Phases // which add up to its latency
	// Limit is the least that it could take: its round trips and its bytes, with no queue, loss, fault or computing.
	Limit time.Duration
	Cause Cause
}

// A span is the requests for which a phase waited.
type span struct {
	purposes []purpose
	from, to moment   // from when they could first be sent, until the phase ended
	last     *request // whose answer ended it, if one did
}

// An accountant works out one account.
type accountant struct {
	*Timeline
	*World
	Account
	arrivals []*request // those that were answered, in that order
	trip     time.Duration
	least    Phases
	spans    [phases]span
	at       moment // how far the call has been accounted for
}

// Account divides the time of a call that has ended.
func (t *Timeline) Account(w *World, c Call) Account {
	a := accountant{Timeline: t, World: w, Account: Account{Call: c}, trip: w.Trip, at: t.end}
	a.arrivals = slices.DeleteFunc(slices.Clone(t.requests), func(r *request) bool { return !r.came })
	slices.SortStableFunc(a.arrivals, func(x, y *request) int { return cmp.Compare(x.answered.wall, y.answered.wall) })
	for _, r := range a.arrivals {
		if took := r.answered.wall - r.asked.wall; w.Trip == 0 && r.err == nil && (a.trip == 0 || took < a.trip) {
			a.trip = took
		}
	}
	if len(t.requests) > 0 {
		a.at = t.requests[0].asked
	}
	a.Phases[Start] = a.at.wall
	if c.Write {
		a.divideWrite()
	} else {
		a.divideRead()
	}
	a.Phases[Computing] = t.end.wall - a.Phases.Total()
	a.Limit, a.Cause = a.least.Total(), a.cause()
	return a.Account
}

// spend gives a phase the waiting until a moment, and notes what it was waiting for.
func (a *accountant) spend(p Phase, s span) {
	if s.to.wall < a.at.wall {
		s.to = a.at
	}
	waited := s.to.waited - a.at.waited
	if waited >= a.Phases[p]-a.least[p] { // a phase that comes twice is explained by the worse
		a.spans[p] = s
	}
	a.Phases[p] += waited
	a.at = s.to
}

// until returns a span that ends at a moment.
func (a *accountant) until(from, to moment, purposes ...purpose) span {
	s := span{purposes: purposes, from: from, to: to}
	for _, r := range a.arrivals {
		if r.answered.wall <= to.wall && slices.Contains(purposes, r.purpose) {
			s.last = r
		}
	}
	return s
}

// quorum returns a span that ends once t peers have given good answers, or else at the latest moment.
func (a *accountant) quorum(from, latest moment, good func(*request) bool, purposes ...purpose) span {
	peers := make([]proof.Key, 0, a.Threshold)
	for _, r := range a.arrivals {
		if r.answered.wall > latest.wall || !slices.Contains(purposes, r.purpose) || !good(r) || slices.Contains(peers, r.to) {
			continue
		}
		if peers = append(peers, r.to); len(peers) == a.Threshold {
			return span{purposes, from, r.answered, r}
		}
	}
	return a.until(from, latest, purposes...)
}

// firstAsked returns when the first request of a kind was sent, or else the call's end.
func (a *accountant) firstAsked(is func(*request) bool) moment {
	if i := slices.IndexFunc(a.requests, is); i >= 0 {
		return a.requests[i].asked
	}
	return a.end
}

func to(p purpose) func(*request) bool { return func(r *request) bool { return r.purpose == p } }

// spendOnRoute counts the time until the first request to a peer that turned out to be a member, or else to any that was taken for one.
func (a *accountant) spendOnRoute() (found moment) {
	if found = a.firstAsked(func(r *request) bool { return r.standing != nil }); found == a.end || a.Write {
		found = a.firstAsked(func(r *request) bool { return r.purpose > locating })
	}
	a.spend(Route, a.until(a.at, found, locating))
	return found
}

func transfer(size int, bytesPerSecond float64) time.Duration {
	if bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(size) / bytesPerSecond * float64(time.Second))
}

func (a *accountant) divideRead() {
	if a.least[Heads], a.least[Bytes] = a.trip, transfer(a.Size, a.ReadRate); a.Routeless {
		a.least[Route] = cmp.Or(a.Nearest, a.trip)
	}
	found, settles := a.spendOnRoute(), a.firstAsked(to(settling))
	a.spend(Heads, a.quorum(found, settles, (*request).open, querying))

	bytes, had := span{purposes: []purpose{querying, fetching}, from: found}, wire.PieceSet(0)
	for _, r := range a.arrivals {
		if index := max(r.part, 0); r.useful && !had.Has(index) {
			bytes.last, bytes.to, had = r, r.answered, had|1<<index
		}
	}
	if a.Missed && had == 0 {
		bytes.to = settles
	}
	a.spend(Bytes, bytes)
	a.spend(Heads, a.until(found, settles, querying))
	a.spend(Settle, a.until(settles, a.end, settling))
}

func (a *accountant) divideWrite() {
	a.least[Bytes], a.least[Votes], a.least[Acks] = transfer(a.Size, a.WriteRate), a.trip, a.trip
	found, proposes, publishes := a.spendOnRoute(), a.firstAsked(to(proposing)), a.firstAsked(to(publishing))
	if drafts := a.firstAsked(to(drafting)); drafts.wall < proposes.wall {
		a.spend(Permit, a.quorum(found, proposes, (*request).open, drafting))
		all := wire.FirstPieces(piece.Count(uint32(a.Size)))
		a.spend(Bytes, a.quorum(drafts, publishes, func(r *request) bool { return r.staged == all }, uploading))
	} else {
		a.spend(Permit, a.until(found, proposes, permitting, querying))
	}
	a.spend(Votes, a.until(proposes, publishes, proposing))
	a.spend(Acks, a.until(publishes, a.end, publishing))
}
