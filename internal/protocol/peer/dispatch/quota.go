package dispatch

import (
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// weighingRest keeps the weighing of seats to a hundredth of the time.
const weighingRest = 100

func (p *Peer) mayWrite(bid *proof.Bid, change *proof.Change) error {
	c, err := p.Agent.Collection(bid)
	if err != nil {
		return err
	}
	rules := p.Agent.Rules(c)
	err = rules.Check(bid, change, func() ([]retention.Order, error) { return p.orders.allowing(rules, bid, change.KeepFrom) })
	if err != nil || change == nil || c.QuotaBytes == 0 {
		return err
	}
	return p.weights.Check(p.config.Store, p.seatFor(bid), bid, change, c.QuotaBytes, p.Agent.Spent(c.Owner))
}

func (p *Peer) reprieve(bid *proof.Bid, change *proof.Change, refusal error) error {
	return p.weights.Reprieve(p.config.Store, p.seatFor(bid), bid, change, refusal)
}

func (p *Peer) seatFor(bid *proof.Bid) proof.Prefix {
	if route := p.Member.Route(bid.Block()); route != nil {
		return route.Charter.Prefix
	}
	return proof.Prefix{} // the term is not open, and there will be no vote
}

func (p *Peer) weigh(task rpc.Task) {
	c := &p.config
	var held int64
	for took := time.Duration(0); ; {
		p.Agent.AwaitLimited(task)
		p.restFromWeighing(task, weighingRest*took, held)
		if task.Err() != nil {
			return
		}
		start := c.Now()
		held = p.held()
		if err := p.weights.Update(c.Store, p.Member.Routes()); err != nil {
			c.Log.Warn("seats were not weighed", "err", err)
		}
		// No weighing takes this long unless the process was paused, which should not put off the next.
		took = min(c.Now().Sub(start), time.Minute)
	}
}

// restFromWeighing sleeps for at least a heartbeat. It cuts a longer rest short once a collection has changed by enough to matter to its quota,
// or the store has lost a tenth of what it held at the last weighing, since an owner is then waiting for the room.
func (p *Peer) restFromWeighing(task rpc.Task, rest time.Duration, held int64) {
	beat := p.config.Verifier.Genesis().Timing.Heartbeat.Std()
	task.Sleep(beat, nil)
	for rest -= beat; rest > 0 && task.Err() == nil && p.held() >= held-held/10 && !p.weights.Outdated(p.config.Store, p.Agent.Quota); rest -= beat {
		task.Sleep(min(rest, beat), nil)
	}
}

func (p *Peer) held() (bytes int64) {
	for _, weight := range p.config.Store.CollectionWeights() {
		bytes += weight
	}
	return bytes
}
