package labtest

import (
	"bytes"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func TestMain(m *testing.M) { Main(m) }

func TestEveryLieIsToldAndNoneIsBelieved(t *testing.T) {
	plan := localnet.DefaultPlan(4, 1)
	plan.Timing.Audit = plan.Timing.Tenure // or the liar is evicted half way through
	net := Start(t, plan)
	net.Put("atlas", []byte("draft"))
	saved := net.Put("atlas", []byte("final"))
	members := net.Members("atlas")
	for _, m := range members {
		net.Eventually(m.Name+" has the block", func() bool { return net.Holds(m, "atlas", saved.Revision) })
	}
	query := &wire.Query{Block: net.Block("atlas"), WithProof: true, MaxBytes: proof.MaxBlockBytes}
	for _, lie := range []liar.Lie{liar.Deny, liar.Stale, liar.Inflate, liar.Forge, liar.Corrupt, liar.Withhold, liar.Drop, liar.Stall} {
		net.Must(members[0].Lie(t.Context(), lie))
		head, err := testbed.Ask[*wire.Head](t.Context(), net.Bed, members[0].Contact, query)
		if err == nil && head.Copy != nil && string(head.Copy.Bytes) == "final" {
			t.Errorf("%s: the liar told the truth", lie)
		}
		if tally, err := members[0].Tally(t.Context()); err != nil || tally.Lies[lie] == 0 {
			t.Errorf("%s: counted %v, %v", lie, tally.Lies, err)
		}
		if got, err := net.NewClient().Get(t.Context(), "atlas", client.GetOptions{}); err != nil || got.Revision != saved.Revision {
			t.Errorf("%s: read %+v, %v", lie, got, err)
		}
	}
}

func TestDamagedDisksAreHealed(t *testing.T) {
	slow.EvenIfShort(t)
	net := Start(t, localnet.DefaultPlan(7, 1))
	members := net.Members("atlas")
	backup, err := members[0].BackUp()
	net.Must(err)
	content := bytes.Repeat([]byte("final "), 100)
	saved := net.Put("atlas", content)
	net.Eventually("there is a copy to damage", func() bool { return net.Holds(members[2], "atlas", saved.Revision) })

	net.Must(backup.Restore(), members[0].Start(), members[1].Wipe(), members[1].Start(), members[2].FlipBit(content))
	for _, m := range members[:3] {
		net.Eventually(m.Name+" has a sound copy", func() bool {
			reply, err := testbed.Ask[*wire.Bytes](t.Context(), net.Bed, m.Contact, &wire.FetchBytes{Ref: saved.Proof.Proposal.Ref()})
			return err == nil && bytes.Equal(reply.Bytes, content)
		})
	}
}
