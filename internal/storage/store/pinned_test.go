package store_test

import (
	"archive/zip"
	"os"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

// The zip file is a peer's store as that commit's programs left it, with its index.
func TestAStoreOfB1b6facOpensWithEveryRevision(t *testing.T) {
	z, dir := must(zip.OpenReader("testdata/b1b6fac.zip")), t.TempDir()
	defer z.Close()
	check(os.CopyFS(dir, z))
	for range 2 {
		s := must(store.Open(dir, store.Options{}))
		entries := must(s.Scan(proof.Prefix{}, proof.Ref{}, 100))
		for _, e := range entries {
			if p := must(s.Proof(e.Ref)); p.Proposal.Size > 0 {
				check(p.Proposal.CheckContent(must(s.Bytes(e.Ref))))
			}
		}
		if len(entries) != 18 {
			t.Errorf("it has %d revisions", len(entries))
		}
		check(s.Close())
	}
}
