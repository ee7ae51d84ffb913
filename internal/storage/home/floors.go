package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/storage/floors"
)

func floorsTracePath(dir string) string { return filepath.Join(dir, "has-floors") }

// OpenFloors returns the floors of a home, waiting as [floors.OpenWithin] does. It makes them only if the home has never had any.
func OpenFloors(dir string, patience time.Duration) (*floors.Floors, error) {
	// The trace and the routes are made after the floors, so they are looked for before them. A home of 7df0df12 has no trace.
	_, noTrace := os.Stat(floorsTracePath(dir))
	_, noRoutes := os.Stat(RoutesPath(dir))
	if _, err := os.Stat(FloorsPath(dir)); (noTrace == nil || noRoutes == nil) && errors.Is(err, fs.ErrNotExist) {
		return nil, floors.Damaged(FloorsPath(dir), errors.New("it is missing"))
	}
	f, err := floors.OpenWithin(FloorsPath(dir), patience)
	if err != nil || noTrace == nil {
		return f, err
	}
	if err := durable.CreateFile(floorsTracePath(dir), nil, 0o644); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// ResetFloors makes a home forget which revisions it has seen. Floors that it still has are kept under another name, which it returns.
func ResetFloors(dir string) (keptAs string, err error) {
	keptAs = fmt.Sprintf("%s.until-%s", FloorsPath(dir), time.Now().UTC().Format("20060102T150405.000"))
	if err := os.Rename(FloorsPath(dir), keptAs); errors.Is(err, fs.ErrNotExist) {
		keptAs = ""
	} else if err != nil {
		return "", err
	}
	f, err := floors.Open(FloorsPath(dir))
	if err != nil {
		return keptAs, err
	}
	return keptAs, f.Close()
}
