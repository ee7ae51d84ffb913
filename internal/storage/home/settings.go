package home

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"math/bits"
	"os"
	"path/filepath"
	"slices"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/base/pasted"
	"lanternpost.org/lanternpost/internal/wire/record"
)

// Limits are what a peer may take of its machine. Zero means no limit.
type Limits struct {
	DiskBytes      int64 `json:"max_disk_bytes"`
	BytesPerSecond int64 `json:"max_bytes_per_second"`
}

// Reach is how a peer is to be reached and watched, as its owner has typed it. What is empty takes its default.
type Reach struct {
	Listen        []string `json:"listen,omitempty"`
	Announce      []string `json:"announce,omitempty"`
	NoPortMapping bool     `json:"no_port_mapping,omitempty"`
	Metrics       string   `json:"metrics,omitempty"`
	AllowHost     []string `json:"allow_host,omitempty"`

	LogLevel slog.Level `json:"log_level,omitzero"`
}

func limitsPath(dir string) string { return filepath.Join(dir, "limits.json") }
func reachPath(dir string) string  { return filepath.Join(dir, "reach.json") }

// ErrMadeGood comes with settings that are fit to use, although their file is damaged. The caller should report it.
var ErrMadeGood = errors.New("a file of settings was damaged")

// PeerLimits returns the limits that were last set in a home, if any were. No limit is safe to guess.
func PeerLimits(dir string) (Limits, error) {
	l, err := readSettings[Limits](limitsPath(dir))
	if err != nil && !errors.Is(err, ErrMadeGood) {
		err = damaged(limitsPath(dir), err, "give both --max-disk and --max-bandwidth again")
	}
	return l, err
}

// SetPeerLimits keeps the limits of a home for later starts.
func SetPeerLimits(dir string, l Limits) error { return writeSettings(limitsPath(dir), l) }

// PeerReach returns the Reach that was last set in a home, if any was. If that is lost, it returns one that serves no metrics and leaves the router alone.
func PeerReach(dir string) (Reach, error) {
	r, err := readSettings[Reach](reachPath(dir))
	if err != nil && !errors.Is(err, ErrMadeGood) {
		return Reach{NoPortMapping: true}, fmt.Errorf("%w: %s (%v); it is back at the defaults, but with --no-port-mapping, so give any other flags again",
			ErrMadeGood, filepath.Base(reachPath(dir)), err)
	}
	return r, err
}

// SetPeerReach keeps the Reach of a home for later starts.
func SetPeerReach(dir string, r Reach) error { return writeSettings(reachPath(dir), r) }

func InvitationPath(dir string) string { return filepath.Join(dir, "invitation.kept") }

// Invitation returns the invitation that a peer was last given, unless it has none or that is damaged. Once admitted, a peer needs none.
func Invitation(dir string) string {
	file, _ := os.ReadFile(InvitationPath(dir))
	if _, err := record.ParseToken(string(file)); err != nil {
		return ""
	}
	return string(file)
}

// SetInvitation keeps a peer's invitation for later starts.
func SetInvitation(dir, text string) error {
	return durable.WriteFile(InvitationPath(dir), []byte(text), 0o600)
}

// Each file of settings has a copy with a checksum. The file has none, since its owner may edit it.
func copyPath(path string) string { return path + ".copy" }

func withChecksum(file []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clone(file), crc32.ChecksumIEEE(file))
}

// readCopy returns nil if the copy is missing or damaged.
func readCopy(path string) []byte {
	checked, _ := os.ReadFile(copyPath(path))
	if file := checked[:max(len(checked)-crc32.Size, 0)]; bytes.Equal(withChecksum(file), checked) {
		return file
	}
	return nil
}

// readSettings goes by the copy if the file cannot be understood, or differs from it in a single bit. Any other difference is an edit.
func readSettings[T any](path string) (settings T, err error) {
	file, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return settings, nil
	} else if err == nil {
		settings, err = parseSettings[T](file)
	}
	spare := readCopy(path)
	if err == nil && differInOneBit(file, spare) {
		err = errors.New("one bit has changed; if you meant that, give the flag instead")
	}
	if err == nil || spare == nil {
		return settings, err
	}
	settings, failure := parseSettings[T](spare)
	return settings, cmp.Or(failure, fmt.Errorf("%w: %s (%v); its copy was used", ErrMadeGood, filepath.Base(path), err))
}

// parseSettings refuses a name that it does not know, since the setting that was meant would fall back to its default in silence.
func parseSettings[T any](file []byte) (settings T, err error) {
	text := pasted.File(file)
	if err := json.Unmarshal(text, new(json.RawMessage)); err != nil {
		return settings, err
	}
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	err = d.Decode(&settings)
	return settings, err
}

func differInOneBit(a, b []byte) bool {
	if len(a) != len(b) {
		return false
	}
	n := 0
	for i := range a {
		n += bits.OnesCount8(a[i] ^ b[i])
	}
	return n == 1
}

// writeSettings writes nothing if the file and its copy say so already, or if there is none and these are the defaults.
func writeSettings[T any](path string, settings T) error {
	file := encodeSettings(settings)
	if kept, err := readSettings[T](path); err != nil || !bytes.Equal(encodeSettings(kept), file) {
		if !bytes.Equal(readCopy(path), file) {
			_ = os.Remove(copyPath(path)) // or it could be taken for the truth after a crash
		}
		if err := durable.WriteFile(path, file, 0o644); err != nil {
			return err
		}
	}
	if _, err := os.Stat(path); err == nil && !bytes.Equal(readCopy(path), file) {
		_ = durable.WriteFile(copyPath(path), withChecksum(file), 0o644) // the next start tries again
	}
	return nil
}

func encodeSettings(settings any) []byte {
	file, _ := json.Marshal(settings) // which cannot fail for these types
	return append(file, '\n')
}
