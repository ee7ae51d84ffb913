package steward

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/steward/audit"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestHundredsOfAccusedAreHeardAtOnceAndThousandsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timing := proof.PublicTiming()
		queue := newAuditQueue(&timing)
		for i := range 4000 {
			if err := queue.add(&audit.Case{Accused: proof.Contact{ID: proof.Key{byte(i), byte(i >> 8)}}}); err != nil {
				t.Fatal(err)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute) // of made-up time
		defer cancel()
		if queue.run(ctx, func(*audit.Case) { time.Sleep(timing.Heartbeat.Std() * 3 / 2) }); len(queue.accused) > 0 {
			t.Errorf("%d are still unheard", len(queue.accused))
		}
	})
}

func TestEpochIsServedWithExactlyAQuorumAndSurvivesATornFile(t *testing.T) {
	net, path := prooftest.New(3, 4), filepath.Join(t.TempDir(), "epochs")
	open := func() *endorser {
		n, err := openEndorser(path, net.Stewards[0], net.Verifier(), slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	n := open()
	endorse := func(e proof.Epoch, seat int, signer proof.Secret) bool {
		offer := wire.Endorsement{Epoch: e.Number}
		offer.Stewards.Add(seat, signer.Sign(e.Hash()))
		n.merge(&wire.Endorsements{Epochs: []wire.Endorsement{offer}})
		_, served := n.get(e.Number)
		return served
	}
	for range 2 {
		anchor := net.Epoch(proof.Hash{1})[0]
		e := anchor.Epoch.Epoch
		n.add(e)
		for _, seat := range []int{3, 3, 1} {
			if endorse(e, seat, net.Stewards[3]) {
				t.Fatal("two stewards made a quorum")
			}
		}
		endorse(e, 2, net.Stewards[2])
		endorse(e, 1, net.Stewards[1])
		anchor.Epoch, _ = n.get(e.Number)
		if err := net.Verifier().CheckAnchor(proof.Hash{1}, &anchor); err != nil {
			t.Fatal(err)
		}
	}
	n.close()

	file, _ := os.ReadFile(path)
	if err := os.WriteFile(path, file[:len(file)-1], 0o600); err != nil {
		t.Fatal(err)
	}
	n = open()
	defer n.close()
	if _, first := n.get(1); !first || len(n.done) != 1 {
		t.Errorf("after a tear in the second, it has %d epochs; the first: %v", len(n.done), first)
	}
}

func TestNoFlippedBitInTheVersionOfTheEpochFileStopsASteward(t *testing.T) {
	path := filepath.Join(t.TempDir(), "epochs")
	open := func(version byte) (int, error) {
		file := appendEpoch(append([]byte(epochFormat.Magic), version), &prooftest.New(3, 4).Epoch(proof.Hash{1})[0].Epoch)
		if err := os.WriteFile(path, file, 0o600); err != nil {
			t.Fatal(err)
		}
		f, epochs, err := openEpochFile(path, slog.New(slog.DiscardHandler))
		if err != nil {
			return 0, err
		}
		return len(epochs), f.close()
	}
	for bit := range 8 {
		if epochs, err := open(epochFormat.Version ^ 1<<bit); err != nil || epochs != 1 {
			t.Errorf("with bit %d flipped it has %d epochs: %v", bit, epochs, err)
		}
	}
	if _, err := open(epochFormat.Version + 1); err == nil {
		t.Error("a file of the next version was opened")
	}
}

func FuzzEpochFile(f *testing.F) {
	f.Add(appendEpoch(nil, &prooftest.New(3, 4).Epoch(proof.Hash{1})[0].Epoch))
	f.Fuzz(func(_ *testing.T, b []byte) { parseEpochs(b) })
}

func TestConvictionsAreSpacedByTheSizeOfTheNetwork(t *testing.T) {
	timing, now := proof.PublicTiming(), time.Now()
	for peers, gap := range map[int]time.Duration{0: time.Second, 12: time.Second, 2000: 200 * time.Millisecond, 40_000: minConvictionGap} {
		queue := newAuditQueue(&timing)
		for i := range time.Duration(3) {
			if wait := queue.book(now, peers); wait != i*gap {
				t.Errorf("among %d peers, conviction %d waits %v", peers, i, wait)
			}
		}
		if wait := queue.book(now.Add(time.Minute), peers); wait != 0 {
			t.Errorf("among %d peers, a lone conviction waits %v", peers, wait)
		}
	}
}

func TestAStewardRefusesANetworkWithOtherRulesAndTouchesNothing(t *testing.T) {
	g, dir := prooftest.New(5, 7).Genesis, t.TempDir()
	g.Rules = ledger.Rules + 1
	if _, err := proof.ParseGenesis(g.File()); !errors.Is(err, proof.ErrGenesis) {
		t.Errorf("the rules can be changed within one network: %v", err)
	}
	if err := g.Seal(); err != nil {
		t.Fatalf("a reader would be refused too: %v", err)
	}
	err := Run(t.Context(), Config{Dir: dir, Genesis: g})
	if files, _ := os.ReadDir(dir); !errors.Is(err, proof.ErrGenesis) || len(files) > 0 {
		t.Errorf("got %v, and the files %v", err, files)
	}
}

func TestAStewardRemembersHowFarEachStoreGot(t *testing.T) {
	dir := t.TempDir()
	for i, c := range []struct {
		peer, store byte
		mark, want  uint64
	}{{1, 1, 50, 50}, {2, 1, 5, 5}, {1, 1, 40, 50}, {1, 1, 40, 50}, {1, 2, 7, 7}} {
		m := loadMarks(dir) // it restarts between any two
		if got := m.Note(proof.Key{c.peer}, wire.StoreMark{Store: proof.StoreID{c.store}, Mark: c.mark}); got != c.want {
			t.Errorf("heartbeat %d is told %d, want %d", i, got, c.want)
		}
		files := markFiles{dir: dir}
		if err := files.save(m); err != nil {
			t.Fatal(err)
		}
		files.close()
	}
}

// A liar puts a copy of the steward's transaction in the ledger first, and then thousands of its own.
func TestALyingStewardCannotMakeAnothersFoldFail(t *testing.T) {
	timing, root := proof.LocalTiming(), proof.Hash{31: 1}
	b := newStampBatcher(&timing)
	leaf, err := b.submit(root, func(record.Body) error {
		block := &ledger.Outcome{Epoch: &proof.Epoch{Number: 7}, Stamps: []ledger.Stamp{{Root: root}}}
		for i := range 4000 {
			block.Stamps = append(block.Stamps, ledger.Stamp{Root: proof.Hash{byte(i), byte(i >> 8)}})
		}
		b.note(block)
		return ledger.ErrStale
	})
	if err != nil || leaf.epoch != 7 {
		t.Errorf("got %+v, %v", leaf, err)
	}
	if _, err := b.submit(proof.Hash{31: 2}, func(record.Body) error { return nil }); err == nil {
		t.Error("a root that is in no epoch has an anchor")
	}
}

func TestAnEpochThatNobodyCanSignDoesNotStopThePruning(t *testing.T) {
	net := prooftest.New(3, 4)
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // so that it goes round once
	c := Config{Dir: t.TempDir(), Genesis: net.Genesis, ConsensusListen: "127.0.0.1:0"}
	c.fillDefaults()
	s, err := open(ctx, c, net.Stewards[0], deadLine{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.endorser.close()
	for serial := range uint64(3 * recentEpochs) {
		tx, _ := record.SignSerial(net.Genesis.Network, net.Stewards[1], serial+1, new(record.Stamps)).Check(net.Genesis)
		if err := s.replica.state.Apply(tx); err != nil {
			t.Fatal(err)
		}
		if e := *s.replica.state.End().Epoch; serial == 0 {
			s.endorser.add(e)
		} else {
			s.endorser.done[e.Number] = proof.SignedEpoch{Epoch: e}
		}
	}
	if s.endorse(); len(s.endorser.done) > recentEpochs {
		t.Errorf("it still keeps %d epochs that nothing needs", len(s.endorser.done))
	}
}

type deadLine struct{}

func (deadLine) Go(proof.Contact, wire.Message, time.Duration, func(wire.Message, error)) {}

// Consensus starts again from a checkpoint after a request has been let in, and before the ledger is read for it.
func TestARequestThatARestoreOvertakesIsNotAnsweredFromTheOldLedger(t *testing.T) {
	net := prooftest.New(3, 4)
	c := Config{Dir: t.TempDir(), Genesis: net.Genesis, ConsensusListen: "127.0.0.1:0"}
	c.fillDefaults()
	s, err := open(t.Context(), c, net.Stewards[0], nil)
	if err != nil {
		t.Fatal(err)
	}
	defer s.endorser.close()
	for _, catchesUp := range []bool{false, true} {
		s.peerServer.Read = func(f func(*ledger.State)) {
			if err := (machine{s}).Restore(nil); err != nil {
				t.Error(err)
			}
			s.read(f)
			s.replica.caughtUp.Store(catchesUp)
		}
		for _, request := range []wire.Message{new(wire.AskLedger), new(wire.ListPeers), new(wire.ListFiled), new(wire.FetchCollection)} {
			s.replica.caughtUp.Store(true)
			if reply, err := s.answer(proof.Key{}, request); !errors.Is(err, wire.ErrBusy) {
				t.Errorf("%T is answered with %T (%v)", request, reply, err)
			}
		}
	}
}

func TestASaveOfMarksThatHangsCountsAsFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var k markKeeping
		for range 2 {
			_ = k.attempt(time.Minute, func() error {
				if time.Sleep(time.Minute - 1); k.hasFailed() {
					t.Error("a slow save has failed")
				}
				if time.Sleep(time.Nanosecond); !k.hasFailed() {
					t.Error("a save may take for ever")
				}
				return nil
			})
			if k.hasFailed() {
				t.Error("the failure outlasts the save")
			}
		}
	})
}
