package comet

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const pieceTimeout = 20 * time.Second

// Handle answers a request. It returns nil for one that is not about consensus.
func (e *Engine) Handle(from proof.Key, request wire.Message) wire.Message {
	switch m := request.(type) {
	case *wire.AskProgress:
		return e.progress(from, m)
	case *wire.AskWaiting:
		return e.Waiting()
	case *wire.FetchCheckpoint:
		if e.Verifier.Council().Seat(from) < 0 {
			return wire.Fail(fmt.Errorf("%w: only stewards fetch checkpoints", wire.ErrForbidden))
		}
		piece, err := e.checkpoints.read(m)
		if err != nil {
			return wire.Fail(err)
		}
		return &wire.Bytes{Bytes: piece}
	}
	return nil
}

func (e *Engine) progress(from proof.Key, m *wire.AskProgress) wire.Message {
	if e.Verifier.Council().Seat(from) < 0 {
		return wire.Fail(fmt.Errorf("%w: not a steward, as far as this one knows", wire.ErrForbidden))
	}
	e.learnLink(from, m.Link)
	e.mu.RLock()
	defer e.mu.RUnlock()
	if e.disk == nil {
		return wire.Fail(fmt.Errorf("%w: starting", wire.ErrBusy))
	}
	out := e.sitsOut() || e.foundShort.Load()
	reply := &wire.Progress{Link: e.linkKey(), Voting: e.node != nil && !out, SitsOut: out, Forgot: e.forgot.Load(), Successions: e.Verifier.Successions(), Witnessed: e.Verifier.Witnessed()}
	kept := e.checkpoints.list()
	reply.Checkpoints = kept[:min(len(kept), wire.MaxCheckpoints)]
	if m.Starting && e.node != nil {
		// After a power cut our connection to it is dead, and would keep out a new one.
		e.node.hangUp(from)
		rs := e.node.rounds.GetRoundState()
		vote := lastVoteBy(rs, from)
		reply.Lock = lockAfter(rs, vote)
		if vote != nil {
			reply.Vote, _ = vote.ToProto().Marshal() // marshalling a vote or a commit cannot fail
		}
	}
	blocks := e.disk.blocks()
	if commit := blocks.LoadSeenCommit(blocks.Height()); commit != nil {
		reply.Commit, _ = commit.ToProto().Marshal()
	}
	return reply
}

// lastVoteBy returns a steward's latest vote on the block now being decided.
func lastVoteBy(rs *cstypes.RoundState, steward proof.Key) *types.Vote {
	seat, _ := rs.Validators.GetByAddress(publicKey(steward).Address())
	for round := rs.Round + 1; round >= 0 && seat >= 0; round-- {
		if vote := cmp.Or(rs.Votes.Precommits(round).GetByIndex(seat), rs.Votes.Prevotes(round).GetByIndex(seat)); vote != nil {
			return vote
		}
	}
	return nil
}

// lockAfter names our lock, or our lack of one. It returns zero until we have precommitted in the round of a vote.
// The name includes the last round that we have finished, so one who has not seen that vote agrees with us only if it is as far.
func lockAfter(rs *cstypes.RoundState, vote *types.Vote) proof.Hash {
	finished := rs.Round
	if rs.Step < cstypes.RoundStepPrecommit {
		finished--
	}
	if vote != nil && finished < vote.Round {
		return proof.Hash{}
	}
	return sha256.Sum256(fmt.Appendf(nil, "%d %d %d %v", rs.Height, finished, rs.LockedRound, rs.LockedBlock.Hash()))
}

// A report is one steward's word on its progress.
type report struct {
	from proof.Contact
	*wire.Progress
}

// poll asks the other stewards how far they are. Once enough have answered to
// make a quorum with us, it waits only a little for the rest.
func (e *Engine) poll(l rpc.Link, starting bool) (reports []report, enough bool) {
	return e.pollWithin(l, starting, false)
}

