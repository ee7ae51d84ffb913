package comet

import (
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/privval"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A steward cannot tell a crash from a return from a backup, so it joins consensus only when the others have shown
// it where the ledger ends. This file has the one rule for whose answers that takes. See journal/one-history.md.
//
//   - The answers of all the others are enough. An operator may excuse some, with Config.Without.
//   - Fewer are enough only if more of those who answer are voting than can be lying, so that an honest one has been running.
//   - If it has forgotten its votes, those who answer must also be a quorum without it. An honest one of
//     them is then in any quorum that it was in.

// patientTries is how often a steward polls for answers that it could start without.
const patientTries = 5

// A hearing is what one poll has brought, and what the steward knows of itself.
type hearing struct {
	reports   []report
	quorum    bool // those who answered make a quorum with this steward
	lacking   bool // it is known to lack blocks that nobody has shown it
	forgetful bool // it has signed votes of which it has no record
	excusing  bool // it has been patient enough to go by Config.Without
}

// distrustDisk makes the next run a start, with its wait and its test for a backup. A disk that is mounted again may be an older copy.
func (e *Engine) distrustDisk() {
	e.admitted, e.stuckAt = false, 0
	e.untested.Store(true)
}

// noteFolder notices a disk that was changed too quickly for its mount point to be seen bare.
func (e *Engine) noteFolder() {
	folder, _ := os.Stat(e.Dir) // nil is the same as no other
	if !os.SameFile(folder, e.folder) {
		e.distrustDisk()
	}
	e.folder = folder
}

// mustWait applies the rule.
func (e *Engine) mustWait(h hearing) wire.Wait {
	serving := e.Verifier.Council()
	switch {
	case !h.quorum && serving.Seat(e.Identity.Key()) < 0:
		return wire.WaitToBeLetIn
	case !h.quorum:
		return wire.WaitForQuorum
	case h.lacking:
		return wire.WaitForLedger
	case len(h.reports) == len(e.colleagues()), h.excusing && len(e.missing(h.reports)) == 0:
		return wire.NoWait
	case !e.admitted && e.isCold(h.reports):
		return wire.WaitForAll
	case h.forgetful && len(h.reports) < serving.Quorum():
		return wire.WaitForgetful
	}
	return wire.NoWait
}

// isCold reports whether it may be that no honest steward was voting.
func (e *Engine) isCold(reports []report) bool {
	voting := 0
	for _, r := range reports {
		if r.Voting {
			voting++
		}
	}
	return voting <= e.Verifier.Council().Faults()
}

// unanswered returns the other stewards from whom there is no report.
func (e *Engine) unanswered(reports []report) (ids []proof.Key) {
	others := e.colleagues()
	if len(reports) == len(others) {
		return nil
	}
	for _, s := range others {
		if !slices.ContainsFunc(reports, func(r report) bool { return r.from.ID == s.ID }) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// missing returns those of the unanswered whom the operator has not excused.
func (e *Engine) missing(reports []report) []proof.Key {
	return slices.DeleteFunc(e.unanswered(reports), func(id proof.Key) bool { return slices.Contains(e.Without, id) })
}

// hasForgotten reports whether a steward knows that its record of its last vote is lost or old.
func (e *Engine) hasForgotten(last *privval.FilePVLastSignState, reports []report) bool {
	if last.Height == 0 && e.Found == nil {
		return true
	}
	saved, _ := e.savedCommit() // restrain reports the error
	return saved != nil && e.forgottenIn(last, saved) || slices.ContainsFunc(reports, func(r report) bool {
		commit, err := parseCommit(r.Commit)
		return e.forgottenVote(last, r.Progress) != nil || err == nil && e.forgottenIn(last, commit)
	})
}

// awaitColleagues polls until the rule lets a steward with blocks up to a height join consensus.
func (e *Engine) awaitColleagues(l rpc.Link, d *disk, height int64) (hearing, error) {
	last := &d.signer.LastSignState
	defer e.standing.wait(wire.NoWait, nil)
	e.unrecorded.Store(e.hasForgotten(last, nil))
	var h hearing
	for tries, warnAt := 1, l.Now().Add(8*e.proposeTimeout()); ; tries++ {
		h.reports, h.quorum = e.pollWithin(l, true, tries > 1)
		e.screenCommits(d, h.reports)
		unsure := e.narrowSources(d, h.reports)
		e.heedSources(h.reports)
		shown := e.noteCommits(h.reports)
		h.lacking = height == 0 && e.Found == nil && shown == 0 || e.foundShort.Load() && shown <= e.shortAt.Load()
		h.forgetful = h.forgetful || e.hasForgotten(last, h.reports)
		h.excusing = false
		unexcused := e.mustWait(h)
		h.excusing = tries >= patientTries
		wait := e.mustWait(h)
		// Two stewards that start consensus again for one stuck block would each find the other closed.
		if wait == wire.NoWait && (h.excusing || e.stuckAt <= height && !unsure || len(e.missing(h.reports)) == 0) {
			if unexcused != wire.NoWait {
				e.goWithout(h.reports)
			}
			e.admitted = true
			e.foundShort.Store(false)
			return h, nil
		}
		// The excused are not missing, so that wait is about to end.
		if missing := e.missing(h.reports); len(missing) > 0 || wait != wire.WaitForAll && wait != wire.WaitForgetful {
			if wait == wire.WaitForQuorum {
				missing = e.unanswered(h.reports)
			}
			e.standing.wait(wait, missing)
			if wait != wire.NoWait && l.Now().After(warnAt) {
				warnAt = l.Now().Add(warnEvery)
				e.Log.Warn("this steward "+council.Explain(e.Waiting()), "answered", len(h.reports), "err", e.pollErr)
			}
		}
		if err := rpc.Sleep(l, e.proposeTimeout()/4); err != nil {
			return h, err
		}
	}
}

// warnEvery is how often the log repeats a trouble that lasts.
const warnEvery = 30 * time.Second

// goWithout notes that the operator's word has stood in for the answers of those who gave none.
func (e *Engine) goWithout(reports []report) {
	for _, id := range e.unanswered(reports) {
		if e.standing.goWithout(id) {
			e.Log.Warn("going on without a steward, as --without says; whatever only that one has of the ledger is lost. Leave the flag out of the next start", "steward", id)
		}
	}
}

// Even all the stewards may have come back from backups, and then only the epochs that peers hold give them away.
// An epoch says nothing of the blocks after its own, so to fetch its block is not enough. A steward that
// it finds short begins its wait again, and goes on only when it has been shown more of the ledger.

var errShort = errors.New("an epoch shows that the ledger goes on beyond what this steward was shown")

// awaitPeers takes no silence for a sign that this ledger is the newest. It returns once the peers have borne that out, or an honest
// steward is voting, which has been through this wait itself. It returns errShort if an epoch shows the opposite.
// A steward that has no ledger is founding one, or else gets it from others.
//
// The peers who run may be named only in blocks that this steward lacks. If one who votes may hand those out, it mutes
// the node and returns. The caller starts that node to fetch them, and waits again.
func (e *Engine) awaitPeers(l rpc.Link, node *running) error {
	defer e.standing.wait(wire.NoWait, nil)
	for warnAt := l.Now(); e.untested.Load() && e.Height() > 0 && !e.machine.Attested(); {
		if e.behind(); e.foundShort.Load() {
			return errShort
		} else if e.WithoutPeers {
			e.Log.Warn("going on without the word of half of the peers, as --without-peers says. Leave the flag out of the next start")
			return nil
		} else if reports, _ := e.poll(l, false); !e.isCold(reports) {
			return nil
		} else if !node.signer.mute && e.Height() < e.shown.Load() && slices.ContainsFunc(reports, func(r report) bool { return r.Voting }) {
			e.Log.Info("fetching the blocks that other stewards have shown, which may name more peers", "block", e.shown.Load())
			node.signer.mute = true
			return nil
		}
		if e.standing.wait(wire.WaitForPeers, nil); !l.Now().Before(warnAt) {
			warnAt = l.Now().Add(warnEvery)
			e.Log.Warn("this steward " + council.Explain(e.Waiting()))
		}
		if err := rpc.Sleep(l, e.proposeTimeout()); err != nil {
			return err
		}
	}
	return nil
}

// behind is Machine.Behind, and notes what that says of a cold start. The blocks on disk must have been replayed.
func (e *Engine) behind() bool {
	height := e.Height() // read first, so that it is no later than the state that is judged
	behind := e.machine.Behind()
	if behind && e.untested.Load() && height >= e.shown.Load() && !e.foundShort.Load() {
		e.shortAt.Store(height)
		e.foundShort.Store(true)
	}
	return behind
}

// watchForEpochs returns errShort if an epoch finds this steward short after a cold start, and nil once none can.
func (e *Engine) watchForEpochs(l rpc.Link) error {
	for {
		if e.behind(); e.foundShort.Load() {
			return errShort
		} else if !e.untested.Load() {
			return nil
		}
		if err := rpc.Sleep(l, e.proposeTimeout()); err != nil {
			return err
		}
	}
}

// A standing is what an engine tells operators of itself. The zero value is ready.
type standing struct {
	mu      sync.Mutex
	now     wire.Waiting
	without []proof.Key
	rivals  []proof.Key // who offer a checkpoint of another history

	parted   []proof.Key // who showed a commit of another history
	partedAt int64       // the last block then; once there is another, they hold nothing up
}

func (s *standing) wait(why wire.Wait, missing []proof.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now.Wait, s.now.Missing = why, missing
}

func (s *standing) unreached(ids []proof.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now.Unreached = ids
}

func (s *standing) contradictedBy(stewards []proof.Contact) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rivals = nil
	for _, steward := range stewards {
		s.rivals = append(s.rivals, steward.ID)
	}
}

// compared notes whether a steward's commit contradicts the blocks up to a height.
func (s *standing) compared(steward proof.Key, parted bool, height int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if height != s.partedAt {
		s.parted, s.partedAt = nil, height
	}
	s.parted = slices.DeleteFunc(slices.Clone(s.parted), func(id proof.Key) bool { return id == steward }) // replies share the old list
	if parted {
		s.parted = append(s.parted, steward)
		slices.SortFunc(s.parted, proof.Key.Compare)
	}
}

func (s *standing) goWithout(id proof.Key) (isNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if isNew = !slices.Contains(s.without, id); isNew {
		s.without = append(s.without, id)
	}
	return isNew
}

// Waiting says what keeps this steward from voting, if anything does.
func (e *Engine) Waiting() *wire.Waiting {
	e.standing.mu.Lock()
	defer e.standing.mu.Unlock()
	if len(e.standing.rivals) > 0 {
		return &wire.Waiting{Wait: wire.WaitContradicted, Missing: e.standing.rivals}
	}
	waiting := new(e.standing.now)
	if waiting.Wait == wire.NoWait && len(e.standing.parted) > 0 && e.Height() <= e.standing.partedAt {
		waiting.Wait, waiting.Missing = wire.WaitContradicted, e.standing.parted
	}
	if waiting.Wait != wire.WaitForRoom && e.untested.Load() && e.unrecorded.Load() && e.Verifier.Council().Seat(e.Identity.Key()) < 0 {
		waiting.Wait = wire.WaitToBeLetInForgetful
	}
	return waiting
}

// WentWithout returns the stewards in Config.Without for whom this one would otherwise have waited.
func (e *Engine) WentWithout() []proof.Key {
	e.standing.mu.Lock()
	defer e.standing.mu.Unlock()
	return slices.Clone(e.standing.without)
}
