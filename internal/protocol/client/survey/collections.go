package survey

import (
	"cmp"
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// maxCollections stops a steward that always has one more page.
const maxCollections = 1 << 20

// A Registered is one collection in the stewards' registry.
type Registered struct {
	ID         proof.Key   `json:"id"`
	Writers    []proof.Key `json:"writers"` // besides its owner
	QuotaBytes int64       `json:"quota"`   // zero for no limit
	Bytes      *int64      `json:"bytes"`   // as the stewards last counted them; nil if too few have
}

// Collections lists the registry, with the collections that use most first.
// Entries prove themselves, so the newest that any steward shows is taken.
func (s Surveyor) Collections(link rpc.Link) ([]Registered, error) {
	l := s.ledger(link, false)
	if l == nil {
		return nil, errUnlisted
	}
	newest := make(map[proof.Key]record.Collection)
	turn := func(page *wire.Collections, _ int) (next wire.Message) {
		for _, c := range page.Collections {
			if c.Version > newest[c.Owner].Version && c.Check(s.Verifier) == nil {
				newest[c.Owner] = c.Collection
			}
			if page.More {
				next = &wire.ListCollections{After: c.Version}
			}
		}
		page.Collections = nil
		return next
	}
	heard, _ := canvass(link, l, l.heard, listing[*wire.Collections]{first: new(wire.ListCollections), maxPages: maxCollections / wire.MaxCollections, turn: turn})
	if len(heard) <= l.council.Faults() {
		return nil, errUnlisted
	}
	list := make([]Registered, 0, len(newest))
	for _, c := range newest {
		list = append(list, Registered{ID: c.Owner, Writers: append([]proof.Key{}, c.Writers...), QuotaBytes: c.QuotaBytes})
	}
	slices.SortFunc(list, func(a, b Registered) int { return a.ID.Compare(b.ID) })
	l.askUsages(link, heard, list)
	used := func(r Registered) int64 { return *cmp.Or(r.Bytes, new(int64)) }
	slices.SortStableFunc(list, func(a, b Registered) int { return cmp.Compare(used(b), used(a)) })
	return list, nil
}

func (l *ledger) askUsages(link rpc.Link, stewards proof.Council, list []Registered) {
	p, counts := poller{link: link, alive: l.alive}, make([][]int64, len(list))
	for i, c := range list {
		for _, steward := range stewards {
			p.ask(steward.Contact, &wire.AskUsage{Owner: c.ID}, shortLimit, func(a rpc.Answer) {
				if usage, err := rpc.As[*wire.Usage](a); err == nil && usage.Age > 0 { // or else it has not been counted
					counts[i] = append(counts[i], usage.Bytes)
				}
			})
		}
	}
	p.run(p.idle)
	for i, given := range counts {
		if len(given) > l.council.Faults() {
			list[i].Bytes = new(median(given))
		}
	}
}