// pollWithin is poll, but if it is patient it gives the rest as long as the first.
func (e *Engine) pollWithin(l rpc.Link, starting, patient bool) (reports []report, enough bool) {
	e.pollErr = nil
	requests, need := make(map[proof.Key]wire.Message), e.Verifier.Council().Quorum()-1
	timeout := 4 * e.proposeTimeout()
	others := e.colleagues()
	for _, s := range others {
		// Earlier releases show a commit, by which a steward becomes a source, only to one that is starting.
		requests[s.ID] = &wire.AskProgress{Link: e.linkKey(), Starting: starting || !e.isSource(s.ID)}
		l.Ask(s.Contact, requests[s.ID], timeout)
	}
	for until, left := l.Now().Add(timeout), len(others); left > 0; {
		a, ok := l.Next(until)
		if !ok {
			break
		}
		if a.Request != requests[a.From.ID] {
			continue
		}
		left--
		if p, err := rpc.As[*wire.Progress](a); err != nil {
			e.pollErr = errors.Join(e.pollErr, fmt.Errorf("%s: %w", a.From.ID.Short(), err))
		} else if e.Verifier.Follow(p.Successions) == nil {
			e.learnLink(a.From.ID, p.Link)
			_ = e.Verifier.Witness(p.Witnessed...) // they prove themselves, or are ignored
			reports = append(reports, report{a.From, p})
			if len(reports) == need && !patient {
				until = l.Now().Add(e.proposeTimeout())
			}
		}
	}
	// The replies may have told us of a new council. The word of those who have retired counts for nothing.
	serving := e.Verifier.Council()
	reports = slices.DeleteFunc(reports, func(r report) bool { return serving.Seat(r.from.ID) < 0 })
	return reports, len(reports) >= serving.Quorum()-1 && (len(reports) > 0 || serving.Seat(e.Identity.Key()) >= 0)
}

// rejoin makes it safe to start voting. A steward cannot tell by itself whether
// its disk is old, so it first has the others show it what it may have forgotten.
// It reports a cold start, in which no honest steward need have been running.
func (e *Engine) rejoin(l rpc.Link, d *disk) (reports []report, cold bool, err error) {
	height := max(d.blocks().Height(), e.Height())
	last := &d.signer.LastSignState
	h, err := e.awaitColleagues(l, d, height)
	if err != nil {
		return nil, false, err
	}
	e.restrain(last, d.lostLock, h.forgetful, h.reports)
	if cold = e.isCold(h.reports); !cold {
		e.untested.Store(false)
	}
	return h.reports, cold, nil
}

// screenCommits notes the stewards whose commits cannot be of the history on this disk.
// It takes those that are above the last block out of their reports, since this steward would sit out blocks that never come.
func (e *Engine) screenCommits(d *disk, reports []report) {
	// If the present keys have served before, only the ledger can tell which of their terms this disk is in.
	// It is asked first, so that it is no later than the validators.
	unsure := hasReturned(e.Verifier) && e.machine.Behind()
	own, err := d.states().Load()
	if err != nil || own.IsEmpty() {
		return
	}
	chain, inOffice := chainID(e.Verifier.Genesis()), !unsure && len(e.Verifier.Successions()) > 0 && e.inOffice(own.Validators)
	blocks := d.blocks()
	for _, r := range reports {
		commit, err := parseCommit(r.Commit)
		if err != nil || !decided(chain, e.Verifier, commit) {
			continue // what it showed before still stands
		}
		block := blocks.LoadBlockMeta(commit.Height)
		parted := block != nil && !block.BlockID.Equals(commit.BlockID)
		if !parted && inOffice && commit.Height > own.LastBlockHeight && own.Validators.VerifyCommitLight(chain, commit.BlockID, commit.Height, commit) != nil {
			parted, r.Commit = true, nil // the council that signed it had ended by then
		}
		e.standing.compared(r.from.ID, parted, blocks.Height())
	}
}

// hasReturned reports whether the keys of the present council have given way to others before.
func hasReturned(v *proof.Verifier) bool {
	serving, before := v.Council(), v.Genesis().Stewards
	same := func(c proof.Council) bool {
		return len(c) == len(serving) && !slices.ContainsFunc(c, func(s proof.Steward) bool { return serving.Seat(s.ID) < 0 })
	}
	for _, change := range v.Successions() {
		if same(before) && !same(change.Stewards) {
			return true
		}
		before = change.Stewards
	}
	return false
}

// noteCommits returns the highest block that the reports show to be decided, and raises e.shown to it.
// It saves the commit for the next start.
func (e *Engine) noteCommits(reports []report) (shown int64) {
	var commit []byte
	for _, r := range reports {
		if height := e.shownBy(r); height > shown {
			shown, commit = height, r.Commit
		}
	}
	if err := e.saveCommit(shown, commit); err != nil && shown > e.shown.Load() {
		e.Log.Warn("note where this steward was shown the ledger to end", "err", err)
	}
	e.shown.Store(max(e.shown.Load(), shown))
	return shown
}

