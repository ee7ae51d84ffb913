package outside

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestReseedPublishesTheNewHostNameOfASeed(t *testing.T) {
	onlyIfLong(t)
	n, published := startNetwork(t, 7), filepath.Join(t.TempDir(), "genesis.json")
	var genesis struct{ Seeds []struct{ ID string } }
	must(t, json.Unmarshal(n.request("GET", "/genesis.json", nil).body, &genesis))
	for _, port := range []string{"9", "10"} {
		must(t, lanternpost(n.Home, nil, "reseed", "--seed", genesis.Seeds[0].ID+",localhost:"+port, "--json").decode(new(any)))
		must(t, lanternpost(n.Home, nil, "reseed", "-o", published, "--json").decode(new(any)))
		text, err := os.ReadFile(published)
		must(t, err)
		if want := "/localhost/tcp/" + port + `"`; !strings.Contains(string(text), want) {
			t.Errorf("the published genesis lacks %s", want)
		}
	}
}
