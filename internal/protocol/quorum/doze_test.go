package quorum_test

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// scripted is a Caller, since only a real link dozes.
type scripted rpctest.Script

func (s scripted) Go(to proof.Contact, request wire.Message, _ time.Duration, done func(wire.Message, error)) {
	if reply, delay := s(to, request); reply != nil {
		time.AfterFunc(delay, func() { done(reply, nil) })
	}
}

func TestADozingReadHearsEveryHeadThatCameInItsGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := prooftest.New(7, 10)
		cohort := net.Seat(proof.Prefix{})
		old, newest := cohort.Commit("atlas", 1, nil), cohort.Commit("atlas", 2, nil)
		client := quorum.NewClient(net.Verifier(), 8, nil)
		_, _ = client.Learn(routeTo(cohort))
		read := func(script scripted) proof.Revision {
			reading, err := client.Read(rpc.NewLink(t.Context(), script), quorum.Read{Block: old.Proposal.Block()})
			if err != nil {
				t.Fatal(err)
			}
			return reading.Revision()
		}
		read(func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			return serving(cohort, old, request), time.Millisecond
		})

		// The read sleeps through the eighth head and the lone holder's, for the last never comes.
		got := read(func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			switch cohort.Charter.Seat(to.ID) {
			case 7:
				return serving(cohort, old, request), 1100 * time.Microsecond
			case 8:
				return serving(cohort, newest, request), 1200 * time.Microsecond
			case 9:
				return nil, 0
			}
			return serving(cohort, old, request), time.Millisecond
		})
		if got != newest.Proposal.Revision {
			t.Errorf("read %v, want %v", got, newest.Proposal.Revision)
		}
	})
}
