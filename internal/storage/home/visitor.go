package home

import (
	"os"
	"path/filepath"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/proof"
)

func visitorPath(dir string) string { return filepath.Join(dir, "visitor") }

// MakeVisitor gives a new home a key, and notes that nobody has asked for one. The folder
// may be the bare mount point of the true home, so that key's collection must not pass for the owner's.
func MakeVisitor(dir string) error {
	if !IsNew(dir) {
		return nil
	}
	secret, err := Identity(dir)
	if err != nil {
		return err
	}
	return durable.WriteFile(visitorPath(dir), []byte(secret.Key().String()), 0o644)
}

// IsVisitor reports whether MakeVisitor has made this key.
func IsVisitor(dir string, key proof.Key) bool {
	note, _ := os.ReadFile(visitorPath(dir))
	return string(note) == key.String()
}

// NoteRegistered notes that the home's key has a collection. If that fails, the stewards are only asked again.
func NoteRegistered(dir string) { _ = os.Remove(visitorPath(dir)) }
