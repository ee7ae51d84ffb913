package home

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/proof"
)

func visitorPath(dir string) string { return filepath.Join(dir, "visitor") }

// markVisitor notes that a key has just been made. The folder may be the bare
// mount point of the true home, so that key's collection must not pass for the owner's.
// It adds to the note, since several commands may race to make the key, and any of them may win.
func markVisitor(dir string, key proof.Key) error {
	if err := durable.MakeDir(dir); err != nil {
		return err
	}
	f, err := os.OpenFile(visitorPath(dir), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = f.WriteString(key.String())
	return errors.Join(err, f.Sync(), f.Close(), durable.SyncDir(dir))
}

// IsVisitor reports whether this key was made in the home, and has not yet been seen to have a collection.
func IsVisitor(dir string, key proof.Key) bool {
	note, _ := os.ReadFile(visitorPath(dir))
	return strings.Contains(string(note), key.String())
}

// NoteRegistered notes that the home's key has a collection. If that fails, the stewards are only asked again.
func NoteRegistered(dir string) { _ = os.Remove(visitorPath(dir)) }
