package localnet

import (
	"errors"
	"net"
	"os"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

func TestAStewardThatWasReplacedIsMissedUnderItsNewKey(t *testing.T) {
	replaceAndLoseASteward(t, func(*Network) error { return nil })
}

// Release df229703 moves a port that is taken, and writes the layout without the successor.
func TestAStewardThatWasReplacedIsKnownAfterARollbackHasMovedItsPort(t *testing.T) {
	replaceAndLoseASteward(t, rollBack)
}

func TestAStewardThatWasReplacedIsMissedThoughItWasLostDuringARollback(t *testing.T) {
	n, successor := replaceASteward(t, rollBack)
	loseSuccessor(t, n, successor)
}

func rollBack(n *Network) error {
	defer n.ports.Release()
	return errors.Join(n.take(n.All(Steward)[0].addrs()), n.saveLayout())
}

func replaceAndLoseASteward(t *testing.T, meanwhile func(*Network) error) {
	n, successor := replaceASteward(t, meanwhile)
	n = open(t, n.Dir)
	if n.Close(); len(n.LostStewards) > 0 {
		t.Errorf("%s is missed, though it has been replaced", n.LostStewards[0].Name)
	}
	loseSuccessor(t, n, successor)
}

// replaceASteward returns a closed network whose first steward has a new key, and whose port for consensus is taken.
func replaceASteward(t *testing.T, meanwhile func(*Network) error) (*Network, proof.Key) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	n := open(t, t.TempDir())
	n.Close()
	stewards, genesis := n.All(Steward), *n.Genesis
	must(os.RemoveAll(stewards[0].Dir))
	successor, err := home.Identity(stewards[0].Dir)
	must(err)
	change := proof.Succession{From: 2, Stewards: slices.Clone(genesis.Stewards)}
	change.Stewards[0].ID = successor.Key()
	for seat := 1; seat < len(stewards); seat++ {
		secret, err := home.Identity(stewards[seat].Dir)
		must(err)
		change.Retiring.Add(seat, secret.Sign(change.Digest(genesis.Network)))
	}
	genesis.Successions = []proof.Succession{change}
	must(home.SetGenesis(stewards[1].Dir, &genesis))

	squatter, err := net.Listen("tcp", stewards[0].Consensus)
	must(err)
	t.Cleanup(func() { squatter.Close() })
	must(meanwhile(n))
	return n, successor.Key()
}

func loseSuccessor(t *testing.T, n *Network, successor proof.Key) {
	if err := os.RemoveAll(n.All(Steward)[0].Dir); err != nil {
		t.Fatal(err)
	}
	if lost := open(t, n.Dir).LostStewards; len(lost) != 1 || lost[0].ID != successor {
		t.Errorf("the others would go on without %+v, and not without the successor", lost)
	}
}

func TestAStewardThatHasLostOnlyItsKeyIsMissed(t *testing.T) {
	for how, lose := range map[string]func(string) error{"deleted": os.Remove, "empty": func(path string) error { return os.Truncate(path, 0) }} {
		n := open(t, t.TempDir())
		n.Close()
		steward := n.All(Steward)[0]
		if err := errors.Join(os.MkdirAll(steward.Dir+"/consensus/data", 0o700), lose(home.IdentityPath(steward.Dir))); err != nil {
			t.Fatal(err)
		}
		if lost := open(t, n.Dir).LostStewards; len(lost) != 1 || lost[0].ID != steward.ID {
			t.Errorf("the key is %s, and the others would go on without %+v", how, lost)
		}
	}
}

func TestAStewardWhoseKeyCannotBeReadIsMissed(t *testing.T) {
	n := open(t, t.TempDir())
	n.Close()
	dir := n.All(Steward)[0].Dir
	key := home.IdentityPath(dir)
	if err := errors.Join(os.MkdirAll(dir+"/consensus/data", 0o700), os.Remove(key), os.Mkdir(key, 0o700)); err != nil {
		t.Fatal(err)
	}
	if _, err := home.Identity(dir); err == nil {
		t.Fatal("the steward can start")
	}
	if len(open(t, n.Dir).LostStewards) != 1 {
		t.Error("the others would wait for a steward that cannot start")
	}
}

func TestAStewardWhoseVotesCannotBeReadIsAwaited(t *testing.T) {
	n := open(t, t.TempDir())
	n.Close()
	dir := n.All(Steward)[0].Dir
	if err := errors.Join(os.MkdirAll(dir+"/consensus/signed.json", 0o700), os.Truncate(home.IdentityPath(dir), 0)); err != nil {
		t.Fatal(err)
	}
	if n = open(t, n.Dir); len(n.LostStewards) != 0 || len(n.AwaitedStewards) != 1 {
		t.Errorf("the others would go on without %+v, and wait for %+v", n.LostStewards, n.AwaitedStewards)
	}
}

