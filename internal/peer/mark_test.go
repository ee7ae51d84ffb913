package peer

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// The store neither passes unjudged nor gives up its id. Package membership tests what the stewards then make of it.
func TestAMarkThatCannotBeReadIsNotTakenForNone(t *testing.T) {
	filled := func(n int) func(string) error {
		return func(path string) error { return os.WriteFile(path, bytes.Repeat([]byte{1}, n), 0o600) }
	}
	for name, c := range map[string]struct {
		make    func(path string) error
		doubted bool
	}{
		"unreadable":          {func(path string) error { return os.Mkdir(path, 0o700) }, true},
		"cut short":           {filled(1), true},
		"eight other bytes":   {filled(8), true},
		"twelve other bytes":  {filled(12), true},
		"empty after a crash": {filled(0), false},
	} {
		for _, pathIn := range []func(string) string{home.MarkPath, home.CheckedMarkPath} {
			config := Config{Dir: t.TempDir(), Genesis: prooftest.New(3, 4).Genesis}
			live := func() *Peer {
				p, err := Open(config)
				if err != nil {
					t.Fatalf("%s: %v", name, err)
				}
				defer p.store.Close()
				defer p.node.Close()
				p.watchDisk().look()
				return p
			}
			first, path := live(), pathIn(config.Dir)
			if err := errors.Join(os.Remove(path), c.make(path)); err != nil {
				t.Fatal(err)
			}
			for life := range 2 {
				p := live()
				if kept, reported := p.store.ID() == first.store.ID(), len(p.findings.List()) > 0; !kept || reported != c.doubted || p.agent.MarkLost != c.doubted {
					t.Errorf("%s, %s, life %d: the id is kept: %v; reported: %v; left to the stewards: %v", path, name, life, kept, reported, p.agent.MarkLost)
				}
			}
			if err := writeMark(config.Dir, first.store.Mark(), true); err != nil || live().agent.MarkLost {
				t.Errorf("%s, %s: a new mark has not ended the doubt: %v", path, name, err)
			}
		}
	}
}

func TestTheBareMarkOfAnEarlierReleaseIsBelieved(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(home.MarkPath(dir), []byte{0, 0, 0, 1, 0, 0, 0, 7}, 0o600); err != nil {
		t.Fatal(err)
	}
	if got := readMark(dir); got != (notedMark{1<<32 | 7, 1<<32 | 7}) {
		t.Errorf("got %+v", got)
	}
}
