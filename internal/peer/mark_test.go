package peer

import (
	"errors"
	"os"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestAMarkThatCannotBeReadIsNotTakenForNone(t *testing.T) {
	for name, c := range map[string]struct {
		make    func(path string) error
		doubted bool
	}{
		"unreadable":          {func(path string) error { return os.Mkdir(path, 0o700) }, true},
		"cut short":           {func(path string) error { return os.WriteFile(path, []byte{1}, 0o600) }, true},
		"empty after a crash": {func(path string) error { return os.WriteFile(path, nil, 0o600) }, false},
	} {
		config := Config{Dir: t.TempDir(), Genesis: prooftest.New(3, 4).Genesis}
		live := func() (_ proof.StoreID, reported bool) {
			p, err := Open(config)
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			defer p.store.Close()
			defer p.node.Close()
			p.watchDisk().look()
			return p.store.ID(), len(p.findings.List()) > 0
		}
		first, _ := live()
		if path := home.MarkPath(config.Dir); errors.Join(os.Remove(path), c.make(path)) != nil {
			t.Fatalf("%s: the mark was not replaced", name)
		}
		second, reported := live()
		if third, _ := live(); (second != first) != c.doubted || reported != c.doubted || third != second {
			t.Errorf("%s: the store's ids are %x, %x and %x; reported: %v", name, first, second, third, reported)
		}
	}
}
