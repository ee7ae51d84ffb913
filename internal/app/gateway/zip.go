package gateway

import (
	"archive/zip"
	"compress/flate"
	"fmt"
	"io"
	"io/fs"
	"math"
	"strings"
	"sync"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

// A zip file ends with a list of its entries, which is kept until then. maxZipBytes bounds those lists, for all callers together.
const (
	maxZipBytes   = 128 << 20
	zipEntryBytes = 256 // besides its path
)

// An entry has its time twice: by a calendar that begins in 1980, and in 32 bits of seconds since 1970. Others would wrap round.
var firstZipTime, lastZipTime = time.Date(1980, 1, 1, 0, 0, 0, 0, time.UTC), time.Unix(math.MaxUint32, 0).UTC()

// zipMemory returns what the list of entries will take. It refuses a folder that a zip file cannot hold as it is.
func zipMemory(each entries) (bytes int64, _ error) {
	err := each(func(e archive.Entry, _ func(io.Writer) error) error {
		if bytes += zipEntryBytes + int64(len(e.Path)); bytes > maxZipBytes/2 {
			return fmt.Errorf("%w: this folder has too many files for a zip file; ask for ?format=tar", client.ErrBadInput)
		} else if strings.Contains(e.Path, `\`) {
			return fmt.Errorf("%w: %q has a backslash, which programs take for a slash in a zip file; ask for ?format=tar", client.ErrBadInput, e.Path)
		}
		return nil
	})
	return bytes, err
}

// zipEntry returns an entry's header, the size of its content, and what writes that.
func zipEntry(e archive.Entry, content func(io.Writer) error) (_ *zip.FileHeader, size int64, _ func(io.Writer) error) {
	header, mode := &zip.FileHeader{Name: e.Path, Method: zip.Deflate, Modified: e.Modified.UTC()}, e.Perm
	if e.Modified.Before(firstZipTime) {
		header.Modified = firstZipTime
	} else if e.Modified.After(lastZipTime) {
		header.Modified = lastZipTime
	}
	switch size = e.Size; e.Kind {
	case archive.Dir:
		header.Name, mode, size, content = e.Path+"/", mode|fs.ModeDir, 0, func(io.Writer) error { return nil }
	case archive.Link:
		mode, size, content = fs.ModePerm|fs.ModeSymlink, int64(len(e.Target)), func(w io.Writer) error { _, err := io.WriteString(w, e.Target); return err }
	}
	header.SetMode(mode)
	return header, size, content
}

// writeZip compresses nothing, or any stranger could take the gateway's processors. Readers that stream a zip file
// cannot find the end of a stored entry, so each is deflated at the level that only frames it.
func writeZip(each entries, to io.Writer) error {
	w := zip.NewWriter(to)
	framer, _ := flate.NewWriter(nil, flate.NoCompression) // only a bad level could fail
	w.RegisterCompressor(zip.Deflate, func(out io.Writer) (io.WriteCloser, error) {
		framer.Reset(out)
		return framer, nil
	})
	err := each(func(e archive.Entry, content func(io.Writer) error) error {
		header, _, content := zipEntry(e, content)
		file, err := w.CreateHeader(header)
		if err != nil {
			return err
		}
		return content(file)
	})
	if err != nil {
		return err
	}
	return w.Close()
}

// zipBytes returns the length of what writeZip writes, and reads no content. It lays the same entries out with blanks in place of that.
func zipBytes(each entries) (size byteCount, _ error) {
	w := zip.NewWriter(&size)
	var next int64
	w.RegisterCompressor(zip.Deflate, func(out io.Writer) (io.WriteCloser, error) { return blanks{out, framedBytes(next)}, nil })
	err := each(func(e archive.Entry, _ func(io.Writer) error) (err error) {
		var header *zip.FileHeader
		header, next, _ = zipEntry(e, nil)
		_, err = w.CreateHeader(header)
		return err
	})
	if err == nil {
		err = w.Close()
	}
	return size, err
}

// framedBytes is the length of so many bytes once they are deflated without compression: in blocks with a header each, and then an end.
func framedBytes(size int64) int64 {
	const blockBytes, headerBytes = math.MaxUint16, 5
	return size + (size+blockBytes-1)/blockBytes*headerBytes + endBytes()
}

var endBytes = sync.OnceValue(func() int64 {
	var size byteCount
	framer, _ := flate.NewWriter(&size, flate.NoCompression)
	framer.Close()
	return int64(size)
})

// blanks takes the place of a compressor. It writes so many zeros when it is closed.
type blanks struct {
	io.Writer
	size int64
}

var zeros [1 << 20]byte

func (b blanks) Close() (err error) {
	for left := b.size; left > 0 && err == nil; left -= int64(len(zeros)) {
		_, err = b.Write(zeros[:min(left, int64(len(zeros)))])
	}
	return err
}
