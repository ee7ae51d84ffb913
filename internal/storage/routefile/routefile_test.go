package routefile

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func someRoute(net *prooftest.Network) *wire.Route {
	charter := net.Seat(proof.Prefix{}).Charter
	return &wire.Route{Charter: charter, Addrs: make([][]string, len(charter.Members))}
}

func TestWhatWasSavedComesBackUnlessItIsCutShort(t *testing.T) {
	net, path := prooftest.New(3, 4), filepath.Join(t.TempDir(), "routes")
	saved, got := someRoute(net), new(wire.Route)
	if err := Save(path, net.Verifier(), saved); err != nil {
		t.Fatal(err)
	}
	if ok := Load(path, net.Verifier(), got); !ok || got.Charter.Hash() != saved.Charter.Hash() {
		t.Errorf("loaded %v, ok %v", got, ok)
	}
	if err := os.Truncate(path, 100); err != nil {
		t.Fatal(err)
	}
	if Load(path, net.Verifier(), new(wire.Route)) {
		t.Error("loaded part of a file")
	}
}

func FuzzContents(f *testing.F) {
	f.Add(codec.Encode(&contents{routes: someRoute(prooftest.New(3, 4))}))
	f.Fuzz(func(t *testing.T, file []byte) {
		c := contents{routes: new(wire.Route)}
		if codec.Decode(file, &c) == nil && !bytes.Equal(codec.Encode(&c), file) {
			t.Error("does not encode back to the same bytes")
		}
	})
}
