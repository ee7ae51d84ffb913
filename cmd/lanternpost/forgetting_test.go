package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

func TestStewardThatHasForgottenWaitsRatherThanSignAgain(t *testing.T) {
	slow.EvenIfShort(t)
	f := found(t, 1)
	s := f.council[0]
	folder, backup, kept := filepath.Join(f.dir, s.name), filepath.Join(f.dir, "backup"), filepath.Join(f.dir, "kept")
	peer := f.join("first")
	f.register()
	s.Stop(patience)
	check(t, os.CopyFS(backup, os.DirFS(folder)))
	f.serve(s)
	peer.Stop(patience)
	peer = f.join("first") // its new term is an epoch that the backup lacks
	f.founder.eventually("", "put", "atlas", f.genesis)
	s.Stop(patience)
	peer.Stop(patience)
	check(t, os.Rename(folder, kept))

	refuses := func(complaint string) {
		t.Helper()
		f.serve(s)
		for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
			if log, _ := os.ReadFile(folder + ".log"); strings.Contains(string(log), complaint) {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("the steward never said %q", complaint)
			}
		}
		s.Stop(patience)
		check(t, os.RemoveAll(folder))
	}
	f.join("first") // a peer remembers across a restart what it has witnessed
	check(t, os.Rename(backup, folder))
	refuses("older than an epoch that others hold")

	check(t, os.Mkdir(folder, 0o700))
	check(t, os.Link(filepath.Join(kept, "identity.key"), filepath.Join(folder, "identity.key")))
	refuses("has no ledger")

	check(t, os.Rename(kept, folder))
	f.serve(s)
	f.founder.eventually("", "put", "atlas", f.genesis)
	if found := f.founder.run("findings", "--json"); strings.Contains(found, "equivocation") {
		t.Error(found)
	}
}
