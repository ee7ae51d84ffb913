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

func someRoutes(net *prooftest.Network) []wire.Route {
	charter := net.Seat(proof.Prefix{}).Charter
	return []wire.Route{{Charter: charter, Addrs: make([][]string, len(charter.Members))}}
}

func TestWhatWasSavedComesBackUnlessItIsCutShort(t *testing.T) {
	net, path := prooftest.New(3, 4), filepath.Join(t.TempDir(), "routes")
	saved, extra := someRoutes(net), proof.Hash{1}
	if err := Save(path, net.Verifier(), saved, &extra); err != nil {
		t.Fatal(err)
	}
	var got proof.Hash
	routes, ok := Load(path, net.Verifier(), &got)
	if !ok || len(routes) != 1 || routes[0].Charter.Hash() != saved[0].Charter.Hash() || got != extra {
		t.Errorf("loaded %v and %v, ok %v", routes, got, ok)
	}
	if err := os.Truncate(path, 100); err != nil {
		t.Fatal(err)
	}
	if routes, ok := Load(path, net.Verifier(), &got); ok || routes != nil {
		t.Errorf("loaded %v from part of a file", routes)
	}
}

func FuzzContents(f *testing.F) {
	f.Add(codec.Encode(&contents{routes: someRoutes(prooftest.New(3, 4))}))
	f.Fuzz(func(t *testing.T, file []byte) {
		var c contents
		if codec.Decode(file, &c) == nil && !bytes.Equal(codec.Encode(&c), file) {
			t.Error("does not encode back to the same bytes")
		}
	})
}
