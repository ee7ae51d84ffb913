package client

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

type stalledCohort struct{}

func (stalledCohort) Go(proof.Contact, wire.Message, time.Duration, func(wire.Message, error)) {}

func TestAPatientWriteWaitsLongerOnlyOnceItHasProposed(t *testing.T) {
	began := time.Now()
	c := &call{caller: stalledCohort{}, deadline: flow.NewDeadline(began, DefaultTimeout), afterProposal: time.Minute}
	for i, request := range []wire.Message{new(wire.MayWrite), new(wire.Propose)} {
		c.Go(proof.Contact{}, request, time.Second, nil)
		if left := c.deadline.At().Sub(began); (left >= time.Minute) != (i == 1) {
			t.Errorf("after %T it has %v", request, left)
		}
	}
}
