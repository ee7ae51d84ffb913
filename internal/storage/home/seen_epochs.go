package home

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/base/mounts"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

var witnessFormat = codec.Format{Name: "file of witnessed epochs", Magic: "LPW", Version: 1}

// A Witness keeps what a verifier has [proof.Verifier.Witnessed] across restarts.
type Witness struct {
	path     string
	disks    mounts.Points
	verifier *proof.Verifier
	saved    []byte
}

func witnessPath(dir string) string { return filepath.Join(dir, "witnessed") }

// MayWitness is false only of a home that has certainly kept no epoch.
func MayWitness(dir string) bool {
	_, err := os.Stat(witnessPath(dir))
	return !errors.Is(err, fs.ErrNotExist) || mounts.Of(dir).Check() != nil
}

// OpenWitness shows v the epochs that the home has kept. They prove
// themselves, so whatever is damaged is passed over. A newer file is refused.
func OpenWitness(dir string, v *proof.Verifier) (*Witness, error) {
	w := &Witness{path: witnessPath(dir), disks: mounts.Of(dir), verifier: v}
	w.saved, _ = os.ReadFile(w.path)
	if err := witnessFormat.RefuseNewer(w.saved, new(wire.Witnessed)); err != nil {
		return nil, fmt.Errorf("%s: %w", w.path, err)
	}
	var kept wire.Witnessed
	if witnessFormat.Decode(w.saved, &kept) == nil {
		_ = v.Witness(kept...)
	}
	return w, nil
}

// Save makes what the verifier has witnessed durable, if it has changed.
func (w *Witness) Save() (changed bool, err error) {
	epochs := wire.Witnessed(w.verifier.Witnessed())
	file := witnessFormat.Encode(&epochs)
	if len(epochs) == 0 || bytes.Equal(file, w.saved) {
		return false, nil
	}
	if err := w.disks.Check(); err != nil {
		return true, err
	}
	err = durable.WriteFile(w.path, file, 0o600)
	if err == nil {
		w.saved = file
	}
	return true, err
}

func unusedPath(dir string) string { return filepath.Join(dir, "unused") }

// MarkUnused records that a home's key has never signed an epoch, which is what
// lets it found a ledger. A key that comes back from a backup lacks the mark,
// also if it takes the place of a new one, since the mark names its key.
func MarkUnused(dir string) error {
	const note = "This key has signed no epoch, so it may found a network. A steward removes this file. Do not back it up.\n"
	secret, err := Identity(dir)
	if err != nil {
		return err
	}
	return durable.WriteFile(unusedPath(dir), fmt.Appendf(nil, "%s%s%v\n", note, unusedKeyLabel, secret.Key()), 0o600)
}

const unusedKeyLabel = "The key is "

// Unused reports whether a home has the mark of [MarkUnused]. One that an earlier release made names no key.
func Unused(dir string) bool {
	mark, err := os.ReadFile(unusedPath(dir))
	_, key, named := strings.Cut(string(mark), unusedKeyLabel)
	if err != nil || !named {
		return err == nil
	}
	secret, err := Identity(dir)
	return err == nil && strings.TrimSpace(key) == secret.Key().String()
}

// MarkUsed durably removes the mark of [MarkUnused].
func MarkUsed(dir string) error {
	if err := os.Remove(unusedPath(dir)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDir(dir)
}
