package comet

import (
	"errors"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/types"
)

// A block's hash covers neither how it is encoded nor all of the commit in it, so a proposer can make twins that share a hash.
// CometBFT takes one twin for another, and halts for good if the other is decided. It also cannot fetch a block that
// is not in its own encoding. So a steward lets it hold only the one twin that an honest proposer would have sent.

// proposalArrived is what CometBFT logs once it has decoded a proposed block, and before it acts on that.
// It offers no other way in at that moment, and it does the same when it replays its log.
const proposalArrived = "received complete proposal block"

// screenProposal has CometBFT treat a block that may have a twin like one that it could not decode.
// It is called by the goroutine that holds the lock on rounds.
func (e *Engine) screenProposal(rounds *consensus.State) {
	if err := checkForm(chainID(e.Verifier.Genesis()), rounds.ProposalBlock, rounds.ProposalBlockParts.Header(), rounds.LastValidators); err != nil {
		e.Log.Warn("ignoring a malformed block, whose proposer is faulty", "block", rounds.Height, "round", rounds.Round, "err", err)
		rounds.ProposalBlock = nil
	}
}

// checkForm checks what a block's hash leaves open. Voters are those who decided the block before.
func checkForm(chain string, block *types.Block, sent types.PartSetHeader, voters *types.ValidatorSet) error {
	if parts, err := block.MakePartSet(types.BlockPartSizeBytes); err != nil || !parts.HasHeader(sent) {
		return errors.New("it is not in the usual encoding")
	}
	commit := block.LastCommit
	if block.Height > 1 {
		return voters.VerifyCommit(chain, block.LastBlockID, block.Height-1, commit)
	}
	if commit.Height != 0 || commit.Round != 0 || !commit.BlockID.IsZero() {
		return errors.New("the first block has a commit")
	}
	return nil
}
