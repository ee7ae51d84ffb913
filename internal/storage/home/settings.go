package home

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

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

// PeerLimits returns the limits that were last set in a home, if any were.
func PeerLimits(dir string) (Limits, error) {
	return readSettings[Limits](limitsPath(dir), "--max-disk and --max-bandwidth")
}

// SetPeerLimits keeps the limits of a home for later starts.
func SetPeerLimits(dir string, l Limits) error { return writeSettings(limitsPath(dir), l) }

// PeerReach returns the Reach that was last set in a home, if any was.
func PeerReach(dir string) (Reach, error) {
	return readSettings[Reach](reachPath(dir), "--listen, --announce, --no-port-mapping, --metrics, --allow-host and --log-level")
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

func readSettings[T any](path, flags string) (settings T, err error) {
	file, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return settings, nil
	} else if err != nil {
		return settings, err
	}
	if err := json.Unmarshal(pasted.File(file), &settings); err != nil {
		return settings, damaged(path, err, "delete it, and give "+flags+" again")
	}
	return settings, nil
}

func writeSettings(path string, settings any) error {
	file, err := json.Marshal(settings)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(file, '\n'), 0o644)
}
