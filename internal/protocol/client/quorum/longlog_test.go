package quorum_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A watchedLink ends ten seconds after it was last renewed.
type watchedLink struct {
	*rpctest.Link
	renewed time.Time
}

func (l *watchedLink) Renew() { l.renewed = l.Now() }

func (l *watchedLink) Err() error {
	if idle := l.Now().Sub(l.renewed); idle >= 10*time.Second {
		return fmt.Errorf("no progress for %v", idle)
	}
	return l.Link.Err()
}

func (l *watchedLink) Next(until time.Time) (rpc.Answer, bool) {
	if end := l.renewed.Add(10 * time.Second); end.Before(until) {
		until = end
	}
	return l.Link.Next(until)
}

func TestALogGoesOnWhileThePagesThatItNeedsKeepComing(t *testing.T) {
	const pages, slowly = 4, 4 * time.Second
	net := prooftest.New(3, 4)
	cohort, verifier := net.Seat(proof.Prefix{}), net.Verifier()
	var history []proof.Proof
	for seq := uint64(pages * wire.MaxProofs); seq > 0; seq-- {
		history = append(history, *cohort.Commit("atlas", seq, nil))
	}
	// A member is given the proofs that it has yet to list.
	type member func(left []proof.Proof) ([]proof.Proof, time.Duration)
	paging := func(size int, delay time.Duration) member {
		return func(left []proof.Proof) ([]proof.Proof, time.Duration) { return left[:min(size, len(left))], delay }
	}
	fast, slow, dripping, silent := paging(wire.MaxProofs, hop), paging(wire.MaxProofs, slowly), paging(1, slowly), paging(0, rpctest.Never)
	repeating := func(left []proof.Proof) ([]proof.Proof, time.Duration) {
		return slices.Repeat(left[:1], wire.MaxProofs), slowly
	}
	turningBack := func(left []proof.Proof) ([]proof.Proof, time.Duration) {
		return append(slices.Clone(left[:min(wire.MaxProofs-1, len(left))]), left[0]), slowly
	}
	for name, c := range map[string]struct {
		members   [4]member
		confirmed bool
		within    time.Duration
	}{
		"all are slow":                   {[4]member{slow, slow, slow, slow}, true, 20 * time.Second},
		"a needed one shows nothing new": {[4]member{fast, fast, slow, silent}, true, 20 * time.Second},
		"too few are left to confirm":    {[4]member{slow, slow, silent, silent}, false, 20 * time.Second},
		"a slow liar is not needed":      {[4]member{fast, fast, fast, slow}, true, slowly},
		"a needed one sends half pages":  {[4]member{fast, fast, silent, paging(wire.MaxProofs/2, slowly)}, true, 35 * time.Second},
		"a liar drips":                   {[4]member{fast, fast, silent, dripping}, false, 11 * time.Second},
		"a liar repeats itself":          {[4]member{fast, fast, silent, repeating}, false, 11 * time.Second},
		"a liar turns back":              {[4]member{fast, fast, silent, turningBack}, false, 11 * time.Second},
	} {
		link := &watchedLink{renewed: net.Now.Std()}
		link.Link = rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			asked, ok := request.(*wire.Log)
			if !ok {
				return serving(cohort, &history[0], request), hop
			}
			left := history
			if !asked.Before.IsZero() {
				left = history[len(history)-int(asked.Before.Seq)+1:]
			}
			page, delay := c.members[cohort.Charter.Seat(to.ID)](left)
			return &wire.Proofs{Proofs: page, More: len(page) < len(left), Standing: wire.Standing{Term: cohort.Charter.Term, Open: true}}, delay
		})
		log, _, err := quorum.NewClient(verifier, 8, nil).Log(link, history[0].Proposal.Block(), proof.Revision{})
		if took := link.Now().Sub(net.Now.Std()); len(log) != len(history) || (err == nil) != c.confirmed || took > c.within {
			t.Errorf("%s: %d revisions after %v, and the error %v", name, len(log), took, err)
		}
	}
}
