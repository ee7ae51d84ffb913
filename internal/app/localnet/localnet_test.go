package localnet

import (
	"errors"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func open(t *testing.T, dir string) *Network {
	t.Helper()
	n, err := Open(dir, DefaultPlan(12, 4))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	return n
}

func TestResumeKeepsTheNetworkAndMovesOffTakenPorts(t *testing.T) {
	dir := t.TempDir()
	first := open(t, dir)
	squatter, err := net.ListenPacket("udp", first.Nodes[0].Listen)
	if err != nil {
		t.Fatal(err)
	}
	defer squatter.Close()
	first.Close()

	again := open(t, dir)
	if again.Genesis.Network != first.Genesis.Network || len(again.Nodes) != 16 || again.Nodes[15].ID != first.Nodes[15].ID {
		t.Error("resumed another network")
	}
	kept, err := home.Genesis(again.Home())
	if err != nil || kept.Stewards[0].Addrs[0] == first.Genesis.Stewards[0].Addrs[0] {
		t.Errorf("the client would still call the taken port: %v", err)
	}
}

func TestLostGenesisIsNotReplaced(t *testing.T) {
	n := open(t, t.TempDir())
	n.Close()
	os.Remove(n.GenesisPath())
	if _, err := Open(n.Dir, DefaultPlan(12, 4)); !errors.Is(err, home.ErrDamaged) {
		t.Fatalf("got %v, want ErrDamaged", err)
	}
}

func TestCloseStopsAPausedNode(t *testing.T) {
	n := open(t, t.TempDir())
	node := n.All(Peer)[0]
	if err := n.Start(node, exec.Command("sleep", "600")); err != nil {
		t.Fatal(err)
	}
	node.Process.Signal(syscall.SIGSTOP)
	n.Close()
	select {
	case <-node.Process.Exited():
	default:
		t.Fatal("the node is still there")
	}
}

func TestACopyOfAFolderDoesNotRunBesideItsOriginal(t *testing.T) {
	original, dir := open(t, t.TempDir()), t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(original.Dir)); err != nil {
		t.Fatal(err)
	}
	refused := func(dir, beside string) {
		t.Helper()
		if _, err := Open(dir, DefaultPlan(12, 4)); !errors.Is(err, ErrTwin) {
			t.Fatalf("beside %s: got %v, want ErrTwin", beside, err)
		}
	}
	refused(dir, "the original")
	original.Close()
	twin := open(t, dir)
	refused(original.Dir, "the copy")

	peer := twin.All(Peer)[0]
	secret, _ := home.Identity(peer.Dir)
	contact, _ := peer.contact()
	node, err := transport.New(transport.Config{Network: twin.Genesis.Network, Identity: secret, Listen: contact.Addrs, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	node.Serve(rpc.HandlerFunc(func(proof.Key, wire.Message) wire.Message { return wire.Fail(wire.ErrUnsupported) }))
	twin.Close()
	refused(dir, "a peer that was started by hand")
}

// An earlier release does not know our requests, and shows only its key.
func TestANodeThatAnswersNoRequestIsATwinOnlyIfItHasTheKey(t *testing.T) {
	n := open(t, t.TempDir())
	peer := n.All(Peer)[0]
	own, _ := home.Identity(peer.Dir)
	contact, _ := peer.contact()
	for i, secret := range []proof.Secret{own, n.Owner} {
		node, err := transport.New(transport.Config{Network: n.Genesis.Network, Identity: secret, Listen: contact.Addrs, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		checked := make(chan struct{})
		node.Serve(rpc.HandlerFunc(func(proof.Key, wire.Message) wire.Message { <-checked; return wire.Fail(wire.ErrUnsupported) }))
		if err := n.checkNotRunning(n.Nodes, time.Minute); errors.Is(err, ErrTwin) != (i == 0) {
			t.Errorf("with key %d: got %v", i, err)
		}
		close(checked)
		node.Close()
	}
}

// The system still accepts connections for a process that is suspended.
func TestACopyDoesNotRunBesideASuspendedNode(t *testing.T) {
	n := open(t, t.TempDir())
	tcp, err := net.Listen("tcp", n.Nodes[0].Listen)
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	if err := n.checkNotRunning(n.Nodes[:1], 10*time.Millisecond); err != nil {
		t.Errorf("beside a program that has only TCP: %v", err)
	}
	udp, err := net.ListenPacket("udp", n.Nodes[0].Listen)
	if err != nil {
		t.Fatal(err)
	}
	defer udp.Close()
	n.Close()
	if _, err := Open(n.Dir, DefaultPlan(12, 4)); !errors.Is(err, ErrTwin) {
		t.Errorf("got %v, want ErrTwin", err)
	}
}

func TestTheNetworksOwnFilesAreSparedLikeAHomes(t *testing.T) {
	n := open(t, t.TempDir())
	for _, path := range []string{n.GenesisPath(), n.layoutPath()} {
		if home.OwnName(path, home.IsHome) == "" {
			t.Errorf("a restore may replace %s", path)
		}
	}
}
