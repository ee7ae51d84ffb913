package survey

import (
	"cmp"
	"maps"
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// These stop a steward that always has one more page.
const (
	maxPeers   = 1 << 17
	maxReports = 1 << 13
)

// stragglerGrace is how long the other stewards have once a quorum has finished.
const stragglerGrace = askTimeout / 10

// canvass asks every steward for one page after another, until turn returns nil.
// It returns the pages of those who got to the end, and waits for the last few
// only briefly, since they may be dead or stalling.
func canvass[R wire.Message](link rpc.Link, council proof.Council, first wire.Message, maxPages int, turn func(R) wire.Message) (books [][]R) {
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
		if len(books) < council.Quorum() {
			until = link.Now().Add(askTimeout)
		}
		page, err := rpc.As[R](a)
		if err != nil || len(pages[i]) >= maxPages {
			left--
			continue
		}
		pages[i] = append(pages[i], page)
		asked[i] = turn(page)
		if asked[i] != nil {
			link.Ask(a.From, asked[i], askTimeout)
			continue
		}
		books = append(books, pages[i])
		left--
		if len(books) == council.Quorum() {
			until = link.Now().Add(stragglerGrace)
		}
	}
	return books
}

// A ledger is what the stewards agree on.
type ledger struct {
	statuses []record.Status // one from each steward
	reports  []record.Report // those that an honest steward has shown, oldest first
}

// figure returns what the middle steward says.
func figure[T cmp.Ordered](l *ledger, of func(*record.Status) T) T {
	values := make([]T, len(l.statuses))
	for i := range l.statuses {
		values[i] = of(&l.statuses[i])
	}
	return median(values)
}

// ledger returns nil if all the stewards that answer could be liars.
func (s Surveyor) ledger(link rpc.Link, withReports bool) *ledger {
	council, first := s.Verifier.Council(), new(wire.AskLedger)
	if !withReports {
		first.AfterReport = 1 << 62 // beyond any report
	}
	books := canvass(link, council, first, maxReports/wire.MaxReports, func(page *wire.Ledger) wire.Message {
		_ = s.Verifier.Follow(page.Successions) // they prove themselves, or are ignored
		if !page.More || len(page.Reports) == 0 {
			return nil
		}
		return &wire.AskLedger{AfterReport: page.Reports[len(page.Reports)-1].Number}
	})
	if len(books) <= council.Faults() {
		return nil
	}
	l, witnesses := new(ledger), make(map[record.Report]int)
	for _, pages := range books {
		l.statuses = append(l.statuses, pages[len(pages)-1].Status)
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
	return l
}

// roster returns the peers that an honest steward lists as neither evicted nor
// gone for good, each at the addresses that most stewards give.
func (s Surveyor) roster(link rpc.Link) (peers []proof.Contact) {
	council := s.Verifier.Council()
	books := canvass(link, council, new(wire.ListPeers), maxPeers/wire.MaxPeers, func(page *wire.Peers) wire.Message {
		if !page.More || len(page.Peers) == 0 {
			return nil
		}
		return &wire.ListPeers{After: page.Peers[len(page.Peers)-1].ID}
	})
	addrs := make(map[proof.Key][][]string)
	for _, pages := range books {
		var last proof.Key
		for _, page := range pages {
			for _, p := range page.Peers {
				gone := p.Presence == record.Evicted || p.Leaving && p.Presence != record.Live
				if p.ID.Compare(last) > 0 && !gone { // insisting on order lets nobody list a peer twice
					last, addrs[p.ID] = p.ID, append(addrs[p.ID], p.Addrs)
				}
			}
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(addrs), proof.Key.Compare) {
		if given := addrs[id]; len(given) > council.Faults() {
			slices.SortFunc(given, slices.Compare)
			peers = append(peers, proof.Contact{ID: id, Addrs: given[len(given)/2]})
		}
	}
	return peers
}
