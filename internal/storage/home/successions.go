package home

import (
	"errors"
	"sync"

	"lanternpost.org/lanternpost/internal/base/mounts"
	"lanternpost.org/lanternpost/proof"
)

// Successions keeps the changes of council that a node learns of in the genesis file of its home.
// A steward needs them before it replays the blocks that hold them, and so does any command that is run in the home.
type Successions struct {
	dir      string
	disks    mounts.Points
	verifier *proof.Verifier

	mu    sync.Mutex
	saved int // how many the file is known to have
}

// OpenSuccessions teaches v those that were saved. Other nodes make up for a file that is missing or damaged.
func OpenSuccessions(dir string, v *proof.Verifier) *Successions {
	if kept, err := Genesis(dir); err == nil {
		_ = v.Follow(kept.Successions) // they prove themselves, or are ignored
	}
	return &Successions{dir: dir, disks: mounts.Of(dir), verifier: v}
}

// Save writes the file if the verifier has learned of more.
func (f *Successions) Save() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	all := f.verifier.Successions()
	if len(all) == f.saved {
		return nil
	}
	if err := f.disks.Check(); err != nil {
		return err
	}
	g, err := Genesis(f.dir) // its seeds may be newer than ours
	if errors.Is(err, ErrNoGenesis) {
		g = new(*f.verifier.Genesis())
	} else if err != nil {
		return err
	}
	g.Successions = all
	if err := SetGenesis(f.dir, g); err != nil {
		return err
	}
	f.saved = len(all)
	return nil
}
