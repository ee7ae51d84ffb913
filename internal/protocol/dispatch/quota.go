package dispatch

import (
	"time"

	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// weighingRest keeps the weighing of seats to a hundredth of the time.
const weighingRest = 100

func (p *Peer) mayWrite(bid *proof.Bid, change *proof.Change) error {
	c, err := p.Agent.Collection(bid)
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
	for took := time.Duration(0); ; {
		p.Agent.AwaitLimited(task)
		task.Sleep(max(c.Verifier.Genesis().Timing.Heartbeat.Std(), weighingRest*took), nil)
		if task.Err() != nil {
			return
		}
		start := c.Now()
		if err := p.weights.Update(c.Store, p.Member.Routes()); err != nil {
			c.Log.Warn("seats were not weighed", "err", err)
		}
		// No weighing takes this long unless the process was paused, which should not put off the next.
		took = min(c.Now().Sub(start), time.Minute)
	}
}
