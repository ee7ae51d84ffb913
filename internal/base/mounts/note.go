package mounts

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"lanternpost.org/lanternpost/internal/base/durable"
)

// A folder that has a disk to itself has a note beside it, and so off that disk, which outlasts a restart.

const noteLine = "%q %q %q\n"

func notePath(dir string) string {
	dir, _ = filepath.Abs(dir) // as in Of
	return dir + ".disks"
}

// own returns those of a folder's mount points that the folder above it does not have.
func (points Points) own(dir string) Points {
	shared := Of(filepath.Dir(notePath(dir)))
	return slices.DeleteFunc(slices.Clone(points), func(p point) bool { return shared.has(p.dir) })
}

// Note saves a folder's own mount points. If it has none, it leaves no note.
func (points Points) Note(dir string) error {
	path := notePath(dir)
	var note []byte
	for _, p := range points.own(dir) {
		note = fmt.Appendf(note, noteLine, p.dir, p.step, p.beneath)
	}
	if old, _ := os.ReadFile(path); bytes.Equal(old, note) {
		return nil
	} else if note == nil {
		return os.Remove(path)
	}
	return durable.WriteFile(path, note, 0o600)
}

// isAway is isBare for a folder's own point. If the folder has another path by now, some point of the same name must have a disk.
func (p point) isAway(dir string) bool {
	if dir, _ = filepath.Abs(dir); dir == p.step {
		return p.isBare()
	}
	return !slices.ContainsFunc(Of(dir).own(dir), func(now point) bool {
		now.beneath = p.beneath
		return filepath.Base(now.dir) == filepath.Base(p.dir) && now.hasDisk()
	})
}

// CheckNoted is [Points.Check] for those that were last noted for a folder. A note that cannot be read fails it too.
func CheckNoted(dir string) error {
	path := notePath(dir)
	note, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	away := err != nil
	for line := range bytes.Lines(note) {
		var p point
		_, err := fmt.Sscanf(string(line), noteLine, &p.dir, &p.step, &p.beneath)
		away = away || err != nil || p.isAway(dir)
	}
	if away {
		return fmt.Errorf("%w; mount it again, or delete the file %s beside the folder to go on without it", ErrUnmounted, filepath.Base(path))
	}
	return nil
}
