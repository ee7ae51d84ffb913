package steward_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// There is no peer to give the backups away.
func TestACancelledInvitationStaysCancelledWhenStewardsAreRestored(t *testing.T) {
	slow.Test(t)
	if knownbug.OpenTimed(t, "stewards-472", "the cancelled invitation has admitted a collection") {
		return
	}
	for name, restored := range map[string]int{"all are restored": 4, "the only one that is not is excused": 3} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			first, owner := n.stewards[0], proof.NewSecret()
			n.start(n.stewards...)
			n.register(first)
			restore := n.backUpAll(n.stewards)
			token := record.Invite(n.genesis.Network, n.inviter, proof.NewSecret(), record.Offer{For: record.ForCollections, Uses: 1})
			n.commit(first, n.inviter, &record.Cancel{Invitation: token.Hash(n.genesis.Network)})
			n.stopAll()
			if restore(n.stewards[:restored]...); restored < len(n.stewards) {
				n.doWithout(n.stewards[restored])
			}
			n.start(n.stewards[:restored]...)
			if n.submit(first, owner, &record.Register{Admission: token.Admit(owner.Key())}) == nil {
				t.Error("the cancelled invitation has admitted a collection")
			}
		})
	}
}

func TestABackupIsGivenAwayThoughAllStewardsHaveLostTheirMarks(t *testing.T) {
	slow.Test(t)
	if knownbug.OpenTimed(t, "stewards-475", "a backup is told of mark") {
		return
	}
	n := newNetwork(t)
	p := n.goneAtLastMark()
	n.stopAll()
	for _, d := range n.stewards {
		n.must(errors.Join(os.RemoveAll(filepath.Join(d.config.Dir, "marks")), os.RemoveAll(filepath.Join(d.config.Dir, "marks.log"))))
	}
	n.start(n.stewards...)
	n.must(n.givesAway(n.stewards[0], p))
}

func TestRestoredFoundersThatHearFromNobodyBeginNoSecondHistory(t *testing.T) {
	slow.Test(t)
	if knownbug.OpenTimed(t, "stewards-491", "a second history has begun") {
		return
	}
	n := newNetwork(t)
	founders := slices.Clone(n.stewards)
	n.start(founders...)
	restore := n.backUpAll(founders)
	n.register(n.growToSeven()[0])
	n.stopAll()
	restore(founders...)
	n.launch(founders...)
	token, owner := record.Invite(n.genesis.Network, n.inviter, proof.NewSecret(), record.Offer{For: record.ForCollections, Uses: 1}), proof.NewSecret()
	for start := time.Now(); time.Since(start) < patience; time.Sleep(100 * time.Millisecond) {
		if n.submit(founders[0], owner, &record.Register{Admission: token.Admit(owner.Key())}) == nil {
			t.Fatal("a second history has begun")
		}
	}
}

// The council has grown to five, so one steward is intact. Only the second history is long enough to have a checkpoint.
func TestAWipedFounderTakesTheTrueHistoryFromOneIntactSteward(t *testing.T) {
	slow.Test(t)
	if knownbug.OpenTimed(t, "stewards-723", "it has taken the checkpoint of the second history") {
		return
	}
	n := newNetwork(t)
	founders := slices.Clone(n.stewards)
	n.start(founders...)
	restore := n.backUpAll(founders)
	n.register(founders[0])
	newcomer := n.newSteward()
	n.launch(newcomer)
	insist[*wire.Waiting](n, n.client, newcomer, new(wire.AskWaiting))
	n.must(n.handOver(append(slices.Clone(n.genesis.Stewards), newcomer.Steward), founders[:3]...))
	n.status(newcomer)
	n.stopAll()
	restore(founders...)
	n.outrun(founders, []*daemon{newcomer}, secondHistories["with a checkpoint"])
	n.giveUpHistory(founders[0])
	n.launchUntilItHasBlocks(founders[0])
	if kept, _ := os.ReadDir(filepath.Join(founders[0].config.Dir, "consensus", "checkpoints")); len(kept) > 0 {
		t.Error("it has taken the checkpoint of the second history")
	}
}
