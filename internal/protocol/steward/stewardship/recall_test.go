package stewardship

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

var enrolledStore = proof.StoreID{2}

// recallOf returns the recall of a steward that has no marks, and whose ledger has one peer.
func recallOf(t *testing.T, peer proof.Secret) *Recall {
	inviter, g := prooftest.Secret("inviter"), prooftest.New(5, 7).Genesis
	g.Inviters, g.Rules = []proof.Key{inviter.Key()}, ledger.Rules
	if err := g.Seal(); err != nil {
		t.Fatal(err)
	}
	token := record.Invite(g.Network, inviter, prooftest.Secret("token"), record.Offer{For: record.ForPeers, Uses: 1})
	enrol := &record.Enrol{Admission: token.Admit(peer.Key()), VotingKey: prooftest.Secret("voting").Key(), Store: enrolledStore, Addrs: []string{"/ip4/127.0.0.1/tcp/1"}}
	tx, err := record.Sign(g.Network, peer, enrol).Check(g)
	l := ledger.New(g)
	l.Begin(g.Created)
	if err != nil || l.Apply(tx) != nil {
		t.Fatal("not enrolled: ", err)
	}
	l.End()
	return New(Config{Verifier: proof.NewVerifier(g, 8), Marks: LoadMarks(nil), Read: func(f func(*ledger.State)) { f(l) }, Now: time.Now}).NewRecall()
}

// hear has the steward in a seat, or else a stranger, answer a recall.
func (r *Recall) hear(seat int, answer func(*wire.ListMarks) *wire.Marks) error {
	var from proof.Contact
	if seat >= 0 {
		from = r.server.Verifier.Council()[seat].Contact
	}
	return r.From(rpctest.NewLink(time.Now(), time.Hour, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		return answer(request.(*wire.ListMarks)), 0
	}), from)
}

func signedBy(signer proof.Secret, peer proof.Key, store proof.StoreID, n uint64) wire.PeerMark {
	mark := wire.StoreMark{Store: store, Mark: n}
	return wire.PeerMark{Peer: peer, StoreMark: mark, Signed: signer.Sign(mark.Digest())}
}

func TestAStewardRepeatsNoMarkOnALiarsWord(t *testing.T) {
	peer, other := prooftest.Secret("peer"), prooftest.Secret("other")
	r, id := recallOf(t, peer), peer.Key()
	bare := func(n uint64) wire.PeerMark {
		return wire.PeerMark{Peer: id, StoreMark: wire.StoreMark{Store: enrolledStore, Mark: n}}
	}
	genuine := func(n uint64) wire.PeerMark { return signedBy(peer, id, enrolledStore, n) }
	for _, c := range []struct {
		what       string
		seat       int
		says, kept wire.PeerMark
	}{
		{"a forged signature", 0, signedBy(other, id, enrolledStore, 900), wire.PeerMark{}},
		{"a peer that the ledger does not know", 0, signedBy(other, other.Key(), enrolledStore, 900), wire.PeerMark{}},
		{"one steward's bare word", 0, bare(900), wire.PeerMark{}},
		{"the same again", 0, bare(900), wire.PeerMark{}},
		{"one that has retired", -1, bare(900), wire.PeerMark{}},
		{"a second steward's bare word", 1, bare(40), bare(40)},
		{"the signature on that", 2, genuine(40), genuine(40)},
		{"a higher mark", 2, genuine(50), genuine(50)},
		{"a lower one", 0, genuine(45), genuine(50)},
		{"an earlier store's", 0, signedBy(peer, id, proof.StoreID{1}, 900), genuine(50)},
	} {
		err := r.hear(c.seat, func(*wire.ListMarks) *wire.Marks { return &wire.Marks{Marks: []wire.PeerMark{c.says}} })
		all := append(r.server.Marks.List(new(wire.ListMarks)).Marks, wire.PeerMark{})
		if err != nil || len(all) > 2 || all[0] != c.kept {
			t.Fatalf("after %s it has %v, and the error is %v", c.what, all, err)
		}
	}
}

