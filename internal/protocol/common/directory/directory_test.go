package directory

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A world stands in for the ledger: it seats peers at random, and replaces them.
type world struct {
	*prooftest.Network
	random   *rand.Rand
	editor   *Editor
	anchor   proof.Anchor
	peers    []proof.Key
	addrs    map[proof.Key]string
	seats    map[proof.Key][]*proof.Charter
	cohorts  []*proof.Charter
	pending  []*proof.Charter
	received int // bytes, by pulls
}

// newWorld founds a network. Its first peers are those whose secrets the test has.
func newWorld(peers int, depth uint8, secrets ...proof.Secret) *world {
	w := &world{
		Network: prooftest.New(5, 7), random: rand.New(rand.NewPCG(1, 2)), editor: NewEditor(new(Table)),
		addrs: make(map[proof.Key]string), seats: make(map[proof.Key][]*proof.Charter),
	}
	for i := range peers {
		if w.peers = append(w.peers, w.newPeer()); i < len(secrets) {
			w.peers[i] = secrets[i].Key()
		}
	}
	for i := range uint64(1) << depth {
		ch := &proof.Charter{Prefix: proof.Prefix{Bits: i << (64 - depth), Len: depth}}
		for len(ch.Members) < 7 {
			if id := w.peers[w.random.IntN(peers)]; ch.Seat(id) < 0 {
				ch.Members, w.seats[id] = append(ch.Members, proof.Member{ID: id}), append(w.seats[id], ch)
			}
		}
		w.cohorts = append(w.cohorts, ch)
	}
	w.pending = slices.Clone(w.cohorts)
	w.publish()
	return w
}

func (w *world) newPeer() (id proof.Key) {
	for i := 0; i < len(id); i += 8 {
		binary.BigEndian.PutUint64(id[i:], w.random.Uint64())
	}
	w.addrs[id] = fmt.Sprintf("/ip4/%d.%d.%d.%d/tcp/4001", id[0], id[1], id[2], id[3])
	return id
}

func (w *world) Contact(id proof.Key) proof.Contact {
	return proof.Contact{ID: id, Addrs: []string{w.addrs[id]}}
}
func (w *world) Seated(id proof.Key) bool { return len(w.seats[id]) > 0 }

// replace gives all of one peer's seats to a newcomer.
func (w *world) replace(i int) {
	old, heir := w.peers[i], w.newPeer()
	for _, ch := range w.seats[old] {
		ch.Members[ch.Seat(old)].ID = heir
	}
	w.peers[i], w.seats[heir], w.pending = heir, w.seats[old], append(w.pending, w.seats[old]...)
	delete(w.seats, old)
}

func (w *world) publish() {
	for _, ch := range w.pending {
		ch.Term = w.NextTerm()
	}
	w.editor.Publish(w.pending, w)
	// The other leaves stand for the epoch's charters, so that the path has its true length.
	leaves := append([]proof.Hash{new(w.editor.Table().Edition()).Hash()}, make([]proof.Hash, min(len(w.pending), 64))...)
	w.anchor, w.pending = w.Epoch(leaves...)[0], nil
}

// A source answers requests for the directory.
type source func(*wire.FetchDirectory) *wire.Directory

func (w *world) steward(m *wire.FetchDirectory) *wire.Directory {
	reply, _ := w.editor.Table().Answer(m, func() (proof.Anchor, error) { return w.anchor, nil })
	return reply
}

func (w *world) pull(r *Replica, from source) error {
	link := rpctest.NewLink(w.Now.Std(), time.Hour, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		encoded := wire.Append(nil, from(request.(*wire.FetchDirectory)))
		w.received += len(encoded)
		reply, err := wire.Decode(encoded)
		if err != nil {
			reply = wire.Fail(err)
		}
		return reply, time.Millisecond
	})
	return r.Pull(link, proof.Contact{}, time.Second, time.Minute)
}

func (w *world) replica(t testing.TB, from source) *Replica {
	t.Helper()
	r := NewReplica(w.Verifier())
	if err := w.pull(r, from); err != nil {
		t.Fatal(err)
	}
	return r
}