// restrain keeps a signer from every block on which it may have voted in ways that it has forgotten.
func (e *Engine) restrain(last *privval.FilePVLastSignState, lostLock, forgetful bool, reports []report) {
	var resumed, upTo int64 // the block, if any, in which it goes on from its last vote, and the last that it sits out
	if leaders := e.leadersAmong(reports); e.mayResume(reports) || leaders != nil && e.beginFollowing(e.stuckAt, leaders) {
		if resumed = e.stuckAt; resumed > e.shown.Load() {
			e.goWithout(reports)
		}
	}
	if last.Height != resumed && (lostLock || e.mayHaveFollowedIn(last.Height)) {
		upTo = last.Height
	}
	shown := e.shown.Load() // whoever showed it may not have answered again
	if shown > last.Height {
		upTo = shown
	}
	// An honest steward has shown the block before any that was decided with this one's help, but may not have seen its votes on the next.
	if forgetful && shown+1 != resumed {
		upTo = max(upTo, shown+1)
	}
	for _, r := range reports {
		if vote := e.forgottenVote(last, r.Progress); vote != nil && vote.Height == resumed {
			skipPast(last, vote)
			e.skipped.Store(&round{vote.Height, vote.Round})
			if upTo < resumed { // those blocks are refused now, and to abstain from them would undo the skip
				upTo = 0
			}
		}
	}
	for _, r := range reports {
		upTo = max(upTo, e.forgottenUpTo(last, r.Progress))
	}
	upTo = max(upTo, e.shownEarlier(last))
	e.abstainsUpTo.Store(upTo)
	e.forgot.Store(max(upTo, resumed, e.forgot.Load()))
	if e.owed = nil; upTo > 0 {
		e.Log.Info("the others are ahead of this disk; not voting until past them", "block", upTo)
		abstain(last, upTo)
	} else if last.Height == resumed {
		if last.Step == stepOf(cmtproto.PrevoteType) {
			e.endRound(last, reports)
		}
		if lostLock { // its votes were in the log too, and nobody else need hold them
			skipPast(last, &types.Vote{Type: cmtproto.PrecommitType, Height: last.Height, Round: last.Round})
			e.skipped.Store(&round{last.Height, last.Round})
		}
	}
}

// endRound owes a precommit for no block if the others hold our last prevote, whether or not we remember that.
func (e *Engine) endRound(last *privval.FilePVLastSignState, reports []report) {
	begun := &privval.FilePVLastSignState{Height: last.Height, Round: last.Round}
	for _, r := range reports {
		if vote := e.forgottenVote(begun, r.Progress); vote != nil {
			e.owed = e.blankVote(cmtproto.PrecommitType, vote)
			skipPast(last, e.owed)
			return
		}
	}
}

// sitsOut reports whether this steward does not vote on the block now being decided, having forgotten its part in it.
func (e *Engine) sitsOut() bool { return e.abstainsUpTo.Load() > e.Height() }

// mayResume reports whether a steward could vote freely again on a block that is stuck for want of it, though it may
// have lost a lock. A liar could hide that the block was decided with that lock, and one honest steward alone need know better.
// So all must answer, and all who remember their votes must have the same lock. Then either nothing can have been decided,
// or they keep any other block from a quorum without us.
//
// If more of the others are in its own case, or are excused, than the council can bear, no rule could guard against a liar.
// It is then enough that nobody shows the block to be decided.
func (e *Engine) mayResume(reports []report) bool {
	if len(e.missing(reports)) > 0 {
		return false
	}
	faults, lost := e.Verifier.Council().Faults(), len(e.unanswered(reports))
	for _, r := range reports {
		if r.Forgot > 0 && r.Forgot == e.stuckAt {
			lost++
		}
	}
	remembering := slices.DeleteFunc(slices.Clone(reports), func(r report) bool { return r.SitsOut })
	differs := func(r report) bool { return r.Lock == proof.Hash{} || r.Lock != remembering[0].Lock }
	return lost > faults || len(remembering) > faults && !slices.ContainsFunc(remembering, differs)
}

// shownBy returns the block that a steward has shown to be decided, or zero.
func (e *Engine) shownBy(r report) int64 {
	if commit, err := parseCommit(r.Commit); err == nil && decided(chainID(e.Verifier.Genesis()), e.Verifier, commit) {
		return commit.Height
	}
	return 0
}

