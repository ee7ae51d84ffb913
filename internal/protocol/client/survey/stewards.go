package survey

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// These stop a steward that always has one more page.
const (
	maxPeers   = 1 << 20 // the half million that the ledger remembers as gone, and as many again
	maxReports = 1 << 13
	maxFiled   = 1 << 14
	// maxListBytes is about the memory that one steward's list of peers may take. That of 40,000 takes a fifth of it.
	maxListBytes = 128 << 20
)

// noReports is beyond the number of any report.
const noReports = 1 << 62

// stragglerGrace is how long the other stewards have once a quorum has finished.
// One that takes longer is reported as not answering, so it allows for a handshake across the world.
const stragglerGrace = askTimeout / 3

// pageLimit is the most that one page may take. All the stewards may be sending one of the longest over the slowest line.
const pageLimit = 3 * longLimit

// A listing says how to page through one of the stewards' lists.
type listing[R wire.Message] struct {
	first    wire.Message
	maxPages int
	turn     func(last R, pages int) wire.Message // returns nil at the end
	weigh    func(R) int                          // if set, the bytes that a page keeps after its turn
}

// canvass asks some stewards for one page after another. It returns those who got to the end, and their pages.
// The others may be dead or stalling. So once a quorum has finished, it waits for them only briefly,
// and once an honest one has, or all that are left could be liars, for twice as long as it has taken so far.
func canvass[R wire.Message](link rpc.Link, l *ledger, stewards proof.Council, list listing[R]) (heard proof.Council, books [][]R) {
	p, began := poller{link: link, alive: l.alive}, link.Now()
	var read func(steward proof.Steward, request wire.Message, pages []R, bytes int)
	read = func(steward proof.Steward, request wire.Message, pages []R, bytes int) {
		p.ask(steward.Contact, request, pageLimit, func(a rpc.Answer) {
			page, err := rpc.As[R](a)
			l.busy = l.busy || errors.Is(err, wire.ErrBusy) || errors.Is(err, wire.ErrFull)
			if err != nil || len(pages) >= list.maxPages {
				return
			}
			next := list.turn(page, len(pages)+1)
			if list.weigh != nil {
				bytes += list.weigh(page)
			}
			if pages = append(pages, page); next == nil {
				heard, books = append(heard, steward), append(books, pages)
			} else if bytes < maxListBytes {
				read(steward, next, pages, bytes)
			}
		})
	}
	for _, steward := range stewards {
		read(steward, list.first, nil, 0)
	}
	faults := l.council.Faults()
	for until := began.Add(rpc.Forever); !p.idle() && link.Err() == nil && link.Now().Before(until); {
		p.step(earlier(until, link.Now().Add(askTimeout)))
		now, left := link.Now(), len(p.queued)+len(p.out)
		switch took := now.Sub(began); {
		case len(books)+left <= faults:
			return heard, books
		case len(books) >= l.council.Quorum():
			until = earlier(until, now.Add(max(stragglerGrace, took/2)))
		case len(books) > faults, left <= faults:
			until = earlier(until, now.Add(askTimeout+2*took))
		}
	}
	return heard, books
}

// A ledger is what the stewards agree on.
type ledger struct {
	council, heard proof.Council
	replies        []*wire.Ledger  // the last page from each steward that was heard
	reports        []record.Report // those that an honest steward has shown, oldest first
	filed          []record.Filed  // likewise, in no order
	unread         bool            // too few listed those for a liar to be unable to hide one
	busy           bool            // a steward has said that it is, as one does that has not caught up, or that its disk is full
	alive          func()          // see [poller]
}

// figure returns a value that a liar can neither push above every honest steward's nor,
// while a quorum answers, below.
func figure[T cmp.Ordered](l *ledger, of func(*wire.Ledger) T) T {
	values := make([]T, len(l.replies))
	for i, reply := range l.replies {
		values[i] = of(reply)
	}
	return attested(values, l.council.Faults())
}

