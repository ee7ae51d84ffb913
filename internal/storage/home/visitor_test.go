package home

import (
	"os"
	"testing"

	"lanternpost.org/lanternpost/proof"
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

func TestTheLoserOfARaceToMakeAKeyLeavesTheWinnersMark(t *testing.T) {
	dir := t.TempDir()
	winner, err := Identity(dir)
	if err != nil {
		t.Fatal(err)
	}
	if err := markVisitor(dir, proof.NewSecret().Key()); err != nil || !IsVisitor(dir, winner.Key()) {
		t.Errorf("the winner's key passes for a registered one: %v", err)
	}
	if IsVisitor(dir, proof.NewSecret().Key()) {
		t.Error("a key that was made elsewhere is marked")
	}
}
