package home_test

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/home"
)

func TestNoFlippedBitChangesAPeersSettings(t *testing.T) {
	dir := t.TempDir()
	reach, limits := home.Reach{Listen: []string{"127.0.0.1:4640"}, NoPortMapping: true}, home.Limits{DiskBytes: 80e9}
	if err := errors.Join(home.SetPeerReach(dir, reach), home.SetPeerLimits(dir, limits)); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"reach.json", "limits.json", "reach.json.copy", "limits.json.copy"} {
		path := filepath.Join(dir, name)
		whole, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for bit := range 8 * len(whole) {
			flipped := slices.Clone(whole)
			flipped[bit/8] ^= 1 << (bit % 8)
			overwrite(t, path, string(flipped))
			r, reachErr := home.PeerReach(dir)
			l, limitsErr := home.PeerLimits(dir)
			err := errors.Join(reachErr, limitsErr)
			if !reflect.DeepEqual(r, reach) || l != limits || errors.Is(err, home.ErrDamaged) || errors.Is(err, home.ErrMadeGood) != (filepath.Ext(name) == ".json") {
				t.Fatalf("with bit %d of %s flipped: %v, %v, %v", bit, name, r, l, err)
			}
		}
		overwrite(t, path, string(whole))
	}
	overwrite(t, filepath.Join(dir, "limits.json"), `{"max_disk_bytes": 5000000000}`)
	if l, err := home.PeerLimits(dir); l.DiskBytes != 5e9 || err != nil {
		t.Errorf("after an edit: %v, %v", l, err)
	}
}

func TestWithNoCopyOnlySettingsThatHaveASafeValueAreMadeGood(t *testing.T) {
	dir := t.TempDir()
	for _, text := range []string{"", "{", `{"max_disk_bytez":1}`, "{} {}"} {
		overwrite(t, filepath.Join(dir, "reach.json"), text)
		overwrite(t, filepath.Join(dir, "limits.json"), text)
		if r, err := home.PeerReach(dir); !reflect.DeepEqual(r, home.Reach{NoPortMapping: true}) || !errors.Is(err, home.ErrMadeGood) {
			t.Errorf("a reach of %q: %v, %v", text, r, err)
		}
		if _, err := home.PeerLimits(dir); !errors.Is(err, home.ErrDamaged) || errors.Is(err, home.ErrMadeGood) {
			t.Errorf("limits of %q: %v", text, err)
		}
	}
}

func overwrite(t *testing.T, path, text string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
}
