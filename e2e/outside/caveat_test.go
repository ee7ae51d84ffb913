package outside

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
)

func TestAnAnswerWithACaveatIsDeliveredButIsNoSuccess(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	owner, dir, restored := script{t, n, n.Home}, t.TempDir(), t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "deed"), []byte("land"), 0o644))
	saved := owner.put("letter", "fair copy")
	owner.exits(done, "add", dir, "deeds")
	for _, name := range []string{"letter", "deeds", n.label("deeds")} {
		n.whole(name)
	}
	reads := map[string][]string{
		"fair copy": {"get", "letter"},
		saved:       {"log", "letter"},
		"deeds":     {"ls"},
		"deed":      {"ls", "deeds"},
		"restored":  {"restore", "deeds", restored},
	}
	for want, args := range reads {
		eventually(t, args[0]+" exits with 0", func() error {
			if r := n.asStranger(args...); r.code != done || r.caveat || !strings.Contains(r.stdout, want) {
				return errors.New(r.String())
			}
			return nil
		})
	}
	eventually(t, "a read of a named revision exits with 0", func() error {
		if r := n.asStranger("get", "letter", "--revision", saved); r.code != done || r.caveat {
			return errors.New(r.String())
		}
		return nil
	})
	must(t, os.Remove(filepath.Join(restored, "deed")))
	n.signal(syscall.SIGSTOP, n.withRole("steward")...) // so that no gap is opened
	defer n.signal(syscall.SIGCONT, n.withRole("steward")...)
	n.kill(n.withRole("peer")[:3]...)
	for want, args := range reads {
		if r := lanternpost(n.Home, nil, args...); !r.caveat || !strings.Contains(r.stdout, want) {
			t.Errorf("%q with four members of seven gives %v", args, r)
		}
		if r := lanternpost(n.Home, nil, append(args, "--allow-unconfirmed")...); r.code != done || !strings.Contains(r.stdout, want) {
			t.Errorf("%q with --allow-unconfirmed gives %v", args, r)
		}
	}
	owner.equal(string(owner.read(filepath.Join(restored, "deed"))), "land")
	if r := lanternpost(n.Home, nil, "get", "letter", "--revision", saved); !r.caveat || r.stdout != "fair copy" { // the three may have pruned it
		t.Errorf("a read of a named revision gives %v", r)
	}
}

func TestAnEmptyListInJSONIsRefusedUnlessItIsConfirmed(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	saved := script{t, n, n.Home}.put("letter", "fair copy")
	n.whole("letter")
	lists := [][]string{
		{"ls", "--json"},
		{"ls", "--json", "--allow-unconfirmed"},
		{"ls", "--json", "--blocks", "--prefix", "unused"},
		{"ls", "--json", "--blocks", "--prefix", "unused", "--allow-unconfirmed"},
		{"prune", "letter", "--keep-from", saved, "--dry-run", "--json"},
	}
	for _, args := range lists {
		eventually(t, strings.Join(args, " ")+" gives an empty list", func() error {
			if r := lanternpost(n.Home, nil, args...); r.code != done || r.caveat || strings.TrimSpace(r.stdout) != "[]" {
				return errors.New(r.String())
			}
			return nil
		})
	}
	n.signal(syscall.SIGSTOP, n.withRole("steward")...) // so that no gap is opened
	defer n.signal(syscall.SIGCONT, n.withRole("steward")...)
	n.kill(n.withRole("peer")[:3]...)
	for _, args := range lists {
		if r := lanternpost(n.Home, nil, args...); r.code != refused || strings.Contains(r.stdout, "[") {
			t.Errorf("%q with four members of seven gives %v", args, r)
		}
	}
}
