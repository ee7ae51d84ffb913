package cli

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/storage/home"
)

func TestReseedTakesNoStewardsAddressesFromTheFileThatItReplaces(t *testing.T) {
	n, err := localnet.Open(t.TempDir(), localnet.DefaultPlan(7, 4))
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	stale, published := *n.Genesis, filepath.Join(t.TempDir(), "genesis.json")
	stale.Stewards = slices.Clone(stale.Stewards)
	stale.Stewards[0].Addrs = []string{"/ip4/127.0.0.1/tcp/9"}
	if err := os.WriteFile(published, stale.File(), 0o644); err != nil {
		t.Fatal(err)
	}
	if seeds, err := learnFrom(published, n.Home(), n.Genesis); err != nil || len(seeds) == 0 {
		t.Fatalf("the file gave %d seeds: %v", len(seeds), err)
	}
	kept, err := home.Genesis(n.Home())
	if err != nil {
		t.Fatal(err)
	}
	if got := kept.Stewards[0].Addrs; !slices.Equal(got, n.Genesis.Stewards[0].Addrs) {
		t.Errorf("the home now has a steward at %q", got)
	}
}
