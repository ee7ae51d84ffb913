package home

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/base/pasted"
)

// Limits are what a peer may take of its machine. Zero means no limit.
type Limits struct {
	DiskBytes      int64 `json:"max_disk_bytes"`
	BytesPerSecond int64 `json:"max_bytes_per_second"`
}

// Reach is how a peer is to be reached, as its owner has typed it. What is empty takes its default.
type Reach struct {
	Listen        []string `json:"listen,omitempty"`
	Announce      []string `json:"announce,omitempty"`
	NoPortMapping bool     `json:"no_port_mapping,omitempty"`
	Metrics       string   `json:"metrics,omitempty"`
	AllowHost     []string `json:"allow_host,omitempty"`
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
	return readSettings[Reach](reachPath(dir), "--listen, --announce, --no-port-mapping, --metrics and --allow-host")
}

// SetPeerReach keeps the Reach of a home for later starts.
func SetPeerReach(dir string, r Reach) error { return writeSettings(reachPath(dir), r) }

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
