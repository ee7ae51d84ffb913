package archive

import (
	"archive/zip"
	"bytes"
	"errors"
	"io/fs"
	"lanternpost.org/lanternpost/client"
	"os"
	"path/filepath"
	"strings"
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

// The zip file has the blocks of a folder as a running network of that commit's programs served them.
// One of its files and one of its listings each take several chunks.
func TestAFolderStoredBy753a175IsStillRead(t *testing.T) {
	z, err := zip.OpenReader("testdata/753a175.zip")
	check(t, err)
	defer z.Close()
	read := func(name string) []byte {
		data, err := fs.ReadFile(z, name)
		check(t, err)
		return data
	}
	a, m := newArchive()
	for _, file := range z.File {
		if name, ok := strings.CutPrefix(file.Name, "blocks/"); ok {
			_, err := m.Put(t.Context(), name, read(file.Name), client.PutOptions{})
			check(t, err)
		}
	}
	f, err := a.Open(t.Context(), "old", client.GetOptions{})
	check(t, err)
	out := t.TempDir()
	check(t, f.Restore(t.Context(), out, RestoreOptions{}))
	if long, _ := os.ReadFile(out + "/long"); string(long) != strings.Repeat("0123456789abcde\n", 160000) {
		t.Errorf("the long file came back with %d other bytes", len(long))
	}

	g, err := proof.ParseGenesis(read("genesis.json"))
	check(t, err)
	_, err = VerifyReceipt(bytes.NewReader(read("receipt")), out, proof.NewVerifier(g, 8), g.Created)
	check(t, err)
	f.Block.Proof = new(proof.Proof)
	check(t, f.Block.Proof.UnmarshalBinary(read("proof")))
	if !bytes.HasSuffix(receipt(t, f), read("receipt")[proof.MaxProofBytes:]) {
		t.Error("today's receipt has other chunks, or has them in another order")
	}
	for _, path := range []string{"letters/first.txt", "links/399"} {
		_, err := f.Lookup(t.Context(), path)
		check(t, err)
	}
}

// This one is in the present format, with an index of two levels, and has its collection's list of folders.
func TestAFolderStoredByB1b6facIsStillRead(t *testing.T) {
	z, err := zip.OpenReader("testdata/b1b6fac.zip")
	check(t, err)
	defer z.Close()
	read := func(name string) []byte {
		data, err := fs.ReadFile(z, name)
		check(t, err)
		return data
	}
	a, m := newArchive()
	for _, file := range z.File {
		if name, ok := strings.CutPrefix(file.Name, "blocks/"); ok {
			_, err := m.Put(t.Context(), name, read(file.Name), client.PutOptions{})
			check(t, err)
		}
	}
	folders, doubtful, err := a.Folders(t.Context())
	if check(t, err); len(folders) != 1 || doubtful || folders[0].Title != "Old letters" {
		t.Fatalf("the list has %d folders, and is doubtful: %v", len(folders), doubtful)
	}
	out := t.TempDir()
	check(t, folders[0].Restore(t.Context(), out, RestoreOptions{}))
	long, _ := os.ReadFile(out + "/long")
	letter, err := os.Stat(out + "/links/399")
	if check(t, err); string(long) != strings.Repeat("0123456789abcde\n", 160000) || letter.Mode() != 0o751 || letter.ModTime().UTC().Year() != 1969 {
		t.Errorf("the long file has %d bytes, and the letter is %v", len(long), fs.FormatFileInfo(letter))
	}
	g, err := proof.ParseGenesis(read("genesis.json"))
	check(t, err)
	_, err = VerifyReceipt(bytes.NewReader(read("receipt")), out, proof.NewVerifier(g, 8), g.Created)
	check(t, err)
}
