package comet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/proof"
)

// A signer signs this steward's votes and proposals.
type signer struct {
	*privval.FilePV
	engine  *Engine
	fail    func(error) // ends the run
	syncDir func(string) error
	rounds  *consensus.State // read without its lock, which CometBFT holds whenever it has something signed
	mu      sync.Mutex       // for the record of the last signature
	mute    bool             // set before the node starts, if that is only to fetch blocks; see awaitPeers
}

// errDecided refuses a signature that nobody needs: an epoch exists that the
// machine has yet to make, so the block in question was decided long ago.
var errDecided = errors.New("this steward's ledger is behind a signed epoch")

var errMute = errors.New("this steward waits for the peers")

// refusal returns why the steward signs nothing just now, or nil.
func (s *signer) refusal() error {
	switch {
	case s.mute:
		return errMute
	case s.engine.behind():
		return errDecided
	case s.engine.foundShort.Load():
		return errShort
	}
	err := s.engine.disks.Check()
	if err != nil {
		s.fail(err) // the record of the signature would be hidden when the disk returns
	}
	return err
}

func (s *signer) SignProposal(chain string, p *cmtproto.Proposal) error {
	if err := s.refusal(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if mayFollowLock(p.Round, proposalStep) {
		if err := logIntent(s.rounds, types.ProposalSignBytes(chain, p)); err != nil {
			return err
		}
	}
	return s.durably(s.FilePV.SignProposal(chain, p))
}

func (s *signer) SignVote(chain string, v *cmtproto.Vote) error {
	if v.Type == cmtproto.PrevoteType && s.engine.leadersAt(v.Height) != nil {
		return errFollows
	}
	return s.signVote(chain, v)
}

// signVote puts the running time in place of the wall time in the votes from which block times are made.
func (s *signer) signVote(chain string, v *cmtproto.Vote) error {
	if err := s.refusal(); err != nil {
		return err
	}
	if v.Type == cmtproto.PrecommitType && len(v.BlockID.Hash) > 0 {
		s.engine.untested.Store(false) // a quorum has prevoted for the block
		block := cmp.Or(s.rounds.LockedBlock, s.rounds.ProposalBlock)
		v.Timestamp = s.engine.clock.vote(v.Height, block.Time, time.Now(), s.engine.Now())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if mayFollowLock(v.Round, stepOf(v.Type)) {
		if err := logIntent(s.rounds, types.VoteSignBytes(chain, v)); err != nil {
			return err
		}
	}
	return s.durably(s.FilePV.SignVote(chain, v))
}

// durably passes on the outcome of a signing, once its record will outlast a power cut.
// CometBFT syncs the record's bytes and renames it into place, but does not sync the folder.
func (s *signer) durably(refusal error) error {
	if refusal != nil {
		return refusal
	}
	err := s.syncDir(s.engine.Dir)
	if err != nil {
		s.fail(fmt.Errorf("%w: record a signature: %w", errHalted, err))
	}
	return err
}

// mayFollowLock reports whether a steward that signs at a step can have a lock on that block.
func mayFollowLock(round int32, step int8) bool {
	return round > 0 || step >= stepOf(cmtproto.PrecommitType)
}

const signedFile, orphanFile = "signed.json", "orphan.json"

// checkLock reports whether the steward may have lost a lock on the block of its last vote, since only
// CometBFT's log holds that. Data that is fetched anew looks whole, so the record is renamed to keep the answer.
func (d *disk) checkLock(c Config) (lost bool, err error) {
	last, signed := &d.signer.LastSignState, filepath.Join(c.Dir, signedFile)
	next := d.blocks().Height() + 1
	if last.Height < next {
		return false, nil
	}
	if _, err := os.Stat(signed); errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	if last.Height == next {
		if !mayFollowLock(last.Round, last.Step) {
			return false, nil
		}
		if whole, err := logLeadsTo(c.settings().Consensus.WalFile(), last); whole || err != nil {
			return false, err
		}
	}
	if err := os.Rename(signed, filepath.Join(c.Dir, orphanFile)); err != nil {
		return false, err
	}
	return true, durable.SyncDir(c.Dir)
}

// loadSigner returns a signer that remembers its last vote on disk, but not its key.
// A damaged record counts as a lost one, which the other stewards make up for.
func loadSigner(c Config) (*privval.FilePV, error) {
	signer := privval.NewFilePV(privateKey(c.Identity), "", filepath.Join(c.Dir, signedFile))
	damaged, err := readLastVote(c.Dir, c.Identity.Key(), &signer.LastSignState)
	if err != nil {
		return nil, err
	} else if damaged != "" {
		c.Log.Warn("the record of this steward's last vote is damaged; the other stewards will show it", "file", damaged)
	}
	return signer, nil
}

// LastVoted returns the block on which a key last voted, by the record in a folder. It is zero if that is lost or damaged.
func LastVoted(dir string, key proof.Key) (block int64, err error) {
	var last privval.FilePVLastSignState
	_, err = readLastVote(dir, key, &last)
	return last.Height, err
}

// readLastVote leaves last as it is if a folder has no sound record, and returns the path of a damaged one.
func readLastVote(dir string, key proof.Key, last *privval.FilePVLastSignState) (damaged string, err error) {
	path := filepath.Join(dir, signedFile)
	file, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		path = filepath.Join(dir, orphanFile)
		file, err = os.ReadFile(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	read := *last
	if cmtjson.Unmarshal(file, &read) != nil || !genuine(&read, key) {
		return path, nil
	}
	*last = read
	return "", nil
}

// genuine reports whether a record of a vote or proposal agrees with the signed bytes in it.
func genuine(last *privval.FilePVLastSignState, key proof.Key) bool {
	if !publicKey(key).VerifySignature(last.SignBytes, last.Signature) {
		return false
	}
	var vote cmtproto.CanonicalVote
	var proposal cmtproto.CanonicalProposal
	if last.Step == proposalStep {
		return protoio.UnmarshalDelimited(last.SignBytes, &proposal) == nil && proposal.Type == cmtproto.ProposalType &&
			proposal.Height == last.Height && proposal.Round == int64(last.Round)
	}
	return protoio.UnmarshalDelimited(last.SignBytes, &vote) == nil && stepOf(vote.Type) == last.Step &&
		vote.Height == last.Height && vote.Round == int64(last.Round)
}

// The signer counts a round's steps so: proposal, prevote, precommit.
const proposalStep = 1

func stepOf(vote cmtproto.SignedMsgType) int8 { return proposalStep + int8(vote) }

// abstain makes a signer refuse everything up to and at a height.
func abstain(last *privval.FilePVLastSignState, height int64) {
	last.Height, last.Round, last.Step, last.Signature, last.SignBytes = height+1, 0, 0, nil, nil
}

// skipPast makes a signer refuse everything up to and at the step of a vote.
func skipPast(last *privval.FilePVLastSignState, vote *types.Vote) {
	last.Height, last.Round, last.Step, last.Signature, last.SignBytes = vote.Height, vote.Round, stepOf(vote.Type), nil, nil
}

// blankVote returns a vote for no block, which the others may need to end the round of a forgotten vote.
// CometBFT would not get that far by itself: it waits for one more prevote to arrive, and its own is refused.
func (e *Engine) blankVote(kind cmtproto.SignedMsgType, vote *types.Vote) *types.Vote {
	blank := &types.Vote{Type: kind, Height: vote.Height, Round: vote.Round, Timestamp: vote.Timestamp, ValidatorAddress: vote.ValidatorAddress}
	if kind == cmtproto.PrevoteType && e.leadersAt(vote.Height) != nil {
		blank.BlockID = e.withheld()
	}
	blank.Signature, _ = privateKey(e.Identity).Sign(types.VoteSignBytes(chainID(e.Verifier.Genesis()), blank.ToProto())) // that cannot fail
	return blank
}

// endStuckRounds precommits to no block, which is always safe, wherever CometBFT has a quorum of prevotes and does not go on.
// It counts them only when one more arrives, and none does if it was sent back one that it had cast before it restarted.
func (n *running) endStuckRounds(ctx context.Context, fail func(error)) {
	defer func() {
		if cause := recover(); cause != nil { // the record could not be written
			fail(fmt.Errorf("%w: %v", errHalted, cause))
		}
	}()
	e := n.engine
	pause := func() time.Duration {
		if e.leadersAt(e.Height()+1) != nil { // every round waits for it
			return e.proposeTimeout()
		}
		return 4 * e.proposeTimeout()
	}
	for blank := new(types.Vote); sleep(ctx, pause()); {
		rs := n.rounds.GetRoundState()
		n.follow(rs)
		n.repeatPrevote(rs)
		n.fillSkippedRound(rs)
		switch {
		case rs.Step != cstypes.RoundStepPrevote || !rs.Votes.Prevotes(rs.Round).HasTwoThirdsAny():
		case blank.Height != rs.Height || blank.Round != rs.Round: // its own prevote may be about to arrive
			blank = &types.Vote{Type: cmtproto.PrecommitType, Height: rs.Height, Round: rs.Round, Timestamp: time.Now().Round(0).UTC(), ValidatorAddress: n.signer.GetAddress()}
		case rs.Validators.HasAddress(blank.ValidatorAddress):
			n.signAndCast(blank)
		}
	}
}

// repeatPrevote casts the recorded prevote again if consensus lacks it, as after the loss of the log. The signer
// refuses any other in that round, so the round might never have a quorum. Nothing new is signed.
func (n *running) repeatPrevote(rs *cstypes.RoundState) {
	n.signer.mu.Lock()
	last := n.signer.LastSignState
	n.signer.mu.Unlock()
	own := n.signer.GetAddress()
	var signed cmtproto.CanonicalVote
	if last.Height != rs.Height || last.Round != rs.Round || last.Step != stepOf(cmtproto.PrevoteType) || !rs.Validators.HasAddress(own) ||
		rs.Votes.Prevotes(rs.Round).GetByAddress(own) != nil || n.signer.refusal() != nil || protoio.UnmarshalDelimited(last.SignBytes, &signed) != nil {
		return
	}
	vote := &types.Vote{Type: signed.Type, Height: last.Height, Round: last.Round, Timestamp: signed.Timestamp, ValidatorAddress: own, Signature: last.Signature}
	if id := signed.BlockID; id != nil {
		vote.BlockID = types.BlockID{Hash: id.Hash, PartSetHeader: types.PartSetHeader{Total: id.PartSetHeader.Total, Hash: id.PartSetHeader.Hash}}
	}
	n.cast(vote)
}

// fillSkippedRound votes for no block in a round that this steward has skipped, wherever nobody has sent it a vote of its own.
// Its votes may have been lost with every log that had them, or be of a second history, and then the round could not end.
// This risks no more than the votes without a lock that mayResume has allowed it in later rounds.
func (n *running) fillSkippedRound(rs *cstypes.RoundState) {
	e, own := n.engine, n.signer.GetAddress()
	skipped := e.skipped.Load()
	if skipped == nil || skipped.height != rs.Height || skipped.number < rs.Round || rs.Step < cstypes.RoundStepPrevote ||
		e.sitsOut() || n.signer.refusal() != nil || !rs.Validators.HasAddress(own) {
		return
	}
	for _, votes := range []*types.VoteSet{rs.Votes.Prevotes(rs.Round), rs.Votes.Precommits(rs.Round)} {
		if votes.GetByAddress(own) == nil {
			n.cast(e.blankVote(cmtproto.SignedMsgType(votes.Type()), &types.Vote{Height: rs.Height, Round: rs.Round, Timestamp: time.Now().Round(0).UTC(), ValidatorAddress: own}))
		}
	}
}

// signAndCast casts a vote that is no precommit for a block, unless the signer refuses it.
func (n *running) signAndCast(vote *types.Vote) {
	if signed := vote.ToProto(); n.signer.signVote(chainID(n.engine.Verifier.Genesis()), signed) == nil {
		vote.Timestamp, vote.Signature = signed.Timestamp, signed.Signature
		n.cast(vote)
	}
}

// cast gives consensus a vote of this steward's.
func (n *running) cast(vote *types.Vote) {
	vote = vote.Copy()
	vote.ValidatorIndex, _ = n.rounds.GetRoundState().Validators.GetByAddress(vote.ValidatorAddress)
	_, _ = n.rounds.AddVote(vote, "") // it is only queued
}

// A runningClock is one steward's reading of the running time. That starts from
// the founders' wall clocks, and from then on goes by monotonic clocks alone.
// A block's time is the median of the readings in the votes on the block before,
// and each steward keeps its own reading near that.
type runningClock struct {
	mu      sync.Mutex
	reading time.Time // what it read
	at      time.Time // at this instant; zero until the first vote
	voted   int64     // the height of the last vote
	votedAt time.Time
}

// maxLead is how far ahead of the median a steward lets its reading be. It is above the usual spread of one round's votes.
const maxLead = time.Second

func (c *runningClock) read(now time.Time) time.Time { return c.reading.Add(now.Sub(c.at)) }

// vote returns the time for a vote on a block, which is always after the block's own.
// It is set forward only to a time that has certainly passed, so no timer can end early.
func (c *runningClock) vote(height int64, block, now, wall time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.at.IsZero() && height == 1:
		c.reading, c.at = wall.Round(0).UTC(), now
	case c.at.IsZero():
		c.reading, c.at = block, now
	case c.voted == height-1 && c.read(c.votedAt).Sub(block) > maxLead:
		c.reading, c.at = block, c.votedAt
	}
	if least := block.Add(time.Millisecond); c.read(now).Before(least) {
		c.reading, c.at = least, now
	}
	c.voted, c.votedAt = height, now
	return c.read(now)
}

// RunningTime returns this steward's reading of the time that blocks go by, or false if it has yet to vote.
func (e *Engine) RunningTime() (proof.Time, bool) {
	e.clock.mu.Lock()
	defer e.clock.mu.Unlock()
	return proof.At(e.clock.read(time.Now())), !e.clock.at.IsZero()
}
