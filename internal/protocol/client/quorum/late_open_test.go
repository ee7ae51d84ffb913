package quorum_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// An add of an unchanged tree makes a revision unless the newest is confirmed.
func TestABlockThatNobodyIsWritingIsConfirmedWhileAMemberIsSilent(t *testing.T) {
	if knownbug.Open(t, "writes-7405", "some member has not answered") {
		return
	}
	c := newLiveCohort(t)
	newest := c.save(t, "atlas", []byte("first")).Revision()
	c.fronts[c.id(6)] = func(wire.Message, func() wire.Message, func(wire.Message)) {}
	if err := c.client().Confirm(c.link(), c.write("atlas", nil), newest); err != nil {
		t.Error(err)
	}
}

// Liars hold back a proof of a write's first attempt, and a rival is paused with a proof above that.
// Both proofs come once the write has recalled its attempt, and before it signs again.
func TestReadersDoNotSeeAWriteAgainAfterAnotherHasReplacedIt(t *testing.T) {
	if knownbug.Open(t, "writes-7406", `readers saw \[W Z W\]`) {
		return
	}
	c := newLiveCohort(t)
	var attempt, rival *wire.Propose
	var seen []string
	first := &interlude{liveLink: c.link(), before: rpc.Is[*wire.Propose], lose: true, run: func(request wire.Message) {
		attempt = request.(*wire.Propose)
		rival = &wire.Propose{Proposal: *c.Propose("atlas", attempt.Proposal.Revision.Seq+1, []byte("Z")), Bytes: []byte("Z")}
		c.plant(t, attempt, 0, 1, 2)
		c.plant(t, rival, 0, 1, 2, 3, 4)
	}}
	retried := func(request wire.Message) bool {
		p, ok := request.(*wire.Propose)
		return ok && attempt != nil && p.Proposal.Revision != attempt.Proposal.Revision
	}
	link := &twoInterludes{first, retried, func() {
		for _, held := range []*wire.Propose{attempt, rival} {
			for _, m := range c.members {
				m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *c.Prove(&held.Proposal), Bytes: held.Bytes}})
			}
			seen = append(seen, c.newest(t))
		}
	}}
	if _, err := c.client().Write(link, c.write("atlas", []byte("W"))); err != nil && !errors.Is(err, quorum.ErrUnknown) {
		t.Fatal(err)
	}
	if seen = slices.Compact(append(seen, c.newest(t))); len(seen) > 2 {
		t.Errorf("readers saw %v", seen)
	}
}

// A write reaches only a liar before its process is killed. The liar hides it from the confirmation, and shows it to the next conditional write.
func TestAnAbortedWriteThatALiarHidesDoesNotReplaceAConfirmedRevision(t *testing.T) {
	if knownbug.Open(t, "writes-7407", `the block has "aborted"`) {
		return
	}
	c := newLiveCohort(t)
	first := c.save(t, "atlas", []byte("first"))
	aborted := &wire.Propose{Proposal: *c.Propose("atlas", first.Revision().Seq+1, []byte("aborted")), Bytes: []byte("aborted")}
	if err := c.client().Confirm(c.link(), c.write("atlas", nil), first.Revision()); err != nil {
		t.Fatal(err)
	}
	c.plant(t, aborted, 6)
	c.trips[6] = time.Millisecond
	if found, err := c.writeOn(t, first, "next"); found != "next" {
		t.Errorf("the block has %q, and a write on the confirmed revision has ended with %v", found, err)
	}
}
