package outside

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNoCommandTakesSeedsOrAChangeOfStewardsOutOfAGenesis(t *testing.T) {
	onlyIfLong(t)
	n := foundNetwork(t, 7, nil, "--timing", "local", "--seats-per-peer", "1")
	peers, published := n.withRole("peer"), filepath.Join(n.dir, "published.json")
	read := func(path string) (genesis struct{ Seeds, Successions []any }) {
		text, err := os.ReadFile(path)
		must(t, errors.Join(err, json.Unmarshal(text, &genesis)))
		return genesis
	}
	owner := script{t, n, n.Home}
	first := owner.file("first.json", owner.read(n.Genesis))
	reseed := func(flags ...string) (home string) {
		home, _ = n.newHome()
		eventually(t, "reseed succeeds", func() error {
			return lanternpost(home, nil, append([]string{"reseed", "--json", "--genesis", first}, flags...)...).decode(new(any))
		})
		return home
	}

	home := reseed()
	lanternpost(home, nil, "stewards", "--genesis", first)
	if len(read(filepath.Join(home, "genesis.json")).Seeds) == 0 {
		t.Error("a genesis without seeds has taken a home's away")
	}

	absentee := script{t, n, home}.answers("id", "key")["id"].(string)
	reseed("-o", published, "--seed", absentee+",127.0.0.1:9")
	reseed("-o", published)
	if !strings.Contains(fmt.Sprint(read(published).Seeds), absentee) {
		t.Error("reseed has dropped a seed of the file that it replaced")
	}

	n.kill(peers...)
	if r := lanternpost(n.Home, nil, "reseed", "-o", published); r.code != refused || len(read(published).Seeds) == 0 {
		t.Errorf("with no peer running, reseed leaves %d seeds: %v", len(read(published).Seeds), r)
	}

	// Only the published file can tell of a change of stewards.
	council := n.replaceFirstSteward(n.withRole("steward"))
	informed := filepath.Join(council[0].Dir, "genesis.json")
	eventually(t, "a steward has saved the change", func() error {
		if len(read(informed).Successions) == 0 {
			return errors.New("not yet")
		}
		return nil
	})
	must(t, os.WriteFile(published, owner.read(informed), 0o644))
	n.kill(council...)
	lanternpost(home, nil, "reseed", "-o", published, "--timeout", "1s")
	if len(read(published).Successions) == 0 || len(read(filepath.Join(home, "genesis.json")).Successions) == 0 {
		t.Error("reseed has not started from the change of stewards in the file that it would replace")
	}
}