func TestMarksComeInPagesOfBoundedSizeAndNumber(t *testing.T) {
	peer := prooftest.Secret("peer")
	r, theirs := recallOf(t, peer), LoadMarks(nil)
	keyOf := func(i int) proof.Key { return proof.Key{1: byte(i >> 16), 2: byte(i >> 8), 3: byte(i), 4: 1} }
	for i := range 2 * wire.MaxMarks {
		theirs.Note(keyOf(i), wire.StoreMark{Mark: 1<<64 - 1})
	}
	last := signedBy(peer, peer.Key(), enrolledStore, 50)
	theirs.NoteSigned(last.Peer, last.StoreMark, last.Signed)
	err := r.hear(0, func(m *wire.ListMarks) *wire.Marks {
		page, err := wire.Decode(wire.Append(nil, theirs.List(m)))
		if err != nil {
			t.Fatal(err)
		}
		return page.(*wire.Marks)
	})
	if got := r.server.Marks.Note(last.Peer, wire.StoreMark{Store: enrolledStore}); err != nil || got != last.Mark {
		t.Errorf("the mark on the last page is %d, and the error is %v", got, err)
	}

	for _, step := range []int{0, 1} { // a liar repeats one peer, or never ends
		next, page := 0, &wire.Marks{Marks: make([]wire.PeerMark, wire.MaxMarks)}
		err := r.hear(0, func(*wire.ListMarks) *wire.Marks {
			for i := range page.Marks {
				page.Marks[i].Peer, next = keyOf(next), next+step
			}
			return page
		})
		if !errors.Is(err, errNotMarks) {
			t.Errorf("with a step of %d, the error is %v", step, err)
		}
	}
}

func TestAFileOfMarksKeepsTheSignaturesAndAnEarlierOneStillOpens(t *testing.T) {
	peer := prooftest.Secret("peer")
	mark, backup := signedBy(peer, peer.Key(), enrolledStore, 50), wire.StoreMark{Store: enrolledStore}
	earlier := fmt.Appendf(nil, "LPM\x01\x01%s%s", mark.Peer[:], codec.Encode(&mark.StoreMark))
	m := LoadMarks(earlier)
	if err := CheckMarks(earlier); err != nil || m.Note(mark.Peer, backup) != mark.Mark {
		t.Errorf("a file of version 1 does not open: %v", err)
	}
	m.NoteSigned(mark.Peer, mark.StoreMark, mark.Signed)
	file := m.File()
	if reached, by := LoadMarks(file).NoteSigned(mark.Peer, backup, proof.Signature{}); reached != mark.Mark || *by != mark.Signed {
		t.Errorf("after a restart the mark is %d, signed %v", reached, by)
	}
	for _, file := range [][]byte{earlier, file} {
		for bit := range 8 {
			file[3] ^= 1 << bit
			if err := CheckMarks(file); err != nil {
				t.Errorf("a flipped bit passes for a newer version: %v", err)
			}
			file[3] ^= 1 << bit
		}
	}
	if file[3]++; CheckMarks(file) == nil {
		t.Error("the next version is not refused")
	}
}

// A peer has run for a moment on an empty disk, and the ledger has not taken that store's id.
func TestAHeartbeatFromAnotherStoreDoesNotEraseTheMarkOfTheEnrolledOne(t *testing.T) {
	peer := prooftest.Secret("peer")
	s := recallOf(t, peer).server
	s.CaughtUp, s.LastBlock = func() bool { return true }, time.Now
	s.Spent = func() *wire.Spent { return new(wire.Spent) }
	beat := func(store proof.StoreID, mark uint64) uint64 {
		signed := signedBy(peer, peer.Key(), store, mark)
		lease, err := s.heartbeat(peer.Key(), &wire.Heartbeat{StoreMark: signed.StoreMark, MarkSigned: signed.Signed})
		if err != nil {
			t.Fatal(err)
		}
		return lease.Reached
	}
	beat(enrolledStore, 50)
	if empty, backup := beat(proof.StoreID{9}, 1), beat(enrolledStore, 20); empty != 1 || backup != 50 {
		t.Errorf("the empty store is told of the mark %d, and the backup of %d", empty, backup)
	}
}
