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

func TestNotingALeaveTakesNoNewFile(t *testing.T) {
	dir := t.TempDir()
	home.ReserveLeft(dir)
	for _, note := range []string{"the first cohorts", "more"} {
		spare, err := os.Stat(filepath.Join(dir, "spare.leaving"))
		if err != nil {
			t.Fatal(err)
		}
		if err := home.NoteLeaving(dir, []byte(note)); err != nil {
			t.Fatal(err)
		}
		leaving, _ := os.Stat(home.LeavingPath(dir))
		if text, err := os.ReadFile(home.LeavingPath(dir)); err != nil || string(text) != note || !os.SameFile(leaving, spare) {
			t.Fatalf("the note is %q, or is a new file; reading it gives %v", text, err)
		}
	}
}
