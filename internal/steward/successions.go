package steward

import (
	"errors"
	"sync"

	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

// A successionFile keeps the changes of council in the genesis file of a steward's folder.
// At its start a steward must hear from a quorum before it replays the blocks that hold them.
type successionFile struct {
	dir      string
	verifier *proof.Verifier

	mu    sync.Mutex
	saved int // how many the file is known to have
}

// load teaches the verifier those that were saved. The other stewards make up for a file that is missing or damaged.
func (f *successionFile) load() {
	if kept, err := home.Genesis(f.dir); err == nil {
		_ = f.verifier.Follow(kept.Successions) // they prove themselves, or are ignored
	}
}

// save writes the file if the verifier has learned of more.
func (f *successionFile) save() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	all := f.verifier.Successions()
	if len(all) == f.saved {
		return nil
	}
	g, err := home.Genesis(f.dir) // its seeds may be newer than ours
	if errors.Is(err, home.ErrNoGenesis) {
		g = new(*f.verifier.Genesis())
	} else if err != nil {
		return err
	}
	g.Successions = all
	if err := home.SetGenesis(f.dir, g); err != nil {
		return err
	}
	f.saved = len(all)
	return nil
}

func (s *steward) saveSuccessions() {
	if err := s.successions.save(); err != nil {
		s.Log.Warn("the change of council is not saved", "err", err)
	}
}
