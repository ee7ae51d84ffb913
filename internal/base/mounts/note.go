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

// movedTo returns a folder's own point, as it is once the folder has another path. One that a link leads to stays where it was.
func (p point) movedTo(dir string) point {
	if dir, _ = filepath.Abs(dir); dir == p.step {
		return p
	} else if _, err := os.Readlink(dir); err != nil {
		p.dir, _ = filepath.EvalSymlinks(dir)
	}
	p.step = dir
	return p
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
		away = away || err != nil || p.movedTo(dir).isBare()
	}
	if away {
		return fmt.Errorf("%w; mount it again, or delete the file %s beside the folder to go on without it", ErrUnmounted, filepath.Base(path))
	}
	return nil
}
