package comet

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/config"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

// At a cold start, all the stewards who answer may have come back from backups, and then none can show another
// what it has forgotten. A signed epoch gives them away, but it says nothing of the blocks after its own.
// So a steward that such an epoch has found out signs nothing until it has been shown where the ledger ends.

// These are the values of Engine.standing.
const (
	untested int32 = iota // it has had a cold start, and nothing has shown whether the ledger goes on beyond what it saw then
	stale                 // it has since been behind an epoch
	informed              // it has then been shown the end of the ledger, and has yet to restrain its signer
	current               // it has joined stewards who vote, so an epoch that it lacks only means that it lags
)

// behind is Machine.Behind, and notes what that says of a cold start. The blocks on disk must have been replayed.
func (e *Engine) behind() bool {
	behind := e.machine.Behind()
	if behind && e.standing.CompareAndSwap(untested, stale) {
		path, note, err := e.staleNote()
		if err == nil {
			err = durable.WriteFile(path, note, 0o600)
		}
		if err != nil {
			e.Log.Warn("note that this steward's ledger is older than an epoch", "err", err)
		}
	}
	return behind
}

// staleNote returns the file that keeps a steward stale if it restarts after it has fetched that epoch's block.
// It names the steward's last signature, so the next one voids it, and it counts for no other steward.
func (e *Engine) staleNote() (path string, note []byte, err error) {
	signer, err := loadSigner(e.Config)
	if err != nil {
		return "", nil, err
	}
	return filepath.Join(e.Dir, config.DefaultDataDir, "stale"), fmt.Appendf(nil, "%v %x\n", e.Identity.Key(), signer.LastSignState.Signature), nil
}

// checkStanding finds out whether a steward is stale, before it can fetch a block or pass for one that votes.
func (e *Engine) checkStanding() {
	var note []byte
	path, want, err := e.staleNote()
	if err == nil {
		note, err = os.ReadFile(path)
	}
	switch {
	case err == nil && bytes.Equal(note, want):
		e.standing.CompareAndSwap(untested, stale)
	case err == nil:
		_ = os.Remove(path) // it is void
	case !errors.Is(err, fs.ErrNotExist):
		e.Log.Warn("read the note of whether this steward's ledger was older than an epoch", "err", err)
	}
	e.behind()
}

// doubts reports whether this steward signs nothing, since blocks may have been decided that nobody has shown it.
func (e *Engine) doubts() bool {
	standing := e.standing.Load()
	return e.unsure.Load() || standing == stale || standing == informed
}

// awaitLedgersEnd returns errAssured once a stale steward has been shown the last block, since CometBFT asks
// for each signature only once. It returns nil if the steward turns out not to be stale.
func (e *Engine) awaitLedgersEnd(l rpc.Link, node *running) error {
	// A stale steward does not count as voting. If all have answered, nobody is left who could know more.
	conclusive := func(reports []report) bool { return countVoting(reports) > 0 || len(reports) == len(e.colleagues()) }
	for tries := 0; e.standing.Load() != current; {
		if err := rpc.Sleep(l, e.proposeTimeout()); err != nil {
			return err
		}
		if e.behind() || e.standing.Load() != stale || node.ConsensusReactor().WaitSync() {
			continue
		}
		if tries++; tries%100 == 10 {
			e.Log.Warn("this steward's ledger was older than an epoch, and it casts no vote until a steward that had the newer ledger answers")
		}
		if reports, _ := e.poll(l, false); !conclusive(reports) {
			continue
		}
		// Only this question brings the commits. It also makes the others hang up, so it is not the one to repeat.
		reports, _ := e.poll(l, true)
		if e.noteCommits(reports); conclusive(reports) {
			e.standing.Store(informed)
			return errAssured
		}
	}
	return nil
}
