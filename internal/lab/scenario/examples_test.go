package scenario

import (
	"path/filepath"
	"testing"
)

// Most of the examples take too long, or too many machines, for a test to run them.
func TestEveryScenarioInTheDocumentsCanBeRead(t *testing.T) {
	files, err := filepath.Glob("../../../docs/*/*.toml")
	if err != nil || len(files) == 0 {
		t.Fatalf("found %d scenarios: %v", len(files), err)
	}
	for _, file := range files {
		if _, err := Open(file); err != nil {
			t.Error(err)
		}
	}
}