// forgottenUpTo returns the height up to which we may have signed more than
// last records, or zero. Only signatures count, so a liar cannot silence us.
func (e *Engine) forgottenUpTo(last *privval.FilePVLastSignState, p *wire.Progress) (height int64) {
	if vote := e.forgottenVote(last, p); vote != nil {
		height = vote.Height
	}
	commit, err := parseCommit(p.Commit)
	if err != nil || commit.Height < last.Height || !decided(chainID(e.Verifier.Genesis()), e.Verifier, commit) {
		return height
	}
	if commit.Height > last.Height || e.forgottenIn(last, commit) {
		return max(height, commit.Height)
	}
	return height
}

// forgottenIn reports whether a commit holds a vote that we signed later than what last records.
func (e *Engine) forgottenIn(last *privval.FilePVLastSignState, commit *types.Commit) bool {
	mine := slices.IndexFunc(commit.Signatures, func(sig types.CommitSig) bool {
		return slices.Equal(sig.ValidatorAddress, publicKey(e.Identity.Key()).Address())
	})
	return mine >= 0 && e.signedAfter(last, commit.GetVote(int32(mine)))
}

// forgottenVote returns the vote that p shows, if we signed it later than what last records.
func (e *Engine) forgottenVote(last *privval.FilePVLastSignState, p *wire.Progress) *types.Vote {
	var vote cmtproto.Vote
	if vote.Unmarshal(p.Vote) != nil || !types.IsVoteTypeValid(vote.Type) {
		return nil
	}
	v, err := types.VoteFromProto(&vote)
	if err != nil || !e.signedAfter(last, v) {
		return nil
	}
	return v
}

// signedAfter reports whether we signed a vote, and later than what last records.
func (e *Engine) signedAfter(last *privval.FilePVLastSignState, v *types.Vote) bool {
	later := cmp.Or(cmp.Compare(v.Height, last.Height), cmp.Compare(v.Round, last.Round), cmp.Compare(stepOf(v.Type), last.Step)) > 0
	return later && v.ValidateBasic() == nil && v.Verify(chainID(e.Verifier.Genesis()), publicKey(e.Identity.Key())) == nil
}

// decided reports whether a quorum signed the commit. Just after a succession
// that is still one of the last council, which counts if an honest steward who
// serves on is in it: the retired alone could make up any height.
func decided(chain string, v *proof.Verifier, commit *types.Commit) bool {
	current, previous := v.Council(), v.Genesis().Stewards
	if all := v.Successions(); len(all) > 1 {
		previous = all[len(all)-2].Stewards
	}
	serving := countSigners(chain, current, commit)
	return serving >= current.Quorum() || serving > current.Faults() && countSigners(chain, previous, commit) >= previous.Quorum()
}

func countSigners(chain string, stewards proof.Council, commit *types.Commit) (signers int) {
	for _, s := range stewards {
		key := publicKey(s.ID)
		i := slices.IndexFunc(commit.Signatures, func(sig types.CommitSig) bool {
			return sig.BlockIDFlag == types.BlockIDFlagCommit && slices.Equal(sig.ValidatorAddress, key.Address())
		})
		if i >= 0 && key.VerifySignature(commit.VoteSignBytes(chain, int32(i)), commit.Signatures[i].Signature) {
			signers++
		}
	}
	return signers
}

