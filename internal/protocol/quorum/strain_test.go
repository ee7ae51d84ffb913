package quorum_test

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestAnOverloadedCohortIsAskedOnlyOnce(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort := net.Seat(proof.Prefix{})
	client := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(cohort))
	proposals := 0
	link := rpctest.NewLink(net.Now.Std(), 10*time.Second, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if _, ok := request.(*wire.Propose); ok {
			proposals++
			return &wire.Failure{Reason: wire.ErrStrained, Strain: wire.Strain{Writes: wire.Hold{Share: 255, Lasting: true}}}, hop
		}
		return serving(cohort, nil, request), hop
	})
	for _, want := range []error{quorum.ErrUnknown, quorum.ErrRefused} {
		_, err := client.Write(link, quorum.Write{Collection: net.Owner.Key(), Name: "atlas", Writer: net.Owner})
		if !errors.Is(err, wire.ErrStrained) || !errors.Is(err, want) || proposals != 4 {
			t.Errorf("after %d proposals: %v", proposals, err)
		}
	}
}

func TestAReadIsHeldBackOnlyOnTheWordOfOverFMembers(t *testing.T) {
	for _, c := range []struct {
		strained         int
		lasting          bool
		waits, isRefused bool
	}{
		{strained: 1, lasting: true},
		{strained: 2, waits: true},
		{strained: 2, lasting: true, isRefused: true},
	} {
		net := prooftest.New(3, 4)
		cohort := net.Seat(proof.Prefix{})
		client := quorum.NewClient(net.Verifier(), 8, nil)
		route, _ := client.Learn(routeTo(cohort))
		link := rpctest.NewLink(net.Now.Std(), 10*time.Second, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			reply := serving(cohort, nil, request)
			if head, ok := reply.(*wire.Head); ok && route.Charter.Seat(to.ID) < c.strained {
				head.Strain.Reads = wire.Hold{Share: 255, Lasting: c.lasting}
			}
			return reply, hop
		})
		began := link.Now()
		_, _ = client.Read(link, quorum.Read{})
		first := link.Now().Sub(began)
		_, err := client.Read(link, quorum.Read{})
		waited := link.Now().Sub(began) > 2*first
		if waited != c.waits || errors.Is(err, wire.ErrStrained) != c.isRefused || errors.Is(err, quorum.ErrAbsent) == c.isRefused {
			t.Errorf("%+v: waited %v, and then: %v", c, waited, err)
		}
	}
}