// acknowledged returns the epoch up to which the stewards have voted to accept losses. It may be called on a nil ledger.
func (l *ledger) acknowledged() proof.Term {
	if l == nil {
		return 0
	}
	return figure(l, func(r *wire.Ledger) proof.Term { return r.Status.Acknowledged })
}

// live returns how many peers the ledger takes for live.
func (l *ledger) live() int {
	return figure(l, func(r *wire.Ledger) int { return r.Status.Peers[record.Live] })
}

// evicted returns how many peers the ledger has evicted.
func (l *ledger) evicted() int {
	return figure(l, func(r *wire.Ledger) int { return r.Status.Peers[record.Evicted] })
}

// eligible returns how many peers the ledger would take for live if the stewards heard them all.
func (l *ledger) eligible() int {
	return figure(l, func(r *wire.Ledger) int { return admitted(r) - r.Status.Peers[record.Evicted] })
}

// Stewardship says whether the stewards can do their work.
type Stewardship struct {
	Council  int           `json:"stewards"`
	Quorum   int           `json:"stewards_needed"`
	Stewards int           `json:"stewards_answering"` // zero if all that answer could be liars
	Stalled  time.Duration `json:"-"`                  // see [wire.Ledger]
	// CutOff counts the stewards who answer, and say that they do not hear the other stewards, or most of the live peers.
	CutOff int `json:"stewards_cut_off,omitempty"`
	// SignedTwice is the number of an epoch that the stewards are proven to have signed twice, or zero.
	SignedTwice proof.Term `json:"epoch_signed_twice,omitempty"`
	// Without is the stewards whom others say that they have not waited for, because they were started with --without.
	Without []proof.Key `json:"stewards_started_without,omitempty"`
	// StillOff is those of them that do not answer now.
	StillOff []proof.Key `json:"-"`
	// Troubles is what stewards who do not vote, or get no block agreed, say of the cause.
	Troubles []string `json:"-"`
}

// stewardship may be called on a nil ledger.
func (l *ledger) stewardship(g *proof.Genesis, council proof.Council) Stewardship {
	if l == nil {
		return Stewardship{Council: len(council), Quorum: council.Quorum()}
	}
	stalled := figure(l, func(r *wire.Ledger) time.Duration { return r.Stalled })
	s := Stewardship{Council: len(l.council), Quorum: l.council.Quorum(), Stewards: len(l.heard), Stalled: stalled}
	for _, r := range l.replies {
		s.CutOff += count(Stewardship{Stalled: r.Stalled}.stalled(g) || r.Unheard > r.Status.Peers[record.Live]/2)
	}
	for _, steward := range l.council {
		if slices.ContainsFunc(l.replies, func(r *wire.Ledger) bool { return slices.Contains(r.Without, steward.ID) }) {
			if s.Without = append(s.Without, steward.ID); l.heard.Seat(steward.ID) < 0 {
				s.StillOff = append(s.StillOff, steward.ID)
			}
		}
	}
	return s
}

// waits returns what keeps each steward that answers from voting. It asks them only if they are not well.
// It may be called on a nil ledger.
func (l *ledger) waits(link rpc.Link, g *proof.Genesis, stewards proof.Council) map[proof.Key]*wire.Waiting {
	answers := make(map[proof.Key]*wire.Waiting)
	if l != nil {
		for _, s := range l.heard {
			answers[s.ID] = new(wire.Waiting)
		}
	}
	if l == nil || l.busy || l.stewardship(g, stewards).CutOff > 0 {
		maps.Copy(answers, council.AskWaiting(link, stewards, stragglerGrace))
	}
	return answers
}

// stalled allows the ledger as long as a lease, which is the longest pause that writers do not notice.
func (s Stewardship) stalled(g *proof.Genesis) bool { return s.Stalled > g.Timing.Lease.Std() }

