package steward

import (
	"testing"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/steward/comet"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestNoEpochOfAReplayIsSignedBeforeItIsChecked(t *testing.T) {
	net := prooftest.New(3, 4)
	c := Config{Dir: t.TempDir(), Genesis: net.Genesis}
	c.fillDefaults()
	s, err := open(t.Context(), c, net.Stewards[0], nil)
	if err != nil {
		t.Fatal(err)
	}
	defer s.endorser.close()
	tx := record.SignSerial(net.Genesis.Network, net.Stewards[1], 1, &record.Stamps{Root: proof.Hash{1}})
	machine{s}.Apply(comet.Block{Time: net.Now, Txs: [][]byte{codec.Encode(tx)}, Replayed: true})
	if len(s.endorser.wanted().Epochs) != 0 {
		t.Error("it is signed at once")
	}
	if s.engine.Checked(); len(s.endorser.wanted().Epochs) != 1 {
		t.Error("it is not signed after the check")
	}
}
