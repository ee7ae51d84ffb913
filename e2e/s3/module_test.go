// Package s3 has "go test ./..." reach lanternpost-s3, which is a module of its own.
package s3

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

const root = "../.."

func TestTheS3ModulePassesItsTests(t *testing.T) {
	// The go command cannot see that this test depends on the source, and would replay an old pass. It does notice the folders that a test reads.
	err := filepath.WalkDir(root, func(_ string, d fs.DirEntry, err error) error {
		if err == nil && d.IsDir() && (d.Name() == ".git" || d.Name() == "node_modules") {
			return fs.SkipDir
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	tests := exec.CommandContext(t.Context(), "go", "test", "-short="+strconv.FormatBool(testing.Short()), "./...")
	tests.Dir, tests.Env = root+"/cmd/lanternpost-s3", append(os.Environ(), "SLOW_TESTS="+os.Getenv("SLOW_TESTS")) // which makes the cache heed it
	if out, err := tests.CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, out)
	}
}

func TestUsersOfTheClientDoNotInheritTheFrontEnd(t *testing.T) {
	requirements, err := os.ReadFile(root + "/go.mod")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"lanternpost-s3", "versitygw", "Azure", "kafka", "vault"} {
		if strings.Contains(string(requirements), name) {
			t.Errorf("go.mod names %s", name)
		}
	}
}