// check fails unless r names every member of some hundreds of cohorts, at its address.
func (w *world) check(t testing.TB, r *Replica) {
	t.Helper()
	for i := 0; i < len(w.cohorts); i += len(w.cohorts)/256 + 1 {
		ch := w.cohorts[i]
		members, term := r.Cohort(ch.Prefix.First())
		same := func(got proof.Contact, want proof.Member) bool {
			return got.ID == want.ID && got.Addrs[0] == w.addrs[want.ID]
		}
		if term != ch.Term || !slices.EqualFunc(members, ch.Members, same) {
			t.Fatalf("cohort %v in term %d: the directory has %v in term %d", ch.Prefix, ch.Term, members, term)
		}
	}
}

func TestPeersCopyTheDirectoryFromEachOtherByItsChanges(t *testing.T) {
	w := newWorld(300, 9)
	first := w.replica(t, w.steward)
	second, size := w.replica(t, first.Answer), first.Table().Edition()
	for i := range 50 {
		w.replace(i)
		w.publish()
		w.received = 0
		if err := errors.Join(w.pull(first, w.steward), w.pull(second, first.Answer)); err != nil || w.received > 4000 {
			t.Fatalf("two pulls brought %d bytes: %v", w.received, err)
		}
	}
	w.check(t, second)
	if now := second.Table().Edition(); now.Cells != size.Cells || len(second.Peers(1000, 77)) != 300 {
		t.Errorf("the directory has grown from %d cells to %d, and lists %d peers", size.Cells, now.Cells, len(second.Peers(1000, 77)))
	}
}

func TestALargeDirectoryCanBeCopiedWhileItChanges(t *testing.T) {
	w, replies := newWorld(6000, 13), 0
	w.check(t, w.replica(t, func(m *wire.FetchDirectory) *wire.Directory {
		if replies++; replies < 4 {
			w.replace(replies)
			w.publish()
		}
		return w.steward(m)
	}))
	if replies < 3 {
		t.Errorf("it took only %d replies", replies)
	}
}

func TestALiarCannotPoisonADirectory(t *testing.T) {
	w := newWorld(30, 5)
	r, old := w.replica(t, w.steward), w.steward(new(wire.FetchDirectory))
	w.replace(0)
	w.publish()
	before := r.Table()
	for name, lie := range map[string]func(*wire.Directory){
		"a changed cell":    func(d *wire.Directory) { d.Cells[0].Value = d.Cells[1].Value },
		"a cell left out":   func(d *wire.Directory) { d.Cells = d.Cells[1:] },
		"a cell too many":   func(d *wire.Directory) { d.Cells = append(d.Cells, record.Cell{Index: record.MaxCells - 1, Term: 1}) },
		"a later term":      func(d *wire.Directory) { d.Cells[0].Term += 100 },
		"an unsigned":       func(d *wire.Directory) { d.Edition.Term++ },
		"an older edition":  func(d *wire.Directory) { *d = *old },
		"cells with no end": func(d *wire.Directory) { d.Next = 1 },
		"a forged address": func(d *wire.Directory) {
			c, peer, _ := r.find(w.peers[1])
			*d = wire.Directory{Addresses: []record.Address{{Contact: proof.Contact{ID: peer.ID}, Cell: c.Index, Term: c.Term, Serial: 1}}}
		},
	} {
		_ = w.pull(r, func(m *wire.FetchDirectory) *wire.Directory {
			reply := w.steward(m)
			lie(reply)
			return reply
		})
		if r.Table() != before || len(r.Save().addresses) > 0 {
			t.Errorf("%s was believed", name)
		}
	}
	if err := w.pull(r, w.steward); err != nil {
		t.Fatal(err)
	}
	w.check(t, r)
}

func TestASlowSourceHoldsAPeerUpOnlyForTheTimeThatItIsGiven(t *testing.T) {
	w := newWorld(30, 5)
	link := rpctest.NewLink(w.Now.Std(), time.Hour, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		return w.steward(request.(*wire.FetchDirectory)), 10 * time.Minute
	})
	link.Moving = true
	err := NewReplica(w.Verifier()).Pull(link, proof.Contact{}, time.Second, 5*time.Second)
	if took := link.Now().Sub(w.Now.Std()); err == nil || took > 5*time.Second {
		t.Errorf("the pull took %v: %v", took, err)
	}
}

