package survey

import (
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/protocol/seats"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A rollCall is what a salvage must know besides the members' lists: whether
// more can still be saved, and whether a list may come from a restored backup.
type rollCall struct {
	threshold int
	routes    []*quorum.Route

	governed bool                       // a steward answers, so others may be running out of reach, or be about to return
	shut     map[proof.Prefix]seats.Set // the members who say that they take no writes
	judged   map[proof.Key]bool         // the peers whose stores the stewards have judged since they started
}

// callRoll asks every steward and member. If the stewards have only just stopped, it waits for their last leases to end.
func (s Surveyor) callRoll(link rpc.Link, routes []*quorum.Route) *rollCall {
	c, leased := s.askAll(link, routes)
	if leased && !c.governed && c.writable() != nil {
		(&poller{link: link}).runFor(s.Verifier.Genesis().Timing.Lease.Std())
		c, _ = s.askAll(link, routes)
	}
	return c
}

// askAll also reports whether any member says that it holds a lease.
func (s Surveyor) askAll(link rpc.Link, routes []*quorum.Route) (c *rollCall, leased bool) {
	c = &rollCall{threshold: s.Verifier.Genesis().Threshold, routes: routes, shut: make(map[proof.Prefix]seats.Set), judged: make(map[proof.Key]bool)}
	p := poller{link: link}
	for _, steward := range s.Verifier.Council() {
		p.ask(steward.Contact, new(wire.AskWaiting), shortLimit, func(a rpc.Answer) {
			_, err := rpc.As[*wire.Waiting](a)
			_, refuses := errors.AsType[*wire.Failure](err)
			c.governed = c.governed || err == nil || refuses
		})
	}
	for _, member := range members(routes, nil) {
		// A peer refuses every question of a handover until its store has been judged. This one names no term, so it has no effect.
		p.ask(member, new(wire.AskClosed), shortLimit, func(a rpc.Answer) {
			_, err := rpc.As[*wire.Closed](a)
			c.judged[member.ID] = errors.Is(err, wire.ErrMissing)
		})
	}
	for _, route := range routes {
		prefix := route.Charter.Prefix
		for _, member := range route.Contacts() {
			p.ask(member, &wire.Query{Block: prefix.First()}, shortLimit, func(a rpc.Answer) {
				if head, err := rpc.As[*wire.Head](a); err == nil && head.Open {
					leased = true
				} else if shut := c.shut[prefix]; err == nil {
					shut.Add(route.Charter.Seat(member.ID))
					c.shut[prefix] = shut
				}
			})
		}
	}
	p.run(p.idle)
	return c, leased
}

// narrow keeps only the assurances that a later roll call repeats.
func (c *rollCall) narrow(later *rollCall) {
	c.governed = c.governed || later.governed
	for prefix := range c.shut {
		c.shut[prefix] &= later.shut[prefix]
	}
	for peer := range c.judged {
		c.judged[peer] = c.judged[peer] && later.judged[peer]
	}
}

// writable returns nil if no cohort can save a write. Any t members who take none share an honest one with the t that a write needs.
func (c *rollCall) writable() error {
	if c.governed {
		return errors.New("its stewards are running")
	}
	if i := slices.IndexFunc(c.routes, func(r *quorum.Route) bool { return c.shut[r.Charter.Prefix].Len() < c.threshold }); i >= 0 {
		return fmt.Errorf("too few members of its cohort %v say that they hold no lease", c.routes[i].Charter.Prefix)
	}
	return nil
}
