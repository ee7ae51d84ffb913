package peer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"math"
	"os"

	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/storage/store"
)

// The store's mark is noted in two files: bare, as earlier releases read and write it, and with a checksum,
// so that damage does not pass for a higher mark and cost a whole store its id.

const markBytes = 8

// A notedMark says that the mark that was last noted lies between two others. A store that is short of least
// has gone back. Of one that is short only of most, only the stewards can tell.
type notedMark struct{ least, most store.Mark }

// readMark returns zero if no mark has been noted in a home. A crash can leave a file empty.
func readMark(dir string) notedMark {
	bare, bareKnown := readMarkFile(home.MarkPath(dir), markBytes)
	checked, checkedKnown := readMarkFile(home.CheckedMarkPath(dir), markBytes+crc32.Size)
	switch {
	case !bareKnown || !checkedKnown:
		return notedMark{checked, math.MaxUint64}
	case checked == 0 || bare == 0:
		return notedMark{max(bare, checked), max(bare, checked)}
	}
	// If they differ, the bare one may be damaged, or an earlier release may have run since.
	return notedMark{min(bare, checked), max(bare, checked)}
}

func readMarkFile(path string, size int) (_ store.Mark, known bool) {
	file, err := os.ReadFile(path)
	if err == nil && len(file) == size {
		if mark := store.Mark(binary.BigEndian.Uint64(file)); bytes.HasPrefix(encodeMark(mark), file) {
			return mark, true
		}
	}
	return 0, errors.Is(err, fs.ErrNotExist) || err == nil && len(file) == 0
}

func encodeMark(mark store.Mark) []byte {
	bare := binary.BigEndian.AppendUint64(nil, uint64(mark))
	return binary.BigEndian.AppendUint32(bare, crc32.ChecksumIEEE(bare))
}

// noteMark needs no sync: an older mark is still true.
func (w *diskWatch) noteMark() {
	if w.markLost && !w.agent.StoreChecked() { // a restart must find the same doubt
		return
	}
	mark := w.store.Mark()
	if mark == w.mark || w.store.SavedID() != w.store.ID() { // the old mark must catch the old id, should that come back
		return
	}
	defer w.store.Beside()()
	if err := writeMark(w.config.Dir, mark, w.markLost && w.mark == 0); err != nil {
		w.config.Log.Debug("the store's mark is not noted", "err", err)
	}
	w.mark = mark
}

// writeMark writes in place, which needs no room on the disk, unless the files are to be made anew.
func writeMark(dir string, mark store.Mark, anew bool) error {
	write := func(path string, content []byte) error {
		if anew {
			_ = os.Remove(path) // if it stays, the next start asks the stewards again
		}
		f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		_, err = f.Write(content)
		return errors.Join(err, f.Close())
	}
	encoded := encodeMark(mark)
	return errors.Join(write(home.CheckedMarkPath(dir), encoded), write(home.MarkPath(dir), encoded[:markBytes]))
}
