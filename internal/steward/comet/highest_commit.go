package comet

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/internal/base/durable"
)

// shownFile holds the highest commit that a steward has been shown, since whoever showed it may be away at the next start.
// It is outside data/, which a fetched checkpoint replaces.
const shownFile = "shown"

// savedCommit returns the commit in shownFile, or nil. It proves itself, so a damaged file counts as none.
func (e *Engine) savedCommit() (*types.Commit, error) {
	file, err := os.ReadFile(filepath.Join(e.Dir, shownFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if commit, err := parseCommit(file); err == nil && decided(chainID(e.Verifier.Genesis()), e.Verifier, commit) {
		return commit, nil
	}
	return nil, nil
}

// saveCommit durably keeps the commit of a block, unless one as high is kept already.
func (e *Engine) saveCommit(height int64, commit []byte) error {
	saved, err := e.savedCommit()
	if err != nil || height == 0 || saved != nil && saved.Height >= height {
		return err
	}
	return durable.WriteFile(filepath.Join(e.Dir, shownFile), commit, 0o600)
}

// forgetFormerCommit drops what was shown while no source answered, since the true history may never get that far.
func (e *Engine) forgetFormerCommit() {
	if saved, _ := e.savedCommit(); saved != nil && !e.decides(e.Verifier.Council(), saved) { // shownEarlier reports the error
		e.shown.Store(0)
		if err := os.Remove(filepath.Join(e.Dir, shownFile)); err != nil {
			e.Log.Warn("forget where a former council showed the ledger to end", "err", err)
		}
	}
}

// shownEarlier returns the last block that the saved commit makes a signer sit out, or zero.
//
// That is the commit's own block only if the steward has forgotten its vote in it. The one who showed that block
// may have been alone in having it, and if it dies, the rest need every steward with a whole disk to decide it again.
// The blocks before it are with all who signed the commit.
func (e *Engine) shownEarlier(last *privval.FilePVLastSignState) int64 {
	commit, err := e.savedCommit()
	switch {
	case err != nil:
		e.Log.Warn("read where this steward was shown the ledger to end", "err", err)
	case commit == nil:
	case e.forgottenIn(last, commit):
		return commit.Height
	case commit.Height > last.Height:
		return commit.Height - 1
	}
	return 0
}
