package comet

import (
	"slices"
	"sync"

	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A former council that has come back from backups can sign a second history. A steward whose own blocks end before
// the change of council cannot tell those blocks from the true ones. So once the present council is known to have decided
// a block, such a steward takes commits, votes, checkpoints and blocks only from its sources: the stewards that show
// a commit of that council. The others have nothing of the true history that an honest source lacks.

// epochsToTakeOffice is how many epochs after a council's first show that it has decided a block.
// A block makes at most one, and CometBFT changes its validators two blocks after it is told to.
const epochsToTakeOffice = 2

// sources is whom a steward catches up from. The zero value is everybody.
type sources struct {
	mu      sync.Mutex
	council int // the number of the one whose commit is asked for, or zero
	ids     []proof.Key
}

// require makes sources of only those who show a commit of a council. Zero ends that.
func (s *sources) require(council int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.council != council {
		s.council, s.ids = council, nil
	}
}

func (s *sources) add(id proof.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ids = append(s.ids, id)
}

// isSource is true of all once a later council is known, since that may need this steward for its first block.
func (e *Engine) isSource(id proof.Key) bool {
	s, present := &e.sources, len(e.Verifier.Successions())
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.council == 0 || s.council != present || slices.Contains(s.ids, id)
}

// narrowSources begins to apply the rule, if this disk's blocks have not put the present council in office and others have.
// It reports whether some show that, but too few, so that the answers of the rest are worth waiting for.
func (e *Engine) narrowSources(d *disk, reports []report) (unsure bool) {
	changes, showing := e.Verifier.Successions(), 0
	if own, err := d.states().Load(); len(changes) == 0 || err == nil && e.inOffice(own.Validators) && !e.mayHaveMissedATerm(own.LastBlockHeight, reports) {
		return false
	}
	for _, r := range reports {
		if present, former := e.signersOf(r.Commit); present && !former {
			showing++
		}
	}
	if showing > e.Verifier.Council().Faults() || e.Verifier.HighestEpoch() >= changes[len(changes)-1].From+epochsToTakeOffice {
		e.sources.require(len(changes))
		e.forgetFormerCommit()
		return false
	}
	return showing > 0
}

// mayHaveMissedATerm reports whether the present keys have served before, and another council shows a block above a height.
// Blocks up to that height may then have put those keys in office only for their earlier term.
func (e *Engine) mayHaveMissedATerm(height int64, reports []report) bool {
	return hasReturned(e.Verifier) && slices.ContainsFunc(reports, func(r report) bool {
		commit, err := parseCommit(r.Commit)
		if err != nil || commit.Height <= height {
			return false
		}
		present, former := e.signersOf(r.Commit)
		return former && !present
	})
}

// widenSources ends the rule once a block leaves the steward with all that it was shown, under the present council.
func (e *Engine) widenSources(after *book) {
	serving := e.Verifier.Council()
	if after.Height >= e.shown.Load() && len(after.Accounts) == len(serving) &&
		!slices.ContainsFunc(serving, func(s proof.Steward) bool { return after.account(s.ID) == nil }) {
		e.sources.require(0)
	}
}

// heedSources notes the new sources among some reports, and takes out of the rest what could be of a second history.
func (e *Engine) heedSources(reports []report) {
	var offered []wire.Checkpoint
	var others []report
	for _, r := range reports {
		if !e.isSource(r.from.ID) {
			if present, _ := e.signersOf(r.Commit); !present {
				others = append(others, r)
				continue
			}
			e.sources.add(r.from.ID)
		}
		offered = append(offered, r.Checkpoints...)
	}
	for _, r := range others {
		r.Commit, r.Vote = nil, nil
		r.Checkpoints = slices.DeleteFunc(r.Checkpoints, func(id wire.Checkpoint) bool { return !slices.Contains(offered, id) })
	}
}

// signersOf reports whether a commit would decide its block under the present council, and under any former one.
func (e *Engine) signersOf(encoded []byte) (present, former bool) {
	commit, err := parseCommit(encoded)
	if err != nil {
		return false, false
	}
	present = e.decides(e.Verifier.Genesis().Stewards, commit)
	for _, change := range e.Verifier.Successions() {
		present, former = e.decides(change.Stewards, commit), former || present
	}
	return present, former
}

func (e *Engine) decides(council proof.Council, commit *types.Commit) bool {
	var validators []*types.Validator
	for _, s := range council {
		validators = append(validators, types.NewValidator(publicKey(s.ID), votingPower))
	}
	return types.NewValidatorSet(validators).VerifyCommitLight(chainID(e.Verifier.Genesis()), commit.BlockID, commit.Height, commit) == nil
}

// inOffice reports whether CometBFT's validators, of which an empty disk has none, are the present council.
func (e *Engine) inOffice(validators *types.ValidatorSet) bool {
	serving := e.Verifier.Council()
	return validators != nil && validators.Size() == len(serving) &&
		!slices.ContainsFunc(serving, func(s proof.Steward) bool { return !validators.HasAddress(publicKey(s.ID).Address()) })
}
