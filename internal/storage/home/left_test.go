package home_test

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/home"
)

func TestALeaveIsNotedWithoutANewFile(t *testing.T) {
	dir := t.TempDir()
	home.ReserveLeft(dir)
	if _, err := os.Stat(home.LeftPath(dir)); err == nil {
		t.Fatal("the leave is noted too soon")
	}
	spare, err := os.Stat(filepath.Join(dir, "spare"))
	if err != nil {
		t.Fatal(err)
	}
	for _, reserved := range []bool{true, false} {
		if err := home.NoteLeft(dir); err != nil {
			t.Fatal(err)
		}
		if left, err := os.Stat(home.LeftPath(dir)); err != nil || reserved && !os.SameFile(left, spare) {
			t.Fatalf("with a spare file (%v), the note is missing or is a new file: %v", reserved, err)
		}
	}
}
