package peer

import (
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// shortReplyBytes is the size up to which refusing a reply would save next to nothing.
const shortReplyBytes = 512

// maxSenders is as many as can be connected.
const maxSenders = 4096

// relayed is the customer for all that the peer carries for others.
var relayed = flow.Customer{Account: proof.Key{0xff}}

var overAllowance = &wire.Failure{Reason: wire.ErrBusy, Detail: "this peer has reached its limit on bandwidth"}

// An uplink keeps a peer to its limit on bandwidth. Everything that the peer
// sends is counted, and what gives way is long replies to reads and repair, for
// which a cohort has other members. A peer without a limit has no uplink.
//
// Short replies give way only in a flood of requests, where even refusals would pass the limit.
// Either way, those who have had least are the last to go without.
type uplink struct {
	allowance *flow.Allowance
	chatter   *flow.Allowance // the part of it that short replies may take
	known     func(proof.Key) bool
	customers *recent.Map[proof.Key, flow.Customer] // as each sender was last admitted
	handler   rpc.Handler
	caller    rpc.Caller
}

// newUplink returns an uplink that favours the senders who are known.
func newUplink(bytesPerSecond int64, known func(proof.Key) bool) *uplink {
	return &uplink{
		allowance: flow.NewAllowance(bytesPerSecond), chatter: flow.NewAllowance(bytesPerSecond - bytesPerSecond/4),
		known: known, customers: recent.New[proof.Key, flow.Customer](maxSenders),
	}
}

// headerBytes and withHeaders allow for the framing, encryption and packet headers around a payload.
const headerBytes = 100

func withHeaders(bytes int) int { return bytes + bytes/16 + headerBytes }

func sizeOf(m wire.Message) int { return len(wire.Append(nil, m)) }

// admit pays for the headers of a reply, or else says how long until it might.
func (u *uplink) admit(from, account proof.Key) time.Duration {
	now, c := time.Now(), flow.Customer{Account: account, Neighbour: u.known(from)}
	wait := u.chatter.Ask(now, headerBytes, c)
	if wait == 0 {
		u.allowance.Spend(now, headerBytes, c)
		u.customers.Put(from, c)
	}
	return wait
}

func (u *uplink) Handle(from proof.Key, request wire.Message) wire.Message {
	return u.pay(from, request, u.handler.Handle(from, request))
}

// pay counts a reply, or returns a refusal in its place.
func (u *uplink) pay(from proof.Key, request, reply wire.Message) wire.Message {
	if reply == nil {
		return nil
	}
	unpaid := func(m wire.Message) int { return withHeaders(sizeOf(m)) - headerBytes }
	now, size, class := time.Now(), unpaid(reply), wire.ClassOf(request)
	c, _ := u.customers.Get(from)
	if size > shortReplyBytes && (class == wire.Read || class == wire.Repair) {
		if u.allowance.Ask(now, size, c) == 0 {
			return reply
		}
		reply, size = overAllowance, unpaid(overAllowance)
	}
	u.allowance.Spend(now, size, c)
	u.chatter.Spend(now, min(size, shortReplyBytes), c)
	return reply
}

// Go needs to refuse nothing: the only long requests are repair's, which the pacer holds back.
func (u *uplink) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	u.allowance.Spend(time.Now(), withHeaders(sizeOf(request)), flow.Customer{})
	u.caller.Go(to, request, timeout, done)
}

// relay returns how long bytes that the peer carries for others must wait, or zero if they may go.
func (u *uplink) relay(bytes int) time.Duration {
	return u.allowance.Ask(time.Now(), withHeaders(bytes), relayed)
}
