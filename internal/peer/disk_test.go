package peer

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/protocol/peer/dispatch"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestAStoreFromABackupIsReportedAndVouchesForNoOldTerm(t *testing.T) {
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	config := Config{Dir: t.TempDir(), Genesis: prooftest.New(3, 4).Genesis}
	live := func(note string) (proof.StoreID, []findings.Finding) {
		p, err := Open(config)
		must(err)
		watch := p.watchDisk()
		must(p.store.SetNote(note, []byte{1}), p.store.Sync())
		watch.look()
		must(p.node.Close(), p.store.Close())
		return p.store.ID(), p.findings.List()
	}
	stored, backup := home.StorePath(config.Dir), filepath.Join(t.TempDir(), "backup")

	first, _ := live("draft")
	must(os.CopyFS(backup, os.DirFS(stored)))
	if id, found := live("final"); id != first || len(found) > 0 {
		t.Fatalf("a plain restart: id %x after %x, findings %+v", id, first, found)
	}
	must(os.RemoveAll(stored), os.Rename(backup, stored))
	renewed, found := live("draft")
	if renewed == first || len(found) != 1 || found[0].Kind != findings.Corruption {
		t.Fatalf("from the backup: id %x after %x, findings %+v", renewed, first, found)
	}
	if id, found := live("draft"); id != renewed || found[0].Count != 1 {
		t.Errorf("the restart after that: id %x after %x, findings %+v", id, renewed, found)
	}
}

func TestAPeerVouchesForNoTermUntilTheStewardsHaveCheckedItsStore(t *testing.T) {
	p, err := Open(Config{Dir: t.TempDir(), Genesis: prooftest.New(3, 4).Genesis})
	if err != nil {
		t.Fatal(err)
	}
	defer p.store.Close()
	defer p.node.Close()
	for _, request := range []wire.Message{new(wire.Close), new(wire.AskClosed), new(wire.ListPending), new(wire.Urgent)} {
		if reply := p.handle(proof.Key{1}, request); reply != dispatch.StoreUnchecked {
			t.Errorf("%T: %+v", request, reply)
		}
	}
}

func TestAPeerRefusesAnotherNetworksStore(t *testing.T) {
	ours, theirs := prooftest.New(3, 4), prooftest.New(5, 7)
	dir := t.TempDir()
	s, err := openStore(&Config{Dir: dir, Genesis: theirs.Genesis}, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	v, err := theirs.Verifier().Verify(theirs.Seat(proof.Prefix{}).Commit("atlas", 1, nil), theirs.Now)
	if err == nil {
		_, err = s.AddProof(v, nil)
	}
	if err := errors.Join(err, s.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(Config{Dir: dir, Genesis: ours.Genesis}); !errors.Is(err, home.ErrOtherNetwork) {
		t.Fatalf("got %v, want a refusal", err)
	}
	if s, err = openStore(&Config{Dir: dir, Genesis: theirs.Genesis}, store.Options{}); err != nil {
		t.Fatalf("its own network: %v", err)
	}
	s.Close()
}

// The disk at store was not mounted at one start. The peer is started once more before it is told to leave.
func TestALeaveRemembersAStoreThatWentMissingInAnEarlierLife(t *testing.T) {
	config := Config{Dir: t.TempDir(), Genesis: prooftest.New(3, 4).Genesis}
	live := func() error {
		p, err := Open(config)
		if err != nil {
			t.Fatal(err)
		}
		defer p.store.Close()
		defer p.node.Close()
		p.watchDisk().look()
		return p.account(p.store.ID())
	}
	if err := errors.Join(live(), live(), os.Rename(home.StorePath(config.Dir), filepath.Join(config.Dir, "unmounted"))); err != nil {
		t.Fatal(err)
	}
	for life := range 2 {
		if err := live(); !errors.Is(err, ErrUnaccounted) {
			t.Errorf("life %d: %v", life, err)
		}
	}
}

// The only revision in the store has a damaged proof, so the store counts none, and keeps its bytes aside.
func TestALeaveNamesBytesThatAreSetAside(t *testing.T) {
	net, disk := prooftest.New(3, 4), storetest.NewDisk(proof.StoreID{1})
	p := &Peer{config: Config{Dir: t.TempDir()}, store: disk.Open()}
	data := []byte("the only copy")
	saved := net.Seat(proof.Prefix{}).Commit("atlas", 1, data)
	v, err := net.Verifier().Verify(saved, net.Now)
	if err == nil {
		_, err = p.store.AddProof(v, data)
	}
	if err := errors.Join(err, p.store.Sync()); err != nil {
		t.Fatal(err)
	}
	disk.Corrupt(saved.Votes.Signatures[0][:])
	if _, err := p.store.Proof(v.Ref()); err == nil {
		t.Fatal("the proof is not damaged")
	}
	if err := p.account(p.store.ID()); !errors.Is(err, ErrUnaccounted) || !strings.Contains(err.Error(), "set aside") {
		t.Errorf("got %v", err)
	}
}

func TestALeaveWaitsForEveryRevisionButThoseWhoseBytesAreSetAside(t *testing.T) {
	net, disk := prooftest.New(3, 4), storetest.NewDisk(proof.StoreID{1})
	p, cohort := &Peer{config: Config{Dir: t.TempDir()}, store: disk.Open()}, net.Seat(proof.Prefix{})
	add := func(saved *proof.Proof, data []byte) proof.Ref {
		v, err := net.Verifier().Verify(saved, net.Now)
		if err == nil {
			_, err = p.store.AddProof(v, data)
		}
		if err := errors.Join(err, p.store.Sync()); err != nil {
			t.Fatal(err)
		}
		return v.Ref()
	}
	data := []byte("the only copy")
	damaged := add(cohort.Commit("atlas", 1, data), data)
	if p.hasHandedOver() {
		t.Error("it does not wait for a whole revision")
	}
	disk.Corrupt(data)
	if _, err := p.store.Bytes(damaged); err == nil {
		t.Fatal("the bytes are not damaged")
	}
	if err := p.account(p.store.ID()); !p.hasHandedOver() || !errors.Is(err, ErrUnaccounted) || !strings.Contains(err.Error(), "set aside") {
		t.Errorf("with only damaged bytes left, that it ends is %v, with %v", p.hasHandedOver(), err)
	}

	// Something else that is set aside is no reason to leave a proof behind.
	add(cohort.Commit("deed", 1, []byte("elsewhere")), nil)
	data = []byte("a second copy")
	unreadable := cohort.Commit("almanac", 1, data)
	ref := add(unreadable, data)
	disk.Corrupt(unreadable.Votes.Signatures[0][:])
	if _, err := p.store.Proof(ref); err == nil {
		t.Fatal("the proof is not damaged")
	}
	if p.hasHandedOver() {
		t.Error("it does not wait for a proof that it can still hand over")
	}
}
