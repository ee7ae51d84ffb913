package peer

import (
	"os"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestAMarkThatCannotBeReadIsNotTakenForNone(t *testing.T) {
	for name, c := range map[string]struct {
		make  func(path string) error
		opens bool
	}{
		"unreadable":          {func(path string) error { return os.Mkdir(path, 0o700) }, false},
		"cut short":           {func(path string) error { return os.WriteFile(path, []byte{1}, 0o600) }, false},
		"empty after a crash": {func(path string) error { return os.WriteFile(path, nil, 0o600) }, true},
	} {
		config := &Config{Dir: t.TempDir(), Genesis: prooftest.New(3, 4).Genesis}
		if err := c.make(home.MarkPath(config.Dir)); err != nil {
			t.Fatal(err)
		}
		s, err := openStore(config)
		if (err == nil) != c.opens {
			t.Errorf("%s: the error is %v", name, err)
		}
		if err == nil {
			s.Close()
		}
	}
}
