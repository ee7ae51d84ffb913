package cohort

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A lapse is what the stewards say of the leases on one old term.
type lapse struct {
	request *wire.AskLeases
	quorum  int
	unheard []proof.Contact // stewards to ask, or to ask again
	askAt   time.Time
	ends    [proof.MaxSigners][]time.Time // by seat, one from each steward that has answered
}

// askStewards finds out when the leases end on each term that is missing, or looks as if it will need
// its crashed members. That is much sooner than a whole lease from now, if their holders fell silent long ago.
func (h *handover) askStewards() {
	for _, p := range h.past {
		crashed := slices.ContainsFunc(p.closed, func(c *wire.Closed) bool { return c != nil && !c.Clean })
		if h.again || h.powerless(p) || !p.inGap && !(crashed && h.triedAll()) {
			continue
		}
		l := &p.lapse
		if l.request == nil {
			*l = h.newLapse(p)
		}
		if now := h.link.Now(); len(l.unheard) > 0 && !now.Before(l.askAt) {
			for _, steward := range l.unheard {
				h.link.Ask(steward, l.request, callTimeout)
			}
			l.unheard, l.askAt = nil, now.Add(h.genesis.Timing.Heartbeat.Std()/4)
		}
	}
}

func (h *handover) newLapse(p *pastTerm) lapse {
	successions, council := h.Verifier.Successions(), h.genesis.Stewards
	for _, s := range successions {
		council = s.Stewards
	}
	l := lapse{request: &wire.AskLeases{Epoch: h.route.Charter.Term, Successions: len(successions)}, quorum: council.Quorum()}
	for _, m := range p.request.Old.Members {
		l.request.VotingKeys = append(l.request.VotingKeys, m.VotingKey)
	}
	for _, steward := range council {
		l.unheard = append(l.unheard, steward.Contact)
	}
	return l
}

// take reports whether a is a steward's answer about this term.
func (l *lapse) take(a rpc.Answer, now time.Time) bool {
	if l.request == nil || a.Request != l.request {
		return false
	}
	if reply, err := rpc.As[*wire.Leases](a); err == nil && len(reply.Left) == len(l.request.VotingKeys) {
		for seat, left := range reply.Left {
			l.ends[seat] = append(l.ends[seat], now.Add(left))
		}
	} else {
		l.unheard = append(l.unheard, a.From)
	}
	return true
}

// ended reports whether a seat's lease has. It takes a quorum to grant one,
// and any two quorums share an honest steward.
func (l *lapse) ended(seat int, now time.Time) bool {
	past := slices.DeleteFunc(slices.Clone(l.ends[seat]), now.Before)
	return l.request != nil && len(past) >= l.quorum
}

// powerless reports whether t members of p have closed it or lost their leases.
// The rest, with all the liars among those, are fewer than t.
func (h *handover) powerless(p *pastTerm) bool {
	out := 0
	for seat, closed := range p.closed {
		if closed != nil && closed.Clean || p.lapse.ended(seat, h.link.Now()) {
			out++
		}
	}
	return out >= h.genesis.Threshold || h.link.Now().After(p.leasesEnd)
}
