package comet

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/proof"
)

// A steward that may have lost a lock cannot vote freely while those who remember their votes have different locks.
// But without it they cannot end a round, so their locks would never change. It therefore follows them: in each round
// it prevotes only for what all of them have prevoted for. If a block was decided, one of them is locked on it and
// prevotes for nothing else. And once that one proposes its block, they all agree.
// It heeds a lock that it has taken since, because a block can now be decided by followers and liars alone.

// A following is the block in which a steward follows, and whom.
type following struct {
	height  int64
	leaders []proof.Key
}

var errFollows = errors.New("this steward prevotes only after those who remember their votes")

// leadersAmong returns whom a steward could follow in the block that is stuck for want of it, or nil.
// All must answer, since the one with the lock could be any. None that follows is a leader, so no two wait for each other.
func (e *Engine) leadersAmong(reports []report) (leaders []proof.Key) {
	for _, r := range reports {
		switch {
		case r.SitsOut || r.Forgot == e.stuckAt:
		case r.Voting:
			leaders = append(leaders, r.from.ID)
		default: // it is starting, and does not know yet what it has forgotten
			return nil
		}
	}
	if e.stuckAt == 0 || len(e.missing(reports)) > 0 || len(leaders) <= e.Verifier.Council().Faults() {
		return nil
	}
	return leaders
}

// followedFile has the last block in which the steward has followed. Its log looks whole from then on, and may still lack a lock.
const followedFile = "followed"

// beginFollowing reports false if that cannot be noted on disk, in which case the steward must go on sitting out.
func (e *Engine) beginFollowing(height int64, leaders []proof.Key) bool {
	if err := durable.WriteFile(filepath.Join(e.Dir, followedFile), strconv.AppendInt(nil, height, 10), 0o600); err != nil {
		e.Log.Warn("note that this steward follows the others' votes", "err", err)
		return false
	}
	e.Log.Info("those who remember their votes on this block have different locks; voting only as all of them do", "block", height)
	e.following.Store(&following{height, leaders})
	return true
}

// mayHaveFollowedIn is true of any block if the note cannot be read.
func (e *Engine) mayHaveFollowedIn(height int64) bool {
	note, err := os.ReadFile(filepath.Join(e.Dir, followedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false
	}
	followed, err := strconv.ParseInt(string(note), 10, 64)
	return err != nil || followed == height
}

// leadersAt returns whom this steward follows in a block, or nil.
func (e *Engine) leadersAt(height int64) []proof.Key {
	if f := e.following.Load(); f != nil && f.height == height {
		return f.leaders
	}
	return nil
}

// withheld is what a follower prevotes for when its leaders differ from each other or from its lock. That counts toward the end of a round and nothing else,
// since no other steward names it. A quorum of prevotes for no block would release the locks.
func (e *Engine) withheld() types.BlockID {
	hash := proof.Digest("lanternpost/withheld", new(e.Identity.Key()))
	return types.BlockID{Hash: hash[:], PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash[:]}}
}

// choice returns what a follower prevotes for, given a round's prevotes and the hash of the block on which it is locked, if any.
// It is false until all the leaders have cast theirs.
func (e *Engine) choice(prevotes *types.VoteSet, leaders []proof.Key, locked []byte) (types.BlockID, bool) {
	var chosen []types.BlockID
	for _, leader := range leaders {
		vote := prevotes.GetByAddress(publicKey(leader).Address())
		if vote == nil {
			return types.BlockID{}, false
		}
		chosen = append(chosen, vote.BlockID)
	}
	if len(slices.CompactFunc(chosen, types.BlockID.Equals)) > 1 || len(locked) > 0 && !slices.Equal(locked, chosen[0].Hash) {
		return e.withheld(), true
	}
	return chosen[0], true
}

// follow casts a follower's prevote in the present round, if that is due.
func (n *running) follow(rs *cstypes.RoundState) {
	e, own, prevotes := n.engine, n.signer.GetAddress(), rs.Votes.Prevotes(rs.Round)
	// Just after a change of council, some who answer polls have no vote yet.
	leaders := slices.DeleteFunc(slices.Clone(e.leadersAt(rs.Height)), func(id proof.Key) bool { return !rs.Validators.HasAddress(publicKey(id).Address()) })
	if len(leaders) == 0 || !rs.Validators.HasAddress(own) || prevotes.GetByAddress(own) != nil {
		return
	}
	if block, due := e.choice(prevotes, leaders, rs.LockedBlock.Hash()); due {
		n.signAndCast(&types.Vote{Type: cmtproto.PrevoteType, Height: rs.Height, Round: rs.Round, BlockID: block, Timestamp: time.Now().Round(0).UTC(), ValidatorAddress: own})
	}
}