func TestAStewardWhoseLedgerIsOnADiskThatIsAwayIsAwaited(t *testing.T) {
	n := open(t, t.TempDir())
	node := n.All(Steward)[0]
	if err := errors.Join(home.MarkUsed(node.Dir), os.Symlink(t.TempDir()+"/away", node.Dir+"/consensus")); err != nil {
		t.Fatal(err)
	}
	if n.Miss(node, errors.New("cannot start")); len(n.LostStewards) != 0 || len(n.AwaitedStewards) != 1 {
		t.Errorf("the others would go on without %+v, and wait for %+v", n.LostStewards, n.AwaitedStewards)
	}
}

func TestASuccessorThatRunsElsewhereIsNotMissed(t *testing.T) {
	founders := proof.Council{{Contact: proof.Contact{ID: proof.Key{1}}, Consensus: "127.0.0.1:1"}}
	elsewhere := proof.Council{{Contact: proof.Contact{ID: proof.Key{2}}, Consensus: "127.0.0.1:2"}}
	n := &Network{Genesis: &proof.Genesis{Stewards: founders}, changes: []proof.Succession{{Stewards: elsewhere}}}
	node := &Node{ID: founders[0].ID, Consensus: "127.0.0.1:3"}
	if n.findSuccessor(node, proof.Key{}, founders); node.seated() != node.ID {
		t.Errorf("the others would go on without %v", node.seated())
	}
}

func TestOnlyThePresentCouncilCountsForAQuorum(t *testing.T) {
	var founders proof.Council
	for i := range byte(5) {
		founders = append(founders, proof.Steward{Contact: proof.Contact{ID: proof.Key{i + 1}}})
	}
	n := &Network{Genesis: &proof.Genesis{Stewards: founders}, changes: []proof.Succession{{Stewards: founders[:4]}}}
	for i, seat := range []int{4, 1, 2} {
		n.LostStewards = append(n.LostStewards, LostSteward{ID: founders[seat].ID, Why: errNoKey})
		if err := n.CheckCouncil(); (err == nil) != (i < 2) {
			t.Errorf("without a retired steward and %d of four serving ones: %v", i, err)
		}
	}
}

func TestABackupFromBeforeAReplacementIsToldOfTheSuccessorThatIsLost(t *testing.T) {
	n, successor := replaceASteward(t, func(n *Network) error { return home.SetGenesis(n.All(Steward)[2].Dir, n.Genesis) })
	if err := os.RemoveAll(n.All(Steward)[0].Dir); err != nil {
		t.Fatal(err)
	}
	n = open(t, n.Dir)
	file, err := os.ReadFile(n.GenesisFor(n.All(Steward)[2]))
	if err != nil {
		t.Fatal(err)
	}
	if g, err := proof.ParseGenesis(file); err != nil || len(g.Successions) != 1 || g.Successions[0].Stewards.Seat(successor) < 0 {
		t.Errorf("it would refuse to go on without the successor, whom its genesis does not have (%v)", err)
	}
}

func TestAStewardWithNoGenesisIsToldOfTheSuccessorThatIsLost(t *testing.T) {
	n, _ := replaceASteward(t, func(n *Network) error { return os.RemoveAll(home.GenesisPath(n.All(Steward)[2].Dir)) })
	if err := os.RemoveAll(n.All(Steward)[0].Dir); err != nil {
		t.Fatal(err)
	}
	n = open(t, n.Dir)
	if got, want := n.GenesisFor(n.All(Steward)[2]), home.GenesisPath(n.All(Steward)[1].Dir); got != want {
		t.Errorf("it is started with %s, and not with %s", got, want)
	}
}

func TestASuccessorOfWhomNoFolderKnowsHasNotRetired(t *testing.T) {
	founders := proof.Council{{Contact: proof.Contact{ID: proof.Key{1}}}, {Contact: proof.Contact{ID: proof.Key{2}}}}
	n := &Network{Genesis: &proof.Genesis{Stewards: founders}}
	for _, n.changes = range [][]proof.Succession{nil, {{Stewards: founders[:1]}}} {
		if n.HasRetired(proof.Key{3}) || n.HasRetired(founders[1].ID) != (n.changes != nil) {
			t.Errorf("with %d changes, the successor has retired (%v), and the founder (%v)", len(n.changes), n.HasRetired(proof.Key{3}), n.HasRetired(founders[1].ID))
		}
	}
}

func TestAStewardWhosePortIsTakenAfterAReplacementIsFoundOrMissed(t *testing.T) {
	n, successor := replaceASteward(t, func(*Network) error { return nil })
	n = open(t, n.Dir)
	node, seat := n.All(Steward)[0], n.Council()[n.Council().Seat(successor)]
	if node.Consensus != seat.Consensus && !n.isMissed(node) {
		t.Errorf("it listens at %s, and the others would wait for it at %s", node.Consensus, seat.Consensus)
	}
}
