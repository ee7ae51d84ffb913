package datagram

import (
	"net/netip"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/site"
	"lanternpost.org/lanternpost/proof"
)

// A cookie costs a round trip to each server. A pass is good at all of them, but it is older
// evidence: its bearer may have left the address since, or an eavesdropper may be replaying it. So a
// server sends only so much to an address on the strength of passes, until a cookie comes back from there.

const (
	// maxUnacknowledged is in packets. It is twice what one read asks of a member, so that two can run at once.
	maxUnacknowledged = 512
	// maxBearers is how many passes and addresses a server remembers.
	maxBearers = 4096
)

// A passOffice remembers the passes that a server has checked, and what it has sent on their strength.
type passOffice struct {
	checked *recent.Map[bearer, time.Time] // until when each pass holds
	lent    *recent.Map[flow.Account, *loan]
}

type bearer struct {
	id proof.Key
	at netip.Addr
}

// A loan is the packets that a site has not acknowledged.
type loan struct{ packets atomic.Int64 }

func newPassOffice() *passOffice {
	return &passOffice{checked: recent.New[bearer, time.Time](maxBearers), lent: recent.New[flow.Account, *loan](maxBearers)}
}

// Vouched reports whether an unverified request came with a good pass, so that its reply may be long. It could still be a replay.
// The pass is checked only now. A short reply needs none, and to check one would double what a new reader costs.
func (c *Call) Vouched() bool {
	c.checking.Do(func() { c.vouched = c.server.honours(c.From, c.key.addr.Addr(), c.pass, time.Now()) })
	return c.vouched
}

// honours reports whether a pass is good, and its address may be sent more.
func (s *Server) honours(from proof.Key, at netip.Addr, pass []byte, now time.Time) bool {
	if len(pass) == 0 || s.host.Honours == nil {
		return false
	}
	// To check a pass costs about as much as to derive a key.
	until, _ := s.passes.checked.Get(bearer{from, at})
	if !now.Before(until) && s.strangers.Take(now, site.Account(at)) {
		if until = s.host.Honours(from, at, pass); now.Before(until) {
			s.passes.checked.Put(bearer{from, at}, until)
		}
	}
	if now.Before(until) && s.passes.lend(at, 0) {
		return true
	}
	s.host.Counters.Count(flow.PassRefused)
	return false
}

// lend reports whether so many more packets may go to an address unacknowledged. It counts them even if not,
// so that an address at its limit causes no more reading of the disk.
func (o *passOffice) lend(at netip.Addr, packets int) bool {
	return o.lent.Memo(site.Account(at), func() *loan { return new(loan) }).packets.Add(int64(packets)) <= maxUnacknowledged
}

// acknowledge takes note that a cookie has come back from an address.
func (o *passOffice) acknowledge(at netip.Addr) { o.lent.Delete(site.Account(at)) }
