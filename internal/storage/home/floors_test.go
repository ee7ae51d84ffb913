package home

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost.org/lanternpost/proof"
)

// A home of 7df0df12 has floors, but not the file that says so.
func TestFloorsThatWereDeletedBeforeAnUpgradeAreMissed(t *testing.T) {
	dir := t.TempDir()
	f, err := OpenFloors(dir, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	err = errors.Join(f.Raise(proof.BlockID{1}, proof.Revision{Term: 1, Seq: 1}), f.Close(), os.WriteFile(RoutesPath(dir), nil, 0o600),
		os.Remove(filepath.Join(dir, "has-floors")), os.Remove(FloorsPath(dir)))
	if err != nil {
		t.Fatal(err)
	}
	if f, err := OpenFloors(dir, time.Minute); err == nil {
		defer f.Close()
		t.Error("the home has lost its floors, and opens with none")
	}
}
