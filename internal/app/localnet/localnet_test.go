package localnet

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/home"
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
