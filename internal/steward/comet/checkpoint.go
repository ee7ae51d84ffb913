package comet

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const checkpointVersion = 2

// A checkpoint is all that a steward needs to go on from one block. Stewards make
// them at the same blocks and in the same bytes, so they can vouch for each other's.
type checkpoint struct {
	position
	Consensus []byte // CometBFT's state after the block
	Commit    []byte // the votes for the block, as the next one records them
	Snapshot  []byte
}

func (cp *checkpoint) Code(c *codec.Coder) {
	version := checkpointVersion
	codec.Uint(c, &version)
	c.Require(version == checkpointVersion, "unknown format version; it may be from a newer program")
	cp.position.Code(c)
	c.Bytes(&cp.Consensus, maxBlockBytes)
	c.Bytes(&cp.Commit, maxBlockBytes)
	c.Bytes(&cp.Snapshot, math.MaxInt32)
}

// checkpoints is a folder of checkpoints, each named by its height and hash.
type checkpoints string

func checkpointsIn(dir string) checkpoints { return checkpoints(filepath.Join(dir, "checkpoints")) }

func (dir checkpoints) path(id wire.Checkpoint) string {
	return filepath.Join(string(dir), fmt.Sprintf("%d-%v", id.Height, id.Hash))
}

// list returns the checkpoints that can be offered, newest first.
func (dir checkpoints) list() []wire.Checkpoint {
	ids, _ := dir.scan() // what cannot be read is not offered
	return ids
}

// scan is like list, but fails if there may be others.
func (dir checkpoints) scan() (ids []wire.Checkpoint, failed error) {
	entries, err := os.ReadDir(string(dir))
	if !errors.Is(err, fs.ErrNotExist) {
		failed = err
	}
	for _, entry := range entries {
		var id wire.Checkpoint
		var hash string
		_, err := fmt.Sscanf(entry.Name(), "%d-%s", &id.Height, &hash)
		info, statErr := entry.Info()
		if failed = cmp.Or(failed, statErr); err == nil && statErr == nil && id.Hash.UnmarshalText([]byte(hash)) == nil {
			id.Bytes = info.Size()
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b wire.Checkpoint) int { return cmp.Compare(b.Height, a.Height) })
	return ids, failed
}

// newest returns the newest sound checkpoint, or the zero one, which is genesis.
func (dir checkpoints) newest(log *slog.Logger) (*checkpoint, error) {
	ids, err := dir.scan()
	if err != nil {
		return nil, err // to go back to genesis would remove the blocks
	}
	cp := new(checkpoint)
	for _, id := range ids {
		file, err := os.ReadFile(dir.path(id))
		if err != nil {
			return nil, err
		}
		if sha256.Sum256(file) == id.Hash {
			if err := codec.Decode(file, cp); err != nil {
				return nil, fmt.Errorf("%s: %w", dir.path(id), err)
			}
			break
		}
		log.Warn("discarding a damaged checkpoint", "file", dir.path(id))
		if err := os.Remove(dir.path(id)); err != nil {
			return nil, err
		}
	}
	return cp, nil
}

// save writes cp, with the given pieces after its Snapshot. They are not joined, since they may come to gigabytes.
func (dir checkpoints) save(cp *checkpoint, more ...[]byte) error {
	bare, snapshot := *cp, slices.Insert(more, 0, cp.Snapshot)
	bare.Snapshot = nil
	var length uint64
	for _, piece := range snapshot {
		length += uint64(len(piece))
	}
	header := codec.Encode(&bare)
	header = binary.AppendUvarint(header[:len(header)-1], length) // in place of the empty Snapshot's
	return dir.write(cp.Height, slices.Insert(snapshot, 0, header)...)
}

// write adds a checkpoint durably, then drops all but the newest two.
func (dir checkpoints) write(height int64, pieces ...[]byte) error {
	if err := os.MkdirAll(string(dir), 0o700); err != nil {
		return err
	}
	f, err := os.Create(filepath.Join(string(dir), "partial"))
	if err != nil {
		return err
	}
	sum := sha256.New()
	_, err = new(net.Buffers(pieces)).WriteTo(io.MultiWriter(f, sum))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return errors.Join(err, os.Remove(f.Name())) // the disk may be full
	}
	if err := os.Rename(f.Name(), dir.path(wire.Checkpoint{Height: height, Hash: proof.Hash(sum.Sum(nil))})); err != nil {
		return err
	}
	if err := durable.SyncDir(string(dir)); err != nil {
		return err
	}
	for i, id := range dir.list() {
		if i >= wire.MaxCheckpoints {
			err = errors.Join(err, os.Remove(dir.path(id)))
		}
	}
	return err
}

func (dir checkpoints) read(m *wire.FetchCheckpoint) ([]byte, error) {
	f, err := os.Open(dir.path(m.Checkpoint))
	if err != nil {
		return nil, fmt.Errorf("%w: no checkpoint at block %d", wire.ErrMissing, m.Checkpoint.Height)
	}
	defer f.Close()
	return io.ReadAll(io.NewSectionReader(f, m.Offset, wire.CheckpointPieceBytes))
}
