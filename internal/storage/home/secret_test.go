package home

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"lanternpost.org/lanternpost/proof"
)

func TestEverySecretThatAHomeMakesIsKnownUnderAnyName(t *testing.T) {
	dir := t.TempDir()
	_, noKey := Identity(dir)
	_, noRecovery := MakeRecoveryKey(RecoveryPath(dir), proof.Key{1})
	_, noToken := GatewayToken(dir)
	_, noS3 := S3(dir)
	if err := errors.Join(noKey, noRecovery, noToken, noS3); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{IdentityPath(dir), RecoveryPath(dir), TokenPath(dir), S3Path(dir)} {
		file, _ := os.ReadFile(path)
		wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(file)
		noted, wrapped := append([]byte("# for the library, keep safe\n"), file...), slices.Concat(file[:30], []byte("\r\n"), file[30:])
		for _, saved := range [][]byte{file, wide, append([]byte("\ufeff\r\n"), file...), noted, wrapped, bytes.ReplaceAll(file, []byte(" "), []byte("\u00a0"))} {
			if SecretIn(saved, "notes.txt") == "" {
				t.Errorf("%s passes as %q", filepath.Base(path), saved)
			}
		}
	}
	for name, text := range map[string]string{"gateway.token": "chosen", "s3.json": `{"secret_key": "mine"}`, "invitation.kept": "lpi1-", "routes.pass": ""} {
		if SecretIn([]byte(text), "copy/"+name) == "" || SecretIn([]byte(text), "notes.txt") != "" {
			t.Errorf("%s is not known by its name, or by that alone", name)
		}
	}
	if what := SecretIn([]byte(`{"bucket": "maps"}`), "s3.json"); what != "" {
		t.Errorf("another program's s3.json is taken for %s", what)
	}
}

func TestEveryFileThatThisPackageNamesIsAHomesOwn(t *testing.T) {
	sources, _ := filepath.Glob("*.go")
	found := 0
	for _, source := range sources {
		text, _ := os.ReadFile(source)
		for _, m := range regexp.MustCompile(`filepath\.Join\(dir, "([^"]+)"`).FindAllSubmatch(text, -1) {
			if found++; !Keeps(string(m[1])) && !strings.HasSuffix(source, "_test.go") {
				t.Errorf("%s keeps %s in a home, and ownNames lacks it", source, m[1])
			}
		}
	}
	if found < 20 {
		t.Errorf("only %d names were found", found)
	}
	for _, path := range []string{LaterRoutesPath("home"), CheckedMarkPath("home")} { // which are named after others
		if !Keeps(filepath.Base(path)) {
			t.Errorf("ownNames lacks %s", filepath.Base(path))
		}
	}
}
