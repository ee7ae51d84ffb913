package dashboard

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/peer"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestNoPageIsGreenOverItsPeersTroubleOrALastingGap(t *testing.T) {
	genesis, id := prooftest.New(5, 7).Genesis, proof.Key{1}
	network, err := client.Dial(client.Config{Genesis: genesis})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	eviction := func(of proof.Key, pardoned bool) func(*peer.Usage, *client.Status) {
		return func(_ *peer.Usage, s *client.Status) {
			s.Findings = []client.Finding{{Kind: survey.Eviction, Peer: of.String(), Resolved: pardoned}}
		}
	}
	for name, c := range map[string]struct {
		cause    func(*peer.Usage, *client.Status)
		severity severity
		says     string
	}{
		"another is evicted":                 {eviction(proof.Key{2}, false), good, "3 open for writes"},
		"it is pardoned":                     {eviction(id, true), good, "The network is ok"},
		"it is evicted":                      {eviction(id, false), bad, "This peer is evicted"},
		"it is full":                         {func(u *peer.Usage, _ *client.Status) { u.Full = true }, bad, `<progress class="bad"`},
		"it has no seat":                     {func(u *peer.Usage, _ *client.Status) { u.Seats, u.OpenSeats = 0, 0 }, unknown, "The network is ok"},
		"it has no term":                     {func(u *peer.Usage, _ *client.Status) { u.OpenSeats = 0 }, mending, "cannot vote"},
		"it is a spare in a damaged network": {func(u *peer.Usage, s *client.Status) { u.Seats, s.State = 0, client.Damaged }, bad, "The network is damaged"},
		"a write-off is acknowledged": {func(_ *peer.Usage, s *client.Status) {
			s.ByCohort = []survey.CohortStatus{{Answered: 7, Writable: 7, Complete: 7, LastingGap: true}}
		}, mending, "accept-gaps"},
	} {
		own, status := peer.Usage{ID: id, Seats: 3, OpenSeats: 3, MaxDiskBytes: 9}, &client.Status{Verdict: survey.Verdict{State: client.OK}}
		c.cause(&own, status)
		d := &dashboard{Config: Config{Client: network.Client(proof.Secret{}, nil), Peer: func() peer.Usage { return own }}, genesis: genesis,
			watcher: &watcher{ctx: t.Context(), glance: func(context.Context) (*client.Status, error) { return status, nil }}}
		page := httptest.NewRecorder()
		d.overview(page, nil)
		_, text, _ := strings.Cut(page.Body.String(), "<main>")
		if !strings.Contains(text, `class="verdict `+string(c.severity)) || !strings.Contains(text, c.says) ||
			own.Full && strings.Contains(text, "open for writes") || strings.Contains(text, `<div class="good"`) {
			t.Errorf("%s: want %s and %q in %.900s", name, c.severity, c.says, text)
		}
	}
}

func TestAnOrderIsNotShownAsTheWriteThatItRepeats(t *testing.T) {
	rev := func(seq uint64) proof.Revision { return proof.Revision{Term: 1, Seq: seq} }
	old, other := proof.Hash{1}, proof.Hash{2}
	block := func(seq uint64, ch proof.Change) *client.Block {
		return &client.Block{Revision: rev(seq), Size: 5, Deleted: ch.Deleted, Proof: &proof.Proof{Proposal: proof.Proposal{Change: ch}}}
	}
	saved, deleted := block(10, proof.Change{Content: old}), block(10, proof.Change{Deleted: true})
	for _, c := range []struct {
		parent *client.Block
		change proof.Change
		want   string
	}{
		{saved, proof.Change{Content: old}, "saves 5 B"},
		{saved, proof.Change{Deleted: true}, "deletes the block"},
		{saved, proof.Change{Content: old, HideBelow: rev(10)}, "hides the revisions before 1.10; keeps the same 5 B"},
		{saved, proof.Change{Content: old, KeepFrom: rev(8)}, "erases older revisions; keeps the same 5 B"},
		{saved, proof.Change{Content: old, HideBelow: proof.Revision{Seq: 1}}, "keeps the same 5 B"},
		{nil, proof.Change{Content: other, HideBelow: rev(11)}, "saves 5 B; hides all earlier revisions"},
		{nil, proof.Change{Deleted: true, HideBelow: rev(11)}, "deletes the block; hides all earlier revisions"},
		{nil, proof.Change{Deleted: true, KeepFrom: rev(11)}, "erases all earlier revisions; the block was deleted before"},
		{deleted, proof.Change{Deleted: true, HideBelow: rev(10)}, "hides the revisions before 1.10; the block was deleted before"},
		{deleted, proof.Change{Content: old, Cancels: true}, "saves 5 B; cancels earlier orders"},
	} {
		c.change.Parent = rev(10)
		log := []*client.Block{block(20, c.change)}
		if c.parent != nil {
			log = append(log, c.parent)
		}
		if got := effectOf(log[0], log); got != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}
