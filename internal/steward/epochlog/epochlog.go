// Package epochlog keeps the hash of every epoch, from which a steward can show
// that any epoch of a retired council is genuine.
//
// They would swell the ledger's snapshots, so they lie beside it, a file for
// each volume. The ledger has each volume's root, so a file needs no trust and
// no version of its own, and one that is lost can be had from any steward.
package epochlog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A Dir is a folder of volumes. It is safe for concurrent use.
type Dir string

func (d Dir) path(root proof.Hash) string { return filepath.Join(string(d), root.String()) }

// Put keeps a volume.
func (d Dir) Put(v *wire.Volume) error {
	if err := durable.MakeDir(string(d)); err != nil {
		return err
	}
	return durable.WriteFile(d.path(Root(v)), codec.Encode(v), 0o600)
}

// Root returns what the ledger knows a volume by.
func Root(v *wire.Volume) proof.Hash { return proof.NewTree(v.Epochs).Root() }

// Get returns a volume, full or not. It discards a damaged one, which is then Missing.
func (d Dir) Get(a record.EpochLog, number int) (*wire.Volume, error) {
	if number >= len(a.Volumes) {
		return &wire.Volume{Epochs: a.Latest}, nil
	}
	v, path := new(wire.Volume), d.path(a.Volumes[number])
	file, err := os.ReadFile(path)
	if err == nil && (codec.Decode(file, v) != nil || Root(v) != a.Volumes[number]) {
		err = errors.Join(errors.New("it was damaged"), os.Remove(path))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: volume %d of the epoch log: %w", wire.ErrMissing, number, err)
	}
	return v, nil
}

// Missing returns the numbers of the volumes that the folder lacks.
func (d Dir) Missing(a record.EpochLog) (numbers []int) {
	for number, root := range a.Volumes {
		if _, err := os.Stat(d.path(root)); err != nil {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// Bridges returns, for each of some epochs, the path to the history in the succession that retired its council.
func (d Dir) Bridges(a record.EpochLog, successions []proof.Succession, epochs []proof.Term) ([]proof.Path, error) {
	paths, histories := make([]proof.Path, len(epochs)), make(map[int]proof.Tree)
	for i, epoch := range epochs {
		n := slices.IndexFunc(successions, func(s proof.Succession) bool { return epoch < s.From })
		if n < 0 || epoch == 0 {
			return nil, fmt.Errorf("%w: no retired council has an epoch %d", wire.ErrMissing, epoch)
		}
		at, count := int(epoch-1), int(successions[n].From-1)
		if histories[n] == nil {
			roots := slices.Clip(a.Volumes[:(count-1)/record.VolumeEpochs])
			last, err := d.tree(a, len(roots), count)
			if err != nil {
				return nil, err
			}
			histories[n] = proof.NewTree(append(roots, last.Root()))
		}
		volume, err := d.tree(a, at/record.VolumeEpochs, count)
		if err != nil {
			return nil, err
		}
		paths[i] = volume.Path(at % record.VolumeEpochs).Join(histories[n].Path(at / record.VolumeEpochs))
	}
	return paths, nil
}

// tree returns the tree of a volume, as it was when there had been count epochs.
func (d Dir) tree(a record.EpochLog, number, count int) (proof.Tree, error) {
	v, err := d.Get(a, number)
	if err != nil {
		return nil, err
	}
	return proof.NewTree(v.Epochs[:min(len(v.Epochs), count-number*record.VolumeEpochs)]), nil
}
