package export

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A frail network lists some revisions of one block, and may have lost their bytes.
type frail struct {
	made   *prooftest.Network
	listed []*client.Remnant
	bytes  map[proof.Revision]string
}

func (n *frail) Genesis() *proof.Genesis                       { return n.made.Genesis }
func (n *frail) Missed(context.Context) map[proof.BlockID]bool { return nil }

func (n *frail) Salvage(context.Context, proof.Key) (*client.Salvage, error) {
	return &client.Salvage{Blocks: [][]*client.Remnant{n.listed}}, nil
}

func (n *frail) Content(ctx context.Context, r *client.Remnant) ([]byte, error) {
	if !n.IsKept(ctx, r.Proof()) {
		return nil, client.ErrRefused
	}
	return []byte(n.bytes[r.Revision()]), nil
}

func (n *frail) IsKept(_ context.Context, p *proof.Proof) bool {
	return n.bytes[p.Proposal.Revision] != ""
}

func (n *frail) GiveBack(_ context.Context, p *proof.Proof, content []byte) error {
	n.bytes[p.Proposal.Revision] = string(content)
	return nil
}

func TestAKeeperErasesNoBytesThatASurvivingRevisionRepeats(t *testing.T) {
	n := &frail{made: prooftest.New(5, 7), bytes: make(map[proof.Revision]string)}
	cohort := n.made.Seat(proof.Prefix{})
	write := func(seq uint64, content string, erases bool) *client.Remnant {
		p := cohort.Propose("deed", seq, []byte(content))
		if erases {
			p.KeepFrom = p.Revision
			p.Sign(n.made.Owner)
		}
		proven := cohort.Prove(p)
		n.made.Stamp(proven)
		v, err := n.made.Verifier().Verify(proven, 0)
		if err != nil {
			t.Fatal(err)
		}
		n.bytes[p.Revision] = content
		return &client.Remnant{Verified: v}
	}
	k := &Keeper{Network: n, Collection: n.made.Owner.Key(), Dir: t.TempDir()}
	n.listed = []*client.Remnant{write(1, "a draft", false), write(2, "the deed", false)}
	if kept, err := k.Round(t.Context()); err != nil || kept.Fetched != 2 {
		t.Fatalf("the first round gives %+v, %v", kept, err)
	}

	n.listed = []*client.Remnant{write(3, "the deed", true)}
	clear(n.bytes)
	kept, err := k.Round(t.Context())
	if err != nil || kept.Erased != 2 || kept.Lacking > 0 || len(n.bytes) != 1 || n.bytes[n.listed[0].Revision()] != "the deed" {
		t.Errorf("after the prune, a round gives %+v, %v, and the network has %q", kept, err, n.bytes)
	}
	files, _ := filepath.Glob(k.Dir + "/*.bytes")
	for _, file := range files {
		if data, _ := os.ReadFile(file); string(data) != "the deed" || len(files) != 1 {
			t.Errorf("%s has %q", file, data)
		}
	}
}
