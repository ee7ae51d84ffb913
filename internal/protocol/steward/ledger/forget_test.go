package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"runtime"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestForgettingLetsNobodyInAgainUninvited(t *testing.T) {
	n := newNetwork(t, 12)
	n.memory.maxFormer = 16
	enrol := func(guest proof.Secret, token *record.Token) *record.Tx {
		return n.sign(guest, &record.Enrol{Admission: token.Admit(guest.Key()), Epoch: n.Status().Epoch, VotingKey: proof.Key{1}})
	}
	once := n.invite(record.Offer{For: record.ForPeers, Uses: 1})
	brief := n.invite(record.Offer{For: record.ForPeers, Uses: 1, Expires: n.now + 1000})
	open := n.invite(record.Offer{For: record.ForPeers, Uses: 100})
	guests := []proof.Secret{prooftest.Secret("once"), prooftest.Secret("brief"), prooftest.Secret("open")}
	firsts := []*record.Tx{enrol(guests[0], once), enrol(guests[1], brief), enrol(guests[2], open)}
	for i, tx := range firsts {
		n.outbox = append(n.outbox, tx, n.sign(guests[i], &record.Leave{Enrolment: tx.Hash(n.g.Network)}))
	}
	cheat := n.nodes[0]
	for _, steward := range n.stewards {
		n.send(steward, &record.Convict{Peer: cheat.id})
	}
	for i := 1; i < 60; i++ {
		n.run(time.Minute)
		n.leave(n.nodes[i])
		n.join("", 0)
	}
	n.run(time.Minute)
	if _, kept := n.invitations.search(brief.Hash(n.g.Network)); kept || len(n.roll) > 12+16 {
		t.Fatalf("%d peers are remembered; the expired invitation: %v", len(n.roll), kept)
	}

	snapshot := n.Snapshot()
	var err error
	if n.State, err = Restore(n.g, snapshot); err != nil || !bytes.Equal(n.Snapshot(), snapshot) {
		t.Fatal("the snapshot does not restore", err)
	}
	for what, c := range map[string]struct {
		tx   *record.Tx
		want error
	}{
		"a spent invitation":   {enrol(guests[0], once), record.ErrInvitation},
		"an expired one":       {enrol(guests[1], brief), record.ErrInvitation},
		"an old enrolment":     {firsts[2], ErrStale},
		"an evicted peer":      {enrol(cheat.identity, open), ErrEvicted},
		"a peer invited again": {enrol(guests[2], open), nil},
	} {
		if err := n.Check(n.checked(c.tx)); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", what, err, c.want)
		}
	}
	if p, _ := n.Peer(cheat.id); n.peers[cheat.id] != nil || p.Presence != record.Evicted || n.Status().Peers[record.Evicted] != 1 {
		t.Errorf("the evicted peer is %v; %+v", p.Presence, n.Status())
	}
}

var days = flag.Int("days", 365, "how many days of admissions to simulate")

// BenchmarkYearOfAdmissions replaces 5% of 40,000 peers each hour with new
// identities, each by an invitation of its own that lasts 30 days. One in a hundred
// is evicted, and of the rest half leave and half fall silent. It leaves out
// signatures and cohorts, which would take days and do not grow.
func BenchmarkYearOfAdmissions(b *testing.B) {
	const peers = 40_000
	for b.Loop() {
		n := newNetwork(b, 0, public, func(g *proof.Genesis) { g.FoundingPeers = 2 * peers })
		empty, present, admitted := heapBytes(), make([]*peer, peers), 0
		replace := func() {
			switch p := present[admitted%peers]; {
			case p == nil:
			case admitted%100 == 0:
				n.evict(p, record.Report{Event: record.EvictedByAudit})
			case admitted%2 == 0:
				n.update(p, func() { p.Leaving = true })
			default:
				n.listen(p, 0b1111)
			}
			id := proof.Key(proof.ContentRoot(binary.AppendUvarint(nil, uint64(admitted))))
			invitation := record.Invitation{Bearer: id, Offer: record.Offer{Uses: 1, Expires: n.now.Add(proof.Duration(30 * 24 * time.Hour))}}
			addrs := []string{"/ip4/192.0.2.1/tcp/" + id.Short(), "/ip4/192.0.2.1/udp/" + id.Short() + "/quic-v1"}
			change, err := n.enrol(id, &record.Enrol{Admission: &record.Admission{Invitation: invitation}, Epoch: n.history.epochs, VotingKey: id, Addrs: addrs}, proof.Hash(id))
			if err != nil {
				b.Fatal(err)
			}
			change()
			present[admitted%peers] = n.peers[id]
			admitted++
		}
		for minute := 1; minute <= *days*24*60; minute++ {
			n.now = n.now.Add(proof.Duration(time.Minute))
			n.Begin(n.now)
			for admitted < peers+minute*peers/20/60 {
				replace()
			}
			n.outcome.Stamps = []Stamp{{}}
			n.End()
			if day := minute / (24 * 60); minute%(24*60) == 0 && (day%60 == 0 || day == 10 || day == 30 || day == *days) {
				b.Logf("day %d: %d admitted, %d remembered, %.0f MB", day, admitted, len(n.roll), (heapBytes()-empty)/1e6)
			}
		}
		b.ReportMetric((heapBytes()-empty)/1e6, "state-MB")
		began := time.Now()
		b.ReportMetric(float64(len(n.Snapshot()))/1e6, "snapshot-MB")
		b.ReportMetric(time.Since(began).Seconds(), "snapshot-s")
		runtime.KeepAlive(n)
	}
}
