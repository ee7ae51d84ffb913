package archive

import (
	"bytes"
	"os"
)

// holeBytes is the size of a block on most file systems, and so of the smallest hole.
const holeBytes = 4096

var zeros [holeBytes]byte

// A sparseWriter fills a new file, and leaves a hole wherever a whole block would be zeros.
// The format does not say where a file had holes, and a disk image may not fit without them.
type sparseWriter struct {
	file          *os.File
	size, written int64 // where the bytes so far end, and where the last that were written do
}

func (w *sparseWriter) write(data []byte) error {
	for len(data) > 0 {
		n, hole := w.run(data)
		if !hole {
			if _, err := w.file.WriteAt(data[:n], w.size); err != nil {
				return err
			}
			w.written = w.size + int64(n)
		}
		w.size, data = w.size+int64(n), data[n:]
	}
	return nil
}

// run returns how far data goes on as it begins: with blocks, or parts of them, that are all zeros, or with others.
func (w *sparseWriter) run(data []byte) (n int, hole bool) {
	for n < len(data) {
		block := data[n:min(n+holeBytes-int((w.size+int64(n))%holeBytes), len(data))]
		if empty := bytes.Equal(block, zeros[:len(block)]); n == 0 {
			hole = empty
		} else if empty != hole {
			break
		}
		n += len(block)
	}
	return n, hole
}

// finish gives the file its size, if it ends in a hole.
func (w *sparseWriter) finish() error {
	if w.written == w.size {
		return nil
	}
	return w.file.Truncate(w.size)
}
