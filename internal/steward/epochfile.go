package steward

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/base/mounts"
	"lanternpost.org/lanternpost/proof"
)

var epochFormat = codec.Format{Name: "file of epochs", Magic: "LPE", Version: 1}

const epochHeaderBytes = 6 // length and checksum

// An epochFile keeps signed epochs, whose signers may have retired by the time
// they are needed again. Appends are not synced: an epoch lost in a power cut is
// a recent one, which the serving stewards sign again.
type epochFile struct {
	path  string
	disks mounts.Points // on the way to path
	file  *os.File
}

// openEpochFile returns the epochs up to the first damage, and drops the rest.
func openEpochFile(path string, log *slog.Logger) (*epochFile, map[proof.Term]proof.SignedEpoch, error) {
	b, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	epochs := make(map[proof.Term]proof.SignedEpoch)
	// A file with a damaged magic is started afresh, but one of a later version is left alone.
	if header := len(epochFormat.Header()); len(b) >= header && bytes.HasPrefix(b, []byte(epochFormat.Magic)) {
		_, otherVersion := epochFormat.CutHeader(b)
		version := b[header-1]
		epochs, b = parseEpochs(b[header:])
		// No checksum covers the version. As in [codec.Format.RefuseNewer], it is damaged if it is not the next and the rest is sound.
		if version == epochFormat.Version+1 || version > epochFormat.Version && len(b) > 0 {
			return nil, nil, fmt.Errorf("%s has %w; run the newer program, or move the file away, and the other stewards will supply it", path, otherVersion)
		}
	}
	if len(b) > 0 {
		log.Warn("dropping the damaged end of a file; the other stewards will supply its signatures", "file", path, "bytes", len(b))
	}
	f := &epochFile{path: path, disks: mounts.Of(path)}
	return f, epochs, f.replace(epochs)
}

func parseEpochs(b []byte) (epochs map[proof.Term]proof.SignedEpoch, rest []byte) {
	epochs = make(map[proof.Term]proof.SignedEpoch)
	for len(b) >= epochHeaderBytes {
		end := epochHeaderBytes + int(binary.BigEndian.Uint16(b))
		var e proof.SignedEpoch
		if end > len(b) || crc32.ChecksumIEEE(b[epochHeaderBytes:end]) != binary.BigEndian.Uint32(b[2:]) ||
			codec.Decode(b[epochHeaderBytes:end], &e) != nil {
			break
		}
		epochs[e.Number], b = e, b[end:]
	}
	return epochs, b
}

func appendEpoch(b []byte, e *proof.SignedEpoch) []byte {
	body := codec.Encode(e)
	b = binary.BigEndian.AppendUint16(b, uint16(len(body)))
	return append(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(body)), body...)
}

func (f *epochFile) append(e *proof.SignedEpoch) error {
	_, err := f.file.Write(appendEpoch(nil, e))
	return err
}

// isInPlace reports whether the open file is still the one at its path, which it may not be once its disk has been mounted again.
func (f *epochFile) isInPlace() bool {
	info, err := f.file.Stat()
	return errors.Is(err, fs.ErrClosed) || err == nil && isAt(info, f.path) // a steward that has stopped must not write it anew
}

// replace durably makes the file hold just the given epochs.
func (f *epochFile) replace(epochs map[proof.Term]proof.SignedEpoch) error {
	if err := f.disks.Check(); err != nil {
		return err
	}
	b := epochFormat.Header()
	for _, e := range epochs {
		b = appendEpoch(b, &e)
	}
	if err := durable.WriteFile(f.path, b, 0o600); err != nil {
		return err
	}
	f.file.Close() // its contents are superseded, and at first there is none
	var err error
	f.file, err = os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND, 0)
	return err
}

func (f *epochFile) close() error { return errors.Join(f.file.Sync(), f.file.Close()) }
