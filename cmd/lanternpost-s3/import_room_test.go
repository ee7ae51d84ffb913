package main

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// What is deleted weighs more than the quota has left, and has to be hidden before the rest comes.
func TestAnImportFitsAQuotaInWhichOnlyWhatIsKeptHasRoom(t *testing.T) {
	slow.Test(t)
	n, exported := startNetwork(t, "4"), t.TempDir()
	for _, name := range []string{"gone", "kept"} {
		dir := t.TempDir()
		check(t, os.WriteFile(dir+"/film", noise(20_000_000), 0o644))
		n.does("add", dir, name)
	}
	n.does("delete", "gone")
	n.does("export", exported)
	t.Run("into another network", func(t *testing.T) { importIntoSmallQuota(t, n, exported) })
}

// standby returns another network, in which the same owner has a quota of 30 MB.
func (n *network) standby(t *testing.T) *network {
	next := startNetwork(t, "4")
	other := &network{t, new(*next.Manifest)}
	other.Home = t.TempDir()
	key, err := os.ReadFile(n.Home + "/identity.key")
	check(t, err)
	check(t, os.WriteFile(other.Home+"/identity.key", key, 0o600))
	other.does("register", next.does("invite", "collection", "--quota", "30MB"), "--genesis", next.Genesis, "--retention", "1h")
	return other
}

func importIntoSmallQuota(t *testing.T, n *network, exported string) {
	other := n.standby(t)
	args := []string{"import", exported, "--json"}
	other.does(args...)
	other.does("check", "kept")
	if again := other.does(args...); !strings.Contains(again, `"revisions_written":0`) {
		t.Errorf("a second import gives %s", again)
	}
	eventually(t, "only what is kept counts", func() bool { return other.used() < 25_000_000 })
}

func TestAStandbyOverHalfItsQuotaUploadsNothingAgainAfterACancel(t *testing.T) {
	slow.Test(t)
	n, dir, exported := startNetwork(t, "4"), t.TempDir(), t.TempDir()
	check(t, os.WriteFile(dir+"/film", noise(20_000_000), 0o644))
	n.does("add", dir, "films")
	check(t, os.WriteFile(dir+"/film", []byte("cut"), 0o644))
	var kept struct{ Revision string }
	check(t, json.Unmarshal([]byte(n.does("add", dir, "films", "--json")), &kept))
	t.Run("in another network", func(t *testing.T) {
		other := n.standby(t)
		feed := func() {
			n.does("export", exported)
			other.does("import", exported)
		}
		feed()
		eventually(t, "the copy counts", func() bool { return other.used() > 20_000_000 })
		n.does("prune", "films", "--keep-from", kept.Revision)
		feed()
		n.does("cancel", "films")
		feed()
		other.does("gc")
		other.does("import", exported)
		if used := other.used(); used > 25_000_000 {
			t.Errorf("after a second import, %d bytes count", used)
		}
	})
}