// ledger returns nil if all the stewards that answer could be liars.
func (s Surveyor) ledger(link rpc.Link, withReports bool) *ledger {
	changes := len(s.Verifier.Successions())
	council, first := s.Verifier.Council(), &wire.AskLedger{Equivocation: s.Verifier.Equivocation(), WithLevels: true}
	if !withReports {
		first.AfterReport = noReports
	}
	l := &ledger{council: council, alive: func() { s.progress(0, 0) }}
	heard, books := canvass(link, l, council, listing[*wire.Ledger]{first: first, maxPages: maxReports / wire.MaxReports, turn: func(page *wire.Ledger, _ int) wire.Message {
		_ = s.Verifier.Follow(page.Successions) // they prove themselves, or are ignored
		_ = s.Verifier.Witness(page.Equivocation...)
		if !page.More || len(page.Reports) == 0 {
			return nil
		}
		return &wire.AskLedger{AfterReport: page.Reports[len(page.Reports)-1].Number, WithLevels: true}
	}})
	if len(s.Verifier.Successions()) > changes {
		return s.ledger(link, withReports) // we have just learned that other stewards serve now, or that one has moved
	}
	if len(books) <= council.Faults() {
		return nil
	}
	l.heard = heard
	witnesses := make(map[record.Report]int)
	for _, pages := range books {
		l.replies = append(l.replies, pages[len(pages)-1])
		shown := make(map[record.Report]bool)
		for _, page := range pages {
			for _, r := range page.Reports {
				if shown[r] {
					continue
				}
				shown[r] = true
				witnesses[r]++
				if witnesses[r] == council.Faults()+1 {
					l.reports = append(l.reports, r)
				}
			}
		}
	}
	slices.SortFunc(l.reports, func(a, b record.Report) int { return cmp.Compare(a.Number, b.Number) })
	if withReports && figure(l, func(r *wire.Ledger) int { return r.Status.Filed }) > 0 {
		l.filed = l.listFiled(link)
	}
	return l
}

// listFiled returns the findings that an honest steward shows, each confirmed or resolved if an honest one says so.
func (l *ledger) listFiled(link rpc.Link) (list []record.Filed) {
	_, books := canvass(link, l, l.heard, listing[*wire.Filed]{first: new(wire.ListFiled), maxPages: maxFiled / wire.MaxFiled, turn: func(page *wire.Filed, pages int) wire.Message {
		if !page.More {
			return nil
		}
		return &wire.ListFiled{Skip: pages * wire.MaxFiled}
	}})
	l.unread = len(books) < min(len(l.heard), 2*l.council.Faults()+1)
	shown := make(map[findings.Subject][]record.Filed) // once by each steward
	for _, pages := range books {
		own := make(map[findings.Subject]record.Filed)
		for _, page := range pages {
			for _, f := range page.Findings {
				own[f.Subject()] = f
			}
		}
		for subject, f := range own {
			shown[subject] = append(shown[subject], f)
		}
	}
	for _, copies := range shown {
		honest := func(says func(record.Filed) bool) bool {
			return len(copies)-len(slices.DeleteFunc(slices.Clone(copies), says)) > l.council.Faults()
		}
		if f := copies[0]; len(copies) > l.council.Faults() {
			f.Confirmed = honest(func(f record.Filed) bool { return f.Confirmed })
			f.Resolved = honest(func(f record.Filed) bool { return f.Resolved })
			f.Acknowledged = honest(func(f record.Filed) bool { return f.Acknowledged })
			var dates []proof.Time
			var counts []uint64
			for _, other := range copies { // a label proves itself, but a liar can leave it out
				f.Label, dates, counts = cmp.Or(f.Label, other.Label), append(dates, other.Last), append(counts, other.Count)
			}
			f.Last, f.Count = attested(dates, l.council.Faults()), attested(counts, l.council.Faults())
			list = append(list, f)
		}
	}
	return list
}

