//go:build !linux

package localnet

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

// claim keeps every other folder from running a network, until the result is closed or this process ends.
func claim(network proof.Hash) (io.Closer, error) {
	lock, err := home.Lock(filepath.Join(os.TempDir(), "lanternpost-"+network.String()))
	if errors.Is(err, home.ErrLocked) {
		return nil, ErrTwin
	}
	return lock, err
}
