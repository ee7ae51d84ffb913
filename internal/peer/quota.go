package peer

import (
	"context"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/quota"
	"lanternpost.org/lanternpost/proof"
)

// weighingRest keeps the weighing of seats to a hundredth of the time.
const weighingRest = 100

func (p *Peer) mayWrite(bid *proof.Bid, change *proof.Change) error {
	c, err := p.agent.Collection(bid)
	if err != nil || change == nil || c.QuotaBytes == 0 {
		return err
	}
	return quota.Check(p.store, bid, change, c.QuotaBytes, p.agent.Spent(c.Owner))
}

func (p *Peer) weigh(ctx context.Context) {
	for took := time.Duration(0); ; {
		select {
		case <-time.After(max(p.config.Genesis.Timing.Heartbeat.Std(), weighingRest*took)):
		case <-ctx.Done():
			return
		}
		if !p.agent.AnyLimited() {
			continue
		}
		start := time.Now()
		if err := p.scales.Update(p.store, p.member.Routes()); err != nil {
			p.config.Log.Warn("seats were not weighed", "err", err)
		}
		// No weighing takes this long unless the process was paused, which should not put off the next.
		took = min(time.Since(start), time.Minute)
	}
}
