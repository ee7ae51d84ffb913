package quorum_test

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// busyCohort returns a cohort of four, of which some turn every call away, and the number of requests that it has had.
func busyCohort(busy int) (*prooftest.Network, *quorum.Client, *rpctest.Link, *int) {
	net := prooftest.New(3, 4)
	cohort, requests := net.Seat(proof.Prefix{}), new(int)
	client := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(cohort))
	return net, client, rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if *requests++; cohort.Charter.Seat(to.ID) < busy && !rpc.Is[*wire.MayWrite](request) {
			return &wire.Failure{Reason: wire.ErrBusy}, hop
		}
		return serving(cohort, nil, request), hop
	}), requests
}

func TestAnOverloadedCohortIsLeftAloneOnceTheBudgetIsSpent(t *testing.T) {
	for _, write := range []bool{false, true} {
		net, client, link, requests := busyCohort(2)
		call := func() (err error) {
			if write {
				_, err = client.Write(link, quorum.Write{Collection: net.Owner.Key(), Name: "atlas", Writer: net.Owner})
			} else {
				_, err = client.Read(link, quorum.Read{})
			}
			return err
		}
		if err := call(); !errors.Is(err, wire.ErrBusy) || errors.Is(err, quorum.ErrUnknown) != write {
			t.Fatalf("the first call: %v", err)
		}
		before, began := *requests, link.Now()
		if err := call(); !errors.Is(err, wire.ErrBusy) || !errors.Is(err, quorum.ErrRefused) || *requests > before || link.Now() != began {
			t.Errorf("the next made %d requests, and after %v: %v", *requests-before, link.Now().Sub(began), err)
		}
		for range 1000 {
			_ = rpc.Sleep(link, time.Millisecond)
			_ = call()
		}
		if rounds := (*requests - before) / 4; rounds < 2 || float64(rounds) > 25*link.Now().Sub(began).Seconds() {
			t.Errorf("1,000 calls in %v made %d rounds", link.Now().Sub(began), rounds)
		}
	}
}

func TestLiarsWhoSayThatTheyAreBusyHoldNoCallBack(t *testing.T) {
	_, client, link, _ := busyCohort(1)
	for range 100 {
		began := link.Now()
		if _, err := client.Read(link, quorum.Read{}); !errors.Is(err, quorum.ErrAbsent) || link.Now().Sub(began) > hop {
			t.Fatalf("after %v: %v", link.Now().Sub(began), err)
		}
	}
}

func TestAPassingBacklogCostsACallOnlyTime(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort, client := net.Seat(proof.Prefix{}), quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(cohort))
	var link *rpctest.Link
	link = rpctest.NewLink(net.Now.Std(), 10*time.Second, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if link.Now().Sub(net.Now.Std()) < 3*time.Second {
			return &wire.Failure{Reason: wire.ErrBusy}, hop
		}
		return serving(cohort, nil, request), hop
	})
	if _, err := client.Read(link, quorum.Read{}); !errors.Is(err, quorum.ErrAbsent) {
		t.Error(err)
	}
}
