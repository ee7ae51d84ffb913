package home

import (
	"os"
	"testing"
)

func TestNoKeyIsMadeWithoutItsMark(t *testing.T) {
	dir := t.TempDir()
	if err := os.Mkdir(visitorPath(dir), 0o755); err != nil {
		t.Fatal(err)
	}
	if _, err := Identity(dir); err == nil || HasKey(dir) {
		t.Errorf("the mark cannot be written, which gives %v; a key is left: %v", err, HasKey(dir))
	}
}
