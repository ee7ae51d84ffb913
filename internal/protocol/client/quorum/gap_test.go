package quorum_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// reseat issues the next term of a cohort, with new members in all but the first two seats.
func reseat(net *prooftest.Network, old *prooftest.Cohort, gap func(proof.Term) proof.Gap) *prooftest.Cohort {
	next := net.Seat(proof.Prefix{})
	ch := next.Charter.Charter
	copy(ch.Members, old.Charter.Members[:2])
	copy(next.VotingKeys, old.VotingKeys[:2])
	ch.Term = net.NextTerm()
	ch.Since, ch.Gap = ch.Term, gap(ch.Term)
	next.Charter = proof.SignedCharter{Charter: ch, Anchor: net.Epoch(ch.Hash())[0]}
	return next
}

func noGap(proof.Term) proof.Gap           { return proof.Gap{} }
func stillOpen(term proof.Term) proof.Gap  { return proof.Gap{From: 1, To: term} }
func writtenOff(term proof.Term) proof.Gap { return proof.Gap{To: term} }

func TestEveryAnswerThatLostTermsBearOnSaysSo(t *testing.T) {
	net := prooftest.New(5, 7)
	first := net.Seat(proof.Prefix{})
	open, closed := reseat(net, first, stillOpen), reseat(net, first, writtenOff)
	old, later := first.Commit("atlas", 1, nil), closed.Commit("atlas", 1, nil)
	for name, c := range map[string]struct {
		cohort *prooftest.Cohort
		newest *proof.Proof
		read   quorum.Read
		want   error
		gap    bool
	}{
		"an old block, before the write-off": {open, old, quorum.Read{}, nil, true},
		"no block, before the write-off":     {open, nil, quorum.Read{}, quorum.ErrRefused, true},
		"an old block":                       {closed, old, quorum.Read{}, nil, true},
		"an old block, strictly":             {closed, old, quorum.Read{Strict: true}, quorum.ErrRefused, true},
		"no block":                           {closed, nil, quorum.Read{}, quorum.ErrAbsent, true},
		"no block, strictly":                 {closed, nil, quorum.Read{Strict: true}, quorum.ErrRefused, true},
		"a block that the reader has seen":   {closed, nil, quorum.Read{Floor: old.Proposal.Revision}, quorum.ErrRefused, true},
		"no such old revision":               {closed, nil, quorum.Read{Revision: old.Proposal.Revision}, quorum.ErrNoRevision, true},
		"no such later revision":             {closed, nil, quorum.Read{Revision: later.Proposal.Revision}, quorum.ErrNoRevision, false},
		"a block written since":              {closed, later, quorum.Read{Strict: true}, nil, false},
	} {
		c.read.Block = old.Proposal.Block()
		reading, err := readFrom(net, c.cohort, c.newest, c.read)
		if gap := reading.Gap || errors.Is(err, quorum.ErrGap); !errors.Is(err, c.want) || gap != c.gap || gap && reading.Fresh {
			t.Errorf("%s: gap %v, fresh %v, error %v", name, gap, reading.Fresh, err)
		}
	}
}

// Two liars sit in every term. They show each reader the next of several outdated
// routes, and stand by whichever they showed last. The other old members are dead.
func TestLiarsWithOutdatedRoutesNeitherHideNorInventAGap(t *testing.T) {
	for name, c := range map[string]struct {
		then, now func(proof.Term) proof.Gap
		gap       bool
	}{
		"hide":   {noGap, writtenOff, true},
		"invent": {stillOpen, noGap, false}, // the gap has healed
	} {
		net := prooftest.New(5, 7)
		terms := []*prooftest.Cohort{net.Seat(proof.Prefix{})}
		for range 5 {
			terms = append(terms, reseat(net, terms[0], c.then))
		}
		present, p := reseat(net, terms[0], c.now), terms[0].Commit("atlas", 1, nil)
		shown := 0
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			_, locating := request.(*wire.Locate)
			switch seat := present.Charter.Seat(to.ID); {
			case seat == 0 || seat == 1:
				if locating && seat == 0 {
					shown = min(shown+1, len(terms)-1)
				}
				return serving(terms[shown], p, request), hop
			case seat > 1 || net.Genesis.Stewards.Seat(to.ID) >= 0:
				return serving(present, p, request), hop
			}
			return nil, rpctest.Never
		})
		client := quorum.NewClient(net.Verifier(), 8, func(proof.BlockID) []proof.Contact {
			return routeTo(present).Contacts()[:2]
		})
		if reading, err := client.Read(link, quorum.Read{Block: p.Proposal.Block()}); err != nil || reading.Gap != c.gap || reading.Fresh == c.gap {
			t.Errorf("%s: gap %v, fresh %v, error %v", name, reading.Gap, reading.Fresh, err)
		}
	}
}

// A late member shows read-repair the term in which the gap has healed, while the caller puts its reading into words.
func TestReadRepairDoesNotChangeWhatAReadingSaysOfItsGap(t *testing.T) {
	net := prooftest.New(5, 7)
	first := net.Seat(proof.Prefix{})
	open, p := reseat(net, first, stillOpen), first.Commit("atlas", 1, nil)
	healed := reseat(net, first, noGap)
	returned := false
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		switch {
		case returned:
			return serving(healed, p, request), hop
		case open.Charter.Seat(to.ID) == 0:
			return serving(healed, p, request), 500 * time.Millisecond
		case open.Charter.Seat(to.ID) == 1:
			return nil, rpctest.Never
		}
		return serving(open, p, request), hop
	})
	client := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(open))
	reading, err := client.Read(link, quorum.Read{Block: p.Proposal.Block()})
	if err != nil || !reading.Gap {
		t.Fatalf("gap %v, error %v", reading.Gap, err)
	}
	returned = true
	var repair sync.WaitGroup
	repair.Go(reading.Repair)
	during := reading.Qualify(quorum.ErrRefused)
	repair.Wait()
	if client.Known(p.Proposal.Block()).Charter.Term != healed.Charter.Term {
		t.Fatal("read-repair did not hear of the next term")
	}
	for _, err := range []error{during, reading.Qualify(quorum.ErrRefused)} {
		if want := quorum.GapError(&open.Charter.Charter).Error(); !strings.Contains(err.Error(), want) {
			t.Errorf("have %q, want %q", err, want)
		}
	}
}