// watchForLag returns errLeftBehind once we are stuck behind a checkpoint of the
// others', as after a long partition: the blocks that we need may be pruned.
// It returns errSetBack if the wall clock may be what we are stuck on, and errNeeded if our abstention may be.
func (e *Engine) watchForLag(l rpc.Link, d *disk, node *running) error {
	var silent map[proof.Key]int64
	began, beganWall := time.Now(), e.Now().Round(0)
	for waiting := false; ; {
		before := e.Height()
		pause := 20 * e.proposeTimeout()
		if e.sitsOut() && e.stuckAt < e.abstainsUpTo.Load() { // the others may need it
			pause = 8 * e.proposeTimeout()
		}
		if err := rpc.Sleep(l, pause); err != nil {
			return err
		}
		reports, _ := e.poll(l, false)
		// Another that sits out may be starting consensus again just now, and is not to be called missing.
		for tries := 1; tries < patientTries && e.abstainsUpTo.Load() == e.Height()+1 && len(e.missing(reports)) > 0; tries++ {
			if err := rpc.Sleep(l, e.proposeTimeout()/4); err != nil {
				return err
			}
			reports, _ = e.pollWithin(l, false, true)
		}
		if e.Height() == before {
			e.screenCommits(d, reports)
		}
		e.heedSources(reports)
		silent = node.dropSilent(reports, silent)
		e.standing.wait(wire.NoWait, nil)
		if e.Height() != before {
			waiting = false
			e.standing.contradictedBy(nil)
			continue
		}
		// Between two blocks CometBFT sleeps until a time by the wall clock, and a step at that moment lengthens the sleep.
		if setBack := time.Since(began) - e.Now().Round(0).Sub(beganWall); waiting && setBack > e.proposeTimeout() {
			return errSetBack
		}
		if e.owed != nil && e.owed.Height == before+1 && !e.sitsOut() {
			node.cast(e.owed)
		}
		// Whatever votes the others hold have long reached each other by now.
		if e.abstainsUpTo.Load() == before+1 && len(e.missing(reports)) == 0 {
			e.stuckAt = before + 1
			return errNeeded
		}
		if e.abstainsUpTo.Load() == before+1 || e.leadersAt(before+1) != nil && len(e.missing(reports)) > 0 {
			e.standing.wait(wire.WaitForgetful, e.missing(reports))
			e.Log.Warn("no block is being agreed, and this steward "+council.Explain(e.Waiting()), "block", before)
		} else if waiting {
			// Not the round state: its lock is held during the disk writes that may be the trouble.
			e.Log.Warn("no block is being agreed; a quorum of stewards must be connected, with working disks",
				"block", before, "connected", node.Switch().Peers().Size(), "answering", len(reports), "abstaining", e.sitsOut())
		}
		waiting = e.Overdue() > 0
		if err := e.fetchCheckpoint(l, reports, before); err != nil {
			return err
		}
	}
}

// fetchCheckpoint gets the newest checkpoint above height for which an honest
// steward must be vouching. It returns errLeftBehind if it did. It takes none from another history.
func (e *Engine) fetchCheckpoint(l rpc.Link, reports []report, height int64) error {
	var best wire.Checkpoint
	var sources, rivals []proof.Contact
	defer func() { e.standing.contradictedBy(rivals) }()
	for _, r := range reports {
		for _, id := range r.Checkpoints {
			var holders []proof.Contact
			for _, other := range reports {
				if slices.Contains(other.Checkpoints, id) {
					holders = append(holders, other.from)
				}
			}
			if slices.Contains(e.contradicting, id) {
				rivals = holders
			} else if id.Height > max(height, best.Height) && len(holders) > e.Verifier.Council().Faults() {
				best, sources = id, holders
			}
		}
	}
	// A liar could answer first every time, and then dawdle until the honest ones had dropped the checkpoint.
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	for _, source := range sources {
		file, err := download(l, source, best)
		var cp checkpoint
		if err == nil && codec.Decode(file, &cp) == nil && e.machine.Contradicts(cp.Snapshot) {
			if e.Height() < best.Height { // or else this steward has gone past it during the download
				rivals, e.contradicting = sources, append(e.contradicting[max(len(e.contradicting)-wire.MaxCheckpoints, 0):], best)
				e.Log.Error("other stewards offer a ledger that contradicts this one's, so there are two histories; it keeps its own", "block", best.Height, "from", source.ID.Short())
			}
			return nil
		}
		if err == nil {
			e.Log.Info("fetched a checkpoint", "block", best.Height, "bytes", best.Bytes, "from", source.ID.Short())
			e.saving.Lock()
			defer e.saving.Unlock()
			return cmp.Or(e.checkpoints.write(best.Height, file), errLeftBehind)
		}
		e.Log.Warn("fetch a checkpoint", "from", source.ID.Short(), "err", err)
	}
	return nil
}

func download(l rpc.Link, from proof.Contact, id wire.Checkpoint) ([]byte, error) {
	file := make([]byte, 0, id.Bytes)
	for offset := int64(0); offset < id.Bytes; offset += wire.CheckpointPieceBytes {
		piece, err := rpc.Call[*wire.Bytes](l, from, &wire.FetchCheckpoint{Checkpoint: id, Offset: offset}, pieceTimeout)
		if err != nil {
			return nil, err
		}
		file = append(file, piece.Bytes...)
	}
	if sha256.Sum256(file) != id.Hash {
		return nil, errors.New("it does not match its hash")
	}
	return file, nil
}
