package testbed

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/lab/fleet"
	"lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/internal/lab/node"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

const stopGrace = 10 * time.Second

// ErrDown reports a node that is not running on this machine.
var ErrDown = errors.New("the node is not running")

// A Node is a peer or a steward, through all of its restarts.
type Node struct {
	proof.Contact
	Name  string // such as "peer-3"
	Role  localnet.Role
	Dir   string
	Local bool // it runs on this machine

	bed   *Bed
	place localnet.Node
	site  *site

	harmed atomic.Bool

	mu       sync.Mutex
	spec     node.Spec
	current  *life
	starts   int
	spentCPU time.Duration // by its earlier lives
	release  func()        // frees the sockets of a life that was killed in silence; or nil
}

// A life is one run of a node's process.
type life struct {
	*localnet.Process
	control *node.Control
	doomed  atomic.Bool   // the lab is ending it
	buried  chan struct{} // closed once it has ended, and been accounted for
}

func (n *Node) String() string { return n.Name }

// LogPath returns the file that holds the node's output.
func (n *Node) LogPath() string { return filepath.Join(n.bed.config.Dir, "logs", n.Name+".log") }

// Start starts the node, under the script that it last had, unless it is running.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.Local || n.current != nil {
		return nil
	}
	if n.spec.Role == "" {
		if err := n.furnish(); err != nil {
			n.spec.Role = ""
			return fmt.Errorf("set up %s: %w", n, err)
		}
	}
	if err := n.launch(); err != nil {
		return fmt.Errorf("start %s: %w", n, err)
	}
	return nil
}

// StartWithoutPeers starts a steward as its operator would with --without-peers, now and at its later starts.
func (n *Node) StartWithoutPeers() error {
	n.mu.Lock()
	n.spec.WithoutPeers = true
	n.mu.Unlock()
	return n.Start()
}

// Move gives a peer that is not running another address on this machine, from its next start on.
func (n *Node) Move() (err error) {
	n.bed.mu.Lock()
	listen, err := n.bed.ports.Take()
	n.bed.mu.Unlock()
	if err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.Addrs, err = transport.Multiaddrs(listen)
	n.place.Listen, n.spec.Listen = listen, n.Addrs
	return err
}

// furnish makes the node's folder, and settles how it starts.
func (n *Node) furnish() (err error) {
	n.spec.Role, n.spec.Listen, n.spec.Consensus = n.Role, n.Addrs, n.place.Consensus
	n.spec.SocketBytes = n.bed.config.SocketBytes
	if len(n.bed.fleet.Hosts) > 0 {
		n.spec.Announce, n.spec.Consensus = n.Addrs, fleet.Everywhere(n.place.Consensus)
		if n.spec.Listen, err = transport.Multiaddrs(fleet.Everywhere(n.place.Listen)); err != nil {
			return err
		}
	}
	if n.Role == localnet.Peer {
		n.spec.NoCaches = n.bed.config.NoCaches
		n.spec.Invitation = n.bed.Invite(record.ForPeers, n.Name)
	}
	if err := home.SetIdentity(n.Dir, n.bed.secret(n.Name)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if n.Role == localnet.Steward {
		if err := home.MarkUnused(n.Dir); err != nil {
			return err
		}
	}
	return home.SetGenesis(n.Dir, n.bed.Genesis)
}

func (n *Node) launch() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if err := n.spec.Save(n.Dir); err != nil {
		return err
	}
	cmd := exec.Command(program, node.Command, n.Dir)
	cmd.Env = localnet.Environ(n.Role, n.bed.config.Peers/max(n.bed.config.Fleet.N, 1))
	l := &life{buried: make(chan struct{})}
	if l.control, err = node.Attach(cmd); err != nil {
		return err
	}
	n.site.dead.Store(false)
	n.releaseSockets()
	err = n.site.enter(func() (err error) {
		l.Process, err = localnet.Start(cmd, n.LogPath())
		return err
	})
	for _, theirs := range cmd.ExtraFiles {
		theirs.Close()
	}
	if err != nil {
		l.control.Close()
		return err
	}
	n.current = l
	n.starts++
	go n.bury(l, cmd)
	return nil
}