func TestAPeersOwnAddressSpreadsWithNoStewardAndLapsesOnceTheyListIt(t *testing.T) {
	mover := proof.NewSecret()
	w, id := newWorld(30, 5, mover), mover.Key()
	own, near, far := w.replica(t, w.steward), w.replica(t, w.steward), w.replica(t, w.steward)
	if a := own.Sign(mover, w.Contact(id).Addrs, 10); a != nil {
		t.Errorf("a peer that has not moved announces %v", a.Addrs)
	}
	// Its clock has gone back between the two moves, and the first is replayed.
	first, second := own.Sign(mover, []string{"first"}, 10), own.Sign(mover, []string{"second"}, 5)
	if err := errors.Join(near.Hear(*second), near.Hear(*first), w.pull(far, near.Answer)); err != nil {
		t.Fatal(err)
	}
	saved, restarted := new(Saved), NewReplica(w.Verifier())
	if err := codec.Decode(codec.Encode(far.Save()), saved); err != nil {
		t.Fatal(err)
	}
	restarted.Restore(saved)
	w.addrs[id] = "second"
	w.check(t, restarted)
	if reply := near.Answer(&wire.FetchDirectory{After: far.Table().Edition().Term, Sums: far.sums()}); len(reply.Addresses) > 0 {
		t.Error("an address is sent to one that has it")
	}

	w.addrs[id], w.pending = "third", w.seats[id][:1]
	w.publish()
	if err := errors.Join(w.pull(far, w.steward), far.Hear(*second)); err != nil || len(far.sums()) > 0 {
		t.Errorf("the address outlives its cell: %v", err)
	}
	w.check(t, far)
}

func TestTheNewestRowCountsWhenPrefixesSplitAndMerge(t *testing.T) {
	w := newWorld(30, 2)
	for _, depth := range []uint8{1, 0, 1, 3} {
		old := w.cohorts
		w.cohorts = nil
		for i := range uint64(1) << depth {
			w.cohorts = append(w.cohorts, &proof.Charter{Prefix: proof.Prefix{Bits: i << (64 - depth), Len: depth}, Members: old[0].Members})
		}
		w.pending = w.cohorts
		w.publish()
		for i := range 256 {
			if _, term := w.editor.Table().Cohort(proof.BlockID{byte(i)}); term != w.cohorts[0].Term {
				t.Fatalf("at depth %d, block %d is in term %d, not %d", depth, i, term, w.cohorts[0].Term)
			}
		}
	}
}

func heap() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc) / (1 << 20)
}

// BenchmarkFortyThousandPeers measures one peer's directory among 40,000 peers in 65,536 cohorts, through an hour
// in which 5% of them are replaced. The ledger issues an epoch a second, and the peer pulls about as often as news reaches it, or seldom.
func BenchmarkFortyThousandPeers(b *testing.B) {
	w := newWorld(40_000, 16)
	before := heap()
	r := w.replica(b, w.steward)
	memory := heap() - before
	b.Run("copy", func(b *testing.B) {
		for b.Loop() {
			w.received = 0
			w.replica(b, w.steward)
		}
		b.ReportMetric(float64(w.received)/1e6, "MB-received")
		b.ReportMetric(memory, "MiB-heap")
	})
	b.Run("load", func(b *testing.B) {
		file := codec.Encode((*Cached)(r.Save()))
		for b.Loop() {
			saved := new(Saved)
			if err := codec.Decode(file, (*Cached)(saved)); err != nil {
				b.Fatal(err)
			}
			NewReplica(w.Verifier()).Restore(saved)
		}
	})
	b.Run("locate", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			r.Cohort(proof.BlockID(w.peers[i%len(w.peers)]))
		}
	})
	for _, every := range []int{3, 20} {
		b.Run(fmt.Sprintf("hour/pull every %ds", every), func(b *testing.B) {
			var peer, steward time.Duration
			for b.Loop() {
				w.received, peer, steward = 0, 0, 0
				for second := 1; second <= 3600; second++ {
					if second*2000/3600 > (second-1)*2000/3600 {
						w.replace(w.random.IntN(len(w.peers)))
					}
					if began := time.Now(); len(w.pending) > 0 {
						w.publish()
						steward += time.Since(began)
					}
					if began := time.Now(); second%every == 0 {
						if err := w.pull(r, w.steward); err != nil {
							b.Fatal(err)
						}
						peer += time.Since(began)
					}
				}
			}
			w.check(b, r)
			b.ReportMetric(float64(w.received)/1e6, "MB-received")
			b.ReportMetric(peer.Seconds(), "s-peer")
			b.ReportMetric(steward.Seconds(), "s-steward")
		})
	}
}
