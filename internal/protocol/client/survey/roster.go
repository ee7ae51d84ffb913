package survey

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

var errUnlisted = fmt.Errorf("%w: too few stewards gave their list", quorum.ErrRefused)

// A Roster is the peers that the ledger knows.
type Roster struct {
	List          []Volunteer // those that need a look first, and then the largest
	Count         int         // with any that List leaves out
	CapacityBytes int64       // of those that are live and staying
}

// A Volunteer is one peer, as the stewards see it.
type Volunteer struct {
	ID proof.Key `json:"id"`
	// State is live, leaving, left, silent, absent or evicted.
	State         string   `json:"state"`
	Silent        bool     `json:"silent"` // the stewards do not hear it, or it has just given no answer
	SilentSeconds int64    `json:"silent_seconds,omitempty"`
	Operator      string   `json:"operator"`
	Addrs         []string `json:"addresses"`
	Release       string   `json:"version"` // by its own word; empty if that is not known

	CapacityBytes int64  `json:"capacity"` // by which it is given seats: the least of what is vouched for, its disk, and what its line serves
	VouchedBytes  int64  `json:"vouched"`
	Bytes         *int64 `json:"bytes"` // on its disk, by its own word; nil if it did not say
	Full          bool   `json:"full"`

	Seats     int     `json:"seats"`
	Copying   int     `json:"seats_copying"`
	Share     float64 `json:"share"`      // of all blocks, that its seats cover
	FairShare float64 `json:"fair_share"` // that they should

	Region string `json:"region"`        // as its invitation says
	Range  string `json:"address_range"` // from which the stewards hear it; empty if that is not public
}

// Well reports whether there is nothing to say about v.
func (v Volunteer) Well() bool { return v.Condition() == "live" }

// Condition is v's state in a few words.
func (v Volunteer) Condition() string {
	switch {
	case v.SilentSeconds > 0:
		return fmt.Sprintf("%s for %v", v.State, time.Duration(v.SilentSeconds)*time.Second)
	case v.State != "live":
		return v.State
	case v.Silent:
		return "no answer"
	case v.Full:
		return "full"
	case v.Copying > 0:
		return "copying"
	}
	return v.State
}

// compare puts those first that still have seats and are not well.
func (v Volunteer) compare(o Volunteer) int {
	rank := func(v Volunteer) int { return count(!v.Well() && v.Seats == 0) - count(!v.Well() && v.Seats > 0) }
	return cmp.Or(rank(v)-rank(o), cmp.Compare(o.CapacityBytes, v.CapacityBytes), v.ID.Compare(o.ID))
}

// PeersOptions adjust a roster.
type PeersOptions struct {
	All  bool // list those that have gone, however many they are
	Most int  // list, and ask, only so many; zero for all
}

// Peers lists the peers that an honest steward lists, and asks each what it stores.
func (s Surveyor) Peers(link rpc.Link, o PeersOptions) (*Roster, error) {
	l := s.ledger(link, false)
	if l == nil {
		return nil, errUnlisted
	}
	listings, r := l.listPeers(link, o.All), &Roster{List: []Volunteer{}}
	if listings == nil {
		return nil, errUnlisted
	}
	for _, given := range listings {
		if len(given) <= l.council.Faults() {
			continue
		}
		v := volunteer(given, l.council.Faults())
		if r.List = append(r.List, v); v.State == "live" {
			r.CapacityBytes += v.CapacityBytes
		}
	}
	slices.SortFunc(r.List, Volunteer.compare)
	r.Count, r.List = len(r.List), r.List[:min(cmp.Or(o.Most, len(r.List)), len(r.List))]
	s.askVolunteers(link, r.List)
	slices.SortFunc(r.List, Volunteer.compare)
	return r, nil
}

// volunteer takes the middle one of what the stewards say on each point.
func volunteer(given []wire.ListedPeer, faults int) Volunteer {
	number := func(of func(wire.ListedPeer) int64) int64 { return middleOf(given, of) }
	presence := middleOf(given, func(p wire.ListedPeer) record.Presence { return p.Presence })
	v := Volunteer{
		ID: given[0].ID, State: presence.String(), Silent: presence == record.Silent || presence == record.Absent,
		Addrs:         append([]string{}, addresses(given, faults)[0].Addrs...),
		Operator:      middleOf(given, func(p wire.ListedPeer) string { return p.Operator }),
		Release:       middleOf(given, func(p wire.ListedPeer) string { return p.Runs.Release }),
		SilentSeconds: number(func(p wire.ListedPeer) int64 { return int64(p.AwayFor / time.Second) }),
		CapacityBytes: number(func(p wire.ListedPeer) int64 { return p.CountedCapacity(p.Share.VouchedBytes) }),
		VouchedBytes:  number(func(p wire.ListedPeer) int64 { return p.Share.VouchedBytes }),
		Full:          middleOf(given, func(p wire.ListedPeer) int { return count(p.Full) }) > 0,
		Seats:         middleOf(given, func(p wire.ListedPeer) int { return p.Share.Seats }),
		Copying:       middleOf(given, func(p wire.ListedPeer) int { return p.Share.Behind }),
		Share:         middleOf(given, func(p wire.ListedPeer) float64 { return p.Share.Held.Fraction() }),
		Region:        middleOf(given, func(p wire.ListedPeer) string { return p.Share.Region }),
		Range:         middleOf(given, func(p wire.ListedPeer) record.AddrRange { return p.Share.Range }).String(),
		FairShare:     middleOf(given, func(p wire.ListedPeer) float64 { return p.Share.Due.Fraction() }),
	}
	switch leaving := middleOf(given, func(p wire.ListedPeer) int { return count(p.Leaving) }) > 0; {
	case leaving && presence == record.Live:
		v.State = "leaving"
	case leaving && v.Silent && v.Seats == 0:
		v.State, v.Silent, v.SilentSeconds = "left", false, 0
	}
	return v
}

func middleOf[S any, T cmp.Ordered](given []S, of func(S) T) T {
	values := make([]T, len(given))
	for i, g := range given {
		values[i] = of(g)
	}
	return median(values)
}

func (s Surveyor) askVolunteers(link rpc.Link, list []Volunteer) {
	p, asked := poller{link: link}, 0
	p.alive = func() { s.progress(asked-p.pending(), asked) }
	for i := range list {
		v := &list[i]
		if v.State != "live" && v.State != "leaving" {
			continue
		}
		asked++
		p.ask(proof.Contact{ID: v.ID, Addrs: v.Addrs}, new(wire.AskStatus), shortLimit, func(a rpc.Answer) {
			if status, err := rpc.As[*wire.Status](a); err == nil {
				v.Bytes, v.Full, v.Release = new(int64(min(status.Bytes, 1<<62))), status.Full, status.Runs.Release
			}
			v.Silent = errors.Is(a.Err, rpc.ErrUnreachable)
		})
	}
	p.run(p.idle)
}
