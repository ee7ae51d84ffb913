package survey

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// These stop a steward that always has one more page.
const (
	maxPeers   = 1 << 17
	maxReports = 1 << 13
	maxFiled   = 1 << 14
)

// noReports is beyond the number of any report.
const noReports = 1 << 62

// stragglerGrace is how long the other stewards have once a quorum has finished.
// One that takes longer is reported as not answering, so it allows for a handshake across the world.
const stragglerGrace = askTimeout / 3

// canvass asks some stewards for one page after another, until turn returns nil.
// It returns those who got to the end, and their pages. Once a quorum has, it waits
// for the others only briefly, since they may be dead or stalling.
func canvass[R wire.Message](link rpc.Link, council proof.Council, quorum int, first wire.Message, maxPages int, turn func(last R, pages int) wire.Message) (heard proof.Council, books [][]R) {
	asked, pages := make([]wire.Message, len(council)), make([][]R, len(council))
	for i, steward := range council {
		asked[i] = first
		link.Ask(steward.Contact, first, askTimeout)
	}
	for left, until := len(council), link.Now().Add(askTimeout); left > 0; {
		a, ok := link.Next(until)
		if !ok {
			break
		}
		i := council.Seat(a.From.ID)
		if i < 0 || a.Request != asked[i] {
			continue
		}
		if len(books) < quorum {
			until = link.Now().Add(askTimeout)
		}
		page, err := rpc.As[R](a)
		if err != nil || len(pages[i]) >= maxPages {
			left--
			continue
		}
		pages[i] = append(pages[i], page)
		asked[i] = turn(page, len(pages[i]))
		if asked[i] != nil {
			link.Ask(a.From, asked[i], askTimeout)
			continue
		}
		heard, books = append(heard, council[i]), append(books, pages[i])
		left--
		if len(books) == quorum {
			until = link.Now().Add(stragglerGrace)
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

// Stewardship says whether the stewards can do their work.
type Stewardship struct {
	Council  int           `json:"stewards"`
	Quorum   int           `json:"stewards_needed"`
	Stewards int           `json:"stewards_answering"` // zero if all that answer could be liars
	Stalled  time.Duration `json:"-"`                  // see [wire.Ledger]
	// SignedTwice is the number of an epoch that the stewards are proven to have signed twice, or zero.
	SignedTwice proof.Term `json:"epoch_signed_twice,omitempty"`
}

// stewardship may be called on a nil ledger.
func (l *ledger) stewardship(council proof.Council) Stewardship {
	if l == nil {
		return Stewardship{Council: len(council), Quorum: council.Quorum()}
	}
	stalled := figure(l, func(r *wire.Ledger) time.Duration { return r.Stalled })
	return Stewardship{Council: len(l.council), Quorum: l.council.Quorum(), Stewards: len(l.heard), Stalled: stalled}
}

// stalled allows the ledger as long as a lease, which is the longest pause that writers do not notice.
func (s Stewardship) stalled(g *proof.Genesis) bool { return s.Stalled > g.Timing.Lease.Std() }

// ledger returns nil if all the stewards that answer could be liars.
func (s Surveyor) ledger(link rpc.Link, withReports bool) *ledger {
	council, first := s.Verifier.Council(), &wire.AskLedger{Equivocation: s.Verifier.Equivocation()}
	if !withReports {
		first.AfterReport = noReports
	}
	heard, books := canvass(link, council, council.Quorum(), first, maxReports/wire.MaxReports, func(page *wire.Ledger, _ int) wire.Message {
		_ = s.Verifier.Follow(page.Successions) // they prove themselves, or are ignored
		_ = s.Verifier.Witness(page.Equivocation...)
		if !page.More || len(page.Reports) == 0 {
			return nil
		}
		return &wire.AskLedger{AfterReport: page.Reports[len(page.Reports)-1].Number}
	})
	if now := s.Verifier.Council(); !slices.EqualFunc(now, council, func(a, b proof.Steward) bool { return a.ID == b.ID }) {
		return s.ledger(link, withReports) // we have just learned that other stewards serve now
	}
	if len(books) <= council.Faults() {
		return nil
	}
	l, witnesses := &ledger{council: council, heard: heard}, make(map[record.Report]int)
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
	_, books := canvass(link, l.heard, l.council.Quorum(), new(wire.ListFiled), maxFiled/wire.MaxFiled, func(page *wire.Filed, pages int) wire.Message {
		if !page.More {
			return nil
		}
		return &wire.ListFiled{Skip: pages * wire.MaxFiled}
	})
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
			list = append(list, f)
		}
	}
	return list
}

// roster returns the peers that an honest steward lists as seated or as likely to answer,
// each at the addresses that most stewards give, and the seats that an honest steward lists.
func (l *ledger) roster(link rpc.Link) (peers []proof.Contact, seats seating) {
	_, books := canvass(link, l.heard, l.council.Quorum(), new(wire.ListPeers), maxPeers/wire.MaxPeers, func(page *wire.Peers, _ int) wire.Message {
		if !page.More || len(page.Peers) == 0 {
			return nil
		}
		return &wire.ListPeers{After: page.Peers[len(page.Peers)-1].ID}
	})
	listings := make(map[proof.Key][]wire.ListedPeer)
	for _, pages := range books {
		var last proof.Key
		for _, page := range pages {
			for _, p := range page.Peers {
				gone := p.Presence >= record.Absent || p.Leaving && p.Presence != record.Live
				if p.ID.Compare(last) > 0 && (!gone || len(p.Seats) > 0) { // insisting on order lets nobody list a peer twice
					last, listings[p.ID] = p.ID, append(listings[p.ID], p)
				}
			}
		}
	}
	seats = make(seating)
	for _, id := range slices.SortedFunc(maps.Keys(listings), proof.Key.Compare) {
		given := listings[id]
		if len(given) <= l.council.Faults() {
			continue
		}
		slices.SortFunc(given, func(a, b wire.ListedPeer) int { return slices.Compare(a.Addrs, b.Addrs) })
		peers = append(peers, given[len(given)/2].Contact())
		witnesses := make(map[proof.Prefix]int)
		for _, p := range given {
			for _, prefix := range slices.Compact(slices.SortedFunc(slices.Values(p.Seats), proof.Prefix.Compare)) {
				witnesses[prefix]++
				if witnesses[prefix] == l.council.Faults()+1 {
					seats[prefix] = append(seats[prefix], id)
				}
			}
		}
	}
	return peers, seats
}