// listPeers returns each steward's listing of every peer that is seated or likely to answer, or of all.
func (l *ledger) listPeers(link rpc.Link, all bool) map[proof.Key][]wire.ListedPeer {
	skipGone := !all && figure(l, func(r *wire.Ledger) int { return admitted(r) - r.Status.Peers[record.Live] }) > maxGoneNamed
	turn := func(page *wire.Peers, _ int) (next wire.Message) {
		if page.More && len(page.Peers) > 0 {
			next = &wire.ListPeers{After: page.Peers[len(page.Peers)-1].ID, SkipGone: skipGone}
		}
		var kept []wire.ListedPeer
		for _, p := range page.Peers {
			if !skipGone || !p.Gone() {
				kept = append(kept, p)
			}
		}
		page.Peers = kept
		return next
	}
	_, books := canvass(link, l, l.heard, listing[*wire.Peers]{&wire.ListPeers{SkipGone: skipGone}, maxPeers / wire.MaxPeers, turn, weighPeers})
	if len(books) <= l.council.Faults() {
		return nil
	}
	listings := make(map[proof.Key][]wire.ListedPeer)
	for _, pages := range books {
		var last proof.Key
		for _, page := range pages {
			for _, p := range page.Peers {
				if p.ID.Compare(last) > 0 { // insisting on order lets nobody list a peer twice
					last, listings[p.ID] = p.ID, append(listings[p.ID], p)
				}
			}
		}
	}
	return listings
}

// maxGoneNamed is how many peers may be other than live before a survey stops listing those that have gone.
// It names them and asks them nothing, so they are not worth many pages of the roster.
const maxGoneNamed = 256

func weighPeers(page *wire.Peers) (bytes int) {
	const peerBytes, itemBytes = 256, 16
	for _, p := range page.Peers {
		bytes += peerBytes + len(p.Operator) + len(p.Share.Region) + itemBytes*(len(p.Seats)+len(p.Addrs))
		for _, addr := range p.Addrs {
			bytes += len(addr)
		}
	}
	return bytes
}

// roster returns the peers and the seats that an honest steward lists. Each peer is at the
// addresses that an honest steward gives, or else at those that any does, one after another.
func (l *ledger) roster(link rpc.Link) roll {
	listings, faults := l.listPeers(link, false), l.council.Faults()
	r := roll{seats: make(seating), elsewhere: make(map[proof.Key][]proof.Contact)}
	for _, id := range slices.SortedFunc(maps.Keys(listings), proof.Key.Compare) {
		var given []wire.ListedPeer
		var silent int // stewards who have not heard from it lately
		for _, p := range listings[id] {
			if silent += count(p.Presence == record.Silent || p.Presence == record.Absent); !p.Gone() {
				given = append(given, p)
			}
		}
		if len(given) <= faults {
			if silent > faults {
				r.gone = append(r.gone, id)
			}
			continue
		}
		contacts := addresses(given, faults)
		if r.peers = append(r.peers, contacts[0]); len(contacts) > 1 {
			r.elsewhere[id] = contacts[1:]
		}
		witnesses := make(map[proof.Prefix]int)
		for _, p := range given {
			for _, prefix := range slices.Compact(slices.SortedFunc(slices.Values(p.Seats), proof.Prefix.Compare)) {
				witnesses[prefix]++
				if witnesses[prefix] == faults+1 {
					r.seats[prefix] = append(r.seats[prefix], id)
				}
			}
		}
	}
	return r
}

// addresses returns the contact that more stewards give than can be lying, or else each that is given.
func addresses(given []wire.ListedPeer, faults int) (contacts []proof.Contact) {
	slices.SortFunc(given, func(a, b wire.ListedPeer) int { return slices.Compare(a.Addrs, b.Addrs) })
	for i, p := range given {
		if i+faults < len(given) && slices.Equal(p.Addrs, given[i+faults].Addrs) {
			return []proof.Contact{p.Contact()}
		}
		if i == 0 || !slices.Equal(p.Addrs, given[i-1].Addrs) {
			contacts = append(contacts, p.Contact())
		}
	}
	return contacts
}
