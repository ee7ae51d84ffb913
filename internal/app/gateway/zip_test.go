package gateway

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"math"
	"testing"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/internal/base/slow"
)

func entriesOf(list ...archive.Entry) entries {
	return func(visit entryVisitor) error {
		for _, e := range list {
			if err := visit(e, func(w io.Writer) error { return blanks{w, e.Size}.Close() }); err != nil {
				return err
			}
		}
		return nil
	}
}

func expectZipLength(t *testing.T, sizes ...int64) {
	list := []archive.Entry{{Path: "é", Kind: archive.Dir, Size: 7}, {Path: "link", Kind: archive.Link, Target: "é/0"}}
	for i, size := range sizes {
		list = append(list, archive.Entry{Path: fmt.Sprint("é/", i), Kind: archive.File, Size: size, Modified: time.Unix(1e9, 0)})
	}
	var written byteCount
	if err := writeZip(entriesOf(list...), &written); err != nil {
		t.Fatal(err)
	}
	if announced, err := zipBytes(entriesOf(list...)); err != nil || announced != written {
		t.Errorf("%d bytes are announced, and %d written: %v", announced, written, err)
	}
}

func TestAZipFileIsAsLongAsWasAnnounced(t *testing.T) {
	expectZipLength(t, 0, 1, 65534, 65535, 65536, 2*65535, 3<<20)
}

func TestSoIsOneThatNeeds64Bits(t *testing.T) {
	slow.Test(t)
	expectZipLength(t, make([]int64, 70000)...)
	expectZipLength(t, math.MaxUint32-1000, 5, math.MaxUint32+1, 5) // the first needs them only once it is framed
}

func TestAZipFileHasTheNearestTimeThatItCanHold(t *testing.T) {
	for year, want := range map[int]int{1900: 1980, 1969: 1980, 1975: 1980, 1999: 1999, 2100: 2100, 2200: 2106} {
		var file bytes.Buffer
		if err := writeZip(entriesOf(archive.Entry{Path: "a", Kind: archive.File, Modified: time.Date(year, 6, 1, 0, 0, 0, 0, time.UTC)}), &file); err != nil {
			t.Fatal(err)
		}
		r, err := zip.NewReader(bytes.NewReader(file.Bytes()), int64(file.Len()))
		if err != nil {
			t.Fatal(err)
		}
		// The reader takes the difference between an entry's two times for its zone.
		if got := r.File[0].Modified; got.Year() != want || got.Format("-07") != "+00" {
			t.Errorf("%d becomes %v", year, got)
		}
	}
}