// bury waits for a life to end.
func (n *Node) bury(l *life, cmd *exec.Cmd) {
	defer close(l.buried)
	err := l.Wait()
	l.control.Close()
	n.mu.Lock()
	n.current = nil
	n.spentCPU += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	n.mu.Unlock()
	if !l.doomed.Load() {
		n.bed.mu.Lock()
		defer n.bed.mu.Unlock()
		n.bed.crashes = append(n.bed.crashes, fmt.Errorf("%s ended by itself (%v); see %s", n, err, n.LogPath()))
	}
}

func (n *Node) life() *life {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.current
}

// Running reports whether the node has a process on this machine, paused or not.
func (n *Node) Running() bool { return n.life() != nil }

// Starts returns how many times the node has been started.
func (n *Node) Starts() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.starts
}

// PID returns the id of the node's process, or zero if it is not running.
func (n *Node) PID() int {
	if l := n.life(); l != nil {
		return l.Pid
	}
	return 0
}

// Kill ends the node with no warning. On a WAN or on many machines it falls silent too,
// so that no connection is reset and no port is found closed.
func (n *Node) Kill() {
	n.site.dead.Store(true)
	n.end(func(l *life) {
		if n.bed.fleet.N > 1 {
			release, err := deafen(l.Pid)
			if err != nil {
				slog.Warn("a killed node's ports will answer that they are closed", "node", n.Name, "err", err)
			}
			n.mu.Lock()
			n.release = release
			n.mu.Unlock()
		}
		l.Kill()
	})
}

// releaseSockets needs n.mu.
func (n *Node) releaseSockets() {
	if n.release != nil {
		n.release()
		n.release = nil
	}
}

// close leaves nothing of the node but its files.
func (n *Node) close() {
	n.end(func(l *life) { l.Kill() })
	n.mu.Lock()
	defer n.mu.Unlock()
	n.releaseSockets()
}

// Stop ends the node cleanly.
func (n *Node) Stop() { n.end(func(l *life) { l.Stop(stopGrace) }) }

func (n *Node) end(how func(*life)) {
	if l := n.life(); l != nil {
		l.doomed.Store(true)
		how(l)
		<-l.buried
	}
}

// Leave has a peer hand over its seats and copies, then stops it.
func (n *Node) Leave(ctx context.Context) error {
	l := n.life()
	if l == nil {
		return ErrDown
	}
	defer n.Stop()
	return l.control.Leave(ctx)
}

// BeginToLeave has the peer give up its seats, and leaves it running.
func (n *Node) BeginToLeave(ctx context.Context) error {
	l := n.life()
	if l == nil {
		return ErrDown
	}
	go func() { _ = l.control.Leave(ctx) }() // it is not expected to finish
	return nil
}

func (n *Node) Pause() error  { return n.signal(syscall.SIGSTOP) }
func (n *Node) Resume() error { return n.signal(syscall.SIGCONT) }

func (n *Node) signal(s syscall.Signal) error {
	l := n.life()
	if l == nil {
		return ErrDown
	}
	return l.Signal(s)
}

// Control returns the way to look inside the running node.
func (n *Node) Control() (*node.Control, error) {
	l := n.life()
	if l == nil {
		return nil, ErrDown
	}
	return l.control, nil
}

// Tally returns what the node's scripts have done since it last started.
func (n *Node) Tally(ctx context.Context) (node.Tally, error) {
	control, err := n.Control()
	if err != nil {
		return node.Tally{}, err
	}
	return control.Tally(ctx)
}

// Script changes what is wrong with the node. The change outlasts restarts.
func (n *Node) Script(ctx context.Context, change func(*node.Script)) error {
	n.mu.Lock()
	change(&n.spec.Script)
	n.spec.Script.Version++
	script, l := n.spec.Script, n.current
	n.mu.Unlock()
	if l == nil {
		return nil
	}
	return l.control.Follow(ctx, script)
}

// Lie makes a peer tell these lies and no others.
func (n *Node) Lie(ctx context.Context, lies ...liar.Lie) error {
	return n.Script(ctx, func(s *node.Script) { s.Lies = lies })
}
