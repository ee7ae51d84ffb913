package catalogue

import (
	"strings"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Cursor is how far a watcher has followed each member of one term. The zero value has followed none.
type Cursor struct {
	from [proof.MaxSigners]uint64 // by seat
}

// Follow asks each member what has changed, and passes every claim to settle, which reports whether it is borne out.
//
// It returns how many members of the open term it has followed to the end, and how many of those without a break since the last call.
// A saved write is with t members, so if t are unbroken, an honest one has named it. Otherwise the caller must list the cohort.
func (cur *Cursor) Follow(link rpc.Link, g *proof.Genesis, route *wire.Route, request wire.ListChanges, settle func([]wire.Named) bool) (followed, unbroken int) {
	request.Cohort = route.Charter.Prefix
	for seat := range route.Addrs {
		request.From = cur.from[seat]
		link.Ask(route.Contact(seat), new(request), patience)
	}
	replies, heard, began := make([]*wire.Changes, len(route.Addrs)), 0, link.Now()
	for until := began.Add(patience); link.Waiting() > 0; {
		a, ok := link.Next(until)
		if !ok {
			break
		}
		if reply, err := rpc.As[*wire.Changes](a); err == nil && reply.Standing == (wire.Standing{Term: route.Charter.Term, Open: true}) {
			replies[route.Charter.Seat(a.From.ID)] = reply
			if heard++; heard == g.Threshold {
				until = link.Now().Add(max(link.Now().Sub(began), leastGrace))
			}
		}
	}
	for seat, reply := range replies {
		if reply == nil || !answers(reply, &request) || !settle(reply.Blocks) {
			continue
		}
		if reply.Next != 0 && len(reply.Blocks) < wire.MaxNames {
			if followed++; cur.from[seat] != 0 {
				unbroken++
			}
		}
		cur.from[seat] = reply.Next
	}
	return followed, unbroken
}

func answers(reply *wire.Changes, request *wire.ListChanges) bool {
	for _, b := range reply.Blocks {
		if !strings.HasPrefix(b.Name, request.Prefix) || !request.Cohort.Contains(proof.NewBlockID(request.Collection, b.Name)) {
			return false
		}
	}
	return true
}
