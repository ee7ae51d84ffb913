package seglog

import (
	"io/fs"
	"testing"
)

// A shelf is a folder of many segments, which counts how often they are looked for.
type shelf struct {
	tape
	looks int
	gone  string
}

type shelved struct {
	*shelf
	name string
}

func (s *shelf) List() (names []string, _ error) {
	for i := range uint32(1000) {
		names = append(names, segmentName(1+i, testMarker))
	}
	return names, nil
}

func (s *shelf) Open(name string) (File, int64, error) { return shelved{s, name}, 0, nil }

func (s shelved) ReadAt([]byte, int64) (int, error) { return 0, fs.ErrNotExist }

func (s shelved) Holds(int64) bool {
	s.looks++
	return s.name != s.gone
}

func TestAnInspectionLooksAtFewSegmentsAndMissesNoneForLong(t *testing.T) {
	for _, c := range []struct {
		gone   uint32
		read   bool
		within int
	}{{1000, false, 1}, {900, true, 1}, {900, false, 16}, {1, false, 16}} {
		folder := &shelf{gone: segmentName(c.gone, testMarker)}
		l, err := Open(folder)
		if err != nil {
			t.Fatal(err)
		}
		if c.read {
			_, _ = l.Read(Extent{Segment: c.gone, Length: 1}, nil)
		}
		inspections := 1
		for ; l.Inspect() && inspections <= c.within; inspections++ {
		}
		if inspections > c.within || folder.looks > inspections*(inspectedAtOnce+2) {
			t.Errorf("%+v: %d inspections have looked for %d files", c, inspections, folder.looks)
		}
	}
}
