package home

import (
	"os"
	"path/filepath"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/proof"
)

func visitorPath(dir string) string { return filepath.Join(dir, "visitor") }

// markVisitor notes that a key has just been made. The folder may be the bare
// mount point of the true home, so that key's collection must not pass for the owner's.
func markVisitor(dir string, key proof.Key) error {
	return durable.WriteFile(visitorPath(dir), []byte(key.String()), 0o644)
}

// IsVisitor reports whether this key was made in the home, and has not yet been seen to have a collection.
func IsVisitor(dir string, key proof.Key) bool {
	note, _ := os.ReadFile(visitorPath(dir))
	return string(note) == key.String()
}

// NoteRegistered notes that the home's key has a collection. If that fails, the stewards are only asked again.
func NoteRegistered(dir string) { _ = os.Remove(visitorPath(dir)) }
