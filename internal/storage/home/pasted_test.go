package home

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestFilesAreReadAsWindowsSavesThem(t *testing.T) {
	secret, genesis := proof.NewSecret(), prooftest.New(5, 7).Genesis
	for _, saved := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		dir := t.TempDir()
		save := func(path string, clean []byte) []byte {
			file, _ := saved.NewEncoder().Bytes([]byte(strings.ReplaceAll(string(clean), "\n", "\r\n")))
			if err := os.WriteFile(path, file, 0o600); err != nil {
				t.Fatal(err)
			}
			return file
		}
		if file := save(IdentityPath(dir), keyFile(secret)); !HoldsKey(file[:min(len(file), KeyHeadBytes)]) {
			t.Errorf("a key in %v is not known for one", saved)
		}
		if got, err := Identity(dir); err != nil || got.Key() != secret.Key() {
			t.Errorf("a key in %v: %v", saved, err)
		}
		save(GenesisPath(dir), genesis.File())
		if got, err := Genesis(dir); err != nil || got.Network != genesis.Network {
			t.Errorf("a genesis in %v: %v", saved, err)
		}
	}
}
