package steward

import (
	"fmt"
	"math"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Serving returns the council that serves now, and teaches v the successions that lead to it.
func Serving(l rpc.Link, v *proof.Verifier) (proof.Council, error) {
	if err := council.Follow(l, v); err != nil {
		return nil, err
	}
	return v.Council(), nil
}

// CheckNomination objects to a next council that the serving one could not safely hand over to now.
// A newcomer may be started before or after the vote: it waits until it is let in.
func CheckNomination(l rpc.Link, v *proof.Verifier, next proof.Council) error {
	serving := v.Council()
	staying := slices.DeleteFunc(slices.Clone(serving), func(s proof.Steward) bool { return next.Seat(s.ID) < 0 })
	// Those who stay decide the blocks in between, and are where newcomers get the ledger.
	need := max(serving.Quorum(), next.Faults()+1)
	if len(staying) < need {
		return fmt.Errorf("nominate: %d of the serving stewards would stay, but %d must; make the change in smaller steps", len(staying), need)
	}
	if ready := caughtUp(l, staying, need); ready < need {
		return fmt.Errorf("nominate: %d of the stewards who would stay are running and have caught up, but %d must be; try again when they are", ready, need)
	}
	return nil
}

// caughtUp counts the stewards who answer for the ledger, up to enough.
func caughtUp(l rpc.Link, stewards proof.Council, enough int) (n int) {
	request := &wire.AskLedger{AfterReport: math.MaxUint64}
	for _, s := range stewards {
		l.Ask(s.Contact, request, council.Timeout)
	}
	for until := l.Now().Add(council.Timeout); n < enough && l.Waiting() > 0; {
		a, ok := l.Next(until)
		if !ok {
			break
		}
		if a.Request == request && a.Err == nil {
			n++
		}
	}
	return n
}
