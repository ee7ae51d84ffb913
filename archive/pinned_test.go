package archive

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lanternpost.org/lanternpost/proof"
)

// The receipt came from a running network of that commit's programs, and must verify for ever.
func TestAReceiptMadeBy753a175StillVerifies(t *testing.T) {
	const pinned = "../proof/testdata/753a175/"
	genesisFile, err1 := os.ReadFile(pinned + "genesis.json")
	receipt, err2 := os.ReadFile(pinned + "folder.receipt")
	g, err3 := proof.ParseGenesis(genesisFile)
	dir := t.TempDir()
	if err := errors.Join(err1, err2, err3,
		os.MkdirAll(filepath.Join(dir, "letters", "empty"), 0o755),
		os.WriteFile(filepath.Join(dir, "letters", "first.txt"), []byte("Dear reader\n"), 0o644),
		os.WriteFile(filepath.Join(dir, "index.txt"), []byte("An index\n"), 0o644),
		os.Symlink("letters/first.txt", filepath.Join(dir, "latest")),
	); err != nil {
		t.Fatal(err)
	}
	if _, err := VerifyReceipt(bytes.NewReader(receipt), dir, proof.NewVerifier(g, 8), g.Created); err != nil {
		t.Error(err)
	}
}
