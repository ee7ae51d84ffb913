package council

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// usageTimeout allows a distant steward a few round trips. It is short, since a write can do without the answer.
const usageTimeout = 2 * time.Second

// Usage returns a collection's quota and what the stewards have counted of it.
// Each figure is the middle one of a quorum's, so it lies between two that honest stewards gave.
func Usage(link rpc.Link, v *proof.Verifier, owner proof.Key) (wire.Usage, error) {
	stewards, request := v.Council(), &wire.AskUsage{Owner: owner}
	for _, s := range stewards {
		link.Ask(s.Contact, request, usageTimeout)
	}
	var replies []*wire.Usage
	for until := link.Now().Add(usageTimeout); len(replies) < stewards.Quorum(); {
		if link.Waiting() == 0 || link.Err() != nil || !link.Now().Before(until) {
			return wire.Usage{}, fmt.Errorf("%w from the stewards: %d of the %d that are needed gave their count", rpc.ErrUnreachable, len(replies), stewards.Quorum())
		}
		if a, ok := link.Next(until); ok && a.Request == request {
			if reply, err := rpc.As[*wire.Usage](a); err == nil {
				replies = append(replies, reply)
			}
		}
	}
	middle := func(figure func(*wire.Usage) int64) int64 {
		slices.SortFunc(replies, func(a, b *wire.Usage) int { return cmp.Compare(figure(a), figure(b)) })
		return figure(replies[len(replies)/2])
	}
	return wire.Usage{
		QuotaBytes: middle(func(u *wire.Usage) int64 { return u.QuotaBytes }),
		Bytes:      middle(func(u *wire.Usage) int64 { return u.Bytes }),
		Age:        time.Duration(middle(func(u *wire.Usage) int64 { return int64(u.Age) })),
	}, nil
}
