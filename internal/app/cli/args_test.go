package cli

import (
	"os"
	"testing"

	"lanternpost.org/lanternpost/proof"
)

func parsed(t *testing.T, args ...string) *grammar {
	t.Helper()
	g := new(grammar)
	if _, err := newParser(g).Parse(args); err != nil {
		t.Fatalf("%q: %v", args, err)
	}
	return g
}

func TestATildeMeansTheUsersFolderOnlyInLocalPaths(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("HOME", "/home/ann")
	t.Setenv("LANTERNPOST_HOME", "~/library")
	same := func(got, want string) {
		t.Helper()
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	g := parsed(t, "add", "~/My scans/", "~/name", "--receipt=~/link/../r", "--genesis", "~genesis.json")
	same(g.Home, "/home/ann/library")
	same(g.Add.Path, "/home/ann/My scans/")
	same(g.Add.Receipt, "/home/ann/link/../r")
	same(g.Add.Name, "~/name")
	same(g.Genesis, "~genesis.json")
	same(parsed(t, "export", "out", "--from-peers=~").Export.FromPeers[0], "/home/ann")
	same(*parsed(t, "verify", "r", "~/copy").Verify.File, "/home/ann/copy")

	if err := os.Mkdir("~", 0o700); err != nil {
		t.Fatal(err)
	}
	same(parsed(t, "peer", "--home=~/peer").Home, "~/peer")
}

func TestIdsAndRevisionsAreTakenAsTheyArePasted(t *testing.T) {
	key := proof.Key{1, 2, 3}
	g := parsed(t, "grant", "\ufeff"+key.String()+" ", "--collection", key.String()+"\r")
	if g.Grant.Writer != key || *g.Collection != key {
		t.Errorf("got %v and %v, want %v", g.Grant.Writer, g.Collection, key)
	}
	g = parsed(t, "get", "letter", "--revision", "\"4.17\"\r")
	if g.Get.Revision.String() != "4.17" || g.Collection != nil {
		t.Errorf("got the revision %v in the collection %v", g.Get.Revision, g.Collection)
	}
	for _, id := range []string{" ", key.Short()} {
		if _, err := newParser(new(grammar)).Parse([]string{"ls", "--collection", id}); err == nil {
			t.Errorf("%q passed for an id", id)
		}
	}
}
