package survey

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

func TestSilentStewardsLeaveTimeToAskThePeers(t *testing.T) {
	for _, limit := range []time.Duration{time.Minute, 3002 * time.Millisecond, 3 * time.Second, time.Second} {
		w := newScarce() // whose caller knows a route
		link := func() rpc.Link {
			return rpctest.NewLink(w.Now.Std(), limit-time.Millisecond, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
				if w.Genesis.Stewards.Seat(to.ID) >= 0 {
					return nil, rpctest.Never
				}
				return w.truth(to.ID, request), time.Millisecond
			})
		}
		if found, err := w.Findings(link()); err != nil || found.Coverage != (Coverage{Asked: 7}) {
			t.Errorf("findings within %v: %+v, %v", limit, found, err)
		}
		for name, survey := range map[string]func(rpc.Link) (*Status, error){"status": w.Status, "glance": w.Glance} {
			if s, err := survey(link()); err != nil || s.Coverage != (Coverage{Asked: 7}) || s.State != Degraded {
				t.Errorf("%s within %v: %+v, %v", name, limit, s, err)
			}
		}
	}
}

func TestFindingsSaysWhenAFewKnownPeersStandInForAll(t *testing.T) {
	for limit, partial := range map[time.Duration]bool{time.Minute: false, time.Second: true} {
		w := newScarce()
		link := rpctest.NewLink(w.Now.Std(), limit, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			if w.Genesis.Stewards.Seat(to.ID) >= 0 {
				return nil, rpctest.Never
			}
			return w.truth(to.ID, request), time.Millisecond
		})
		if found, err := w.Findings(link); err != nil || found.Partial != partial {
			t.Errorf("within %v: %+v, %v", limit, found, err)
		}
	}
}
