// Package node is the program that each of the lab's nodes runs: the shipped
// peer or steward, with hooks through which the lab can make it lie, cut its
// links or set its clock.
//
// A hook with nothing to do costs one atomic load.
package node

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/headroom"
	"lanternpost.org/lanternpost/internal/lab/watch"
	"lanternpost.org/lanternpost/internal/peer"
	"lanternpost.org/lanternpost/internal/steward"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/transport/datagram"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Command is the argument that makes a program run as a node. The next is the node's folder.
const Command = "node"

// A Spec says how a node starts. It is kept in the node's folder.
type Spec struct {
	Role             localnet.Role
	Listen, Announce []string
	Consensus        string
	Invitation       string
	MaxDiskBytes     int64
	NoCaches         bool
	WithoutPeers     bool
	SocketBytes      int // if set, caps the buffers of its UDP sockets
	Script           Script
	Watch            string // if set, the file in which a peer records its steps
	Founder          bool
}

func specPath(dir string) string { return filepath.Join(dir, "lab.json") }

// Save puts s where the node in dir will find it.
func (s *Spec) Save(dir string) error {
	text, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(specPath(dir), text, 0o600)
}

// Intercept runs a node and exits, if the program was started as one. The lab
// starts nodes from its own executable, so main or TestMain calls this first.
func Intercept() {
	if len(os.Args) != 3 || os.Args[1] != Command {
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := run(ctx, os.Args[2])
	asked := ctx.Err() != nil
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "node:", err)
	}
	if err != nil && !asked {
		os.Exit(1)
	}
	os.Exit(0)
}

func run(ctx context.Context, dir string) error {
	var spec Spec
	text, err := os.ReadFile(specPath(dir))
	if err == nil {
		err = json.Unmarshal(text, &spec)
	}
	if err != nil {
		return err
	}
	genesis, err := home.Genesis(dir)
	if err != nil {
		return err
	}
	identity, err := home.Identity(dir)
	if err != nil {
		return err
	}
	headroom.Keep()
	datagram.CapBuffers(spec.SocketBytes)
	log := newLog()
	h := newHooks(ctx, identity, log)
	h.flooder.Network = genesis.Network
	h.stewards = genesis.Stewards
	h.follow(spec.Script)
	if spec.Role == localnet.Steward {
		go serveControl(h)
		return steward.Run(ctx, steward.Config{
			Dir: dir, Genesis: genesis, Listen: spec.Listen, Announce: spec.Announce, ConsensusListen: spec.Consensus, WithoutPeers: spec.WithoutPeers,
			Log: log, Metrics: h.metrics, Now: h.now, WrapHandler: h.wrapHandler, WrapCaller: h.wrapCaller,
		})
	}
	return runPeer(ctx, h, dir, genesis, &spec)
}

func runPeer(ctx context.Context, h *hooks, dir string, genesis *proof.Genesis, spec *Spec) error {
	control := sync.OnceFunc(func() { go serveControl(h) })
	config := peer.Config{
		Dir: dir, Genesis: genesis, Listen: spec.Listen, Announce: spec.Announce,
		Invitation: spec.Invitation, MaxDiskBytes: spec.MaxDiskBytes, Log: h.log, Metrics: h.metrics,
		NoCaches:     spec.NoCaches,
		NewVotingKey: h.newVotingKey, Now: h.now, WrapHandler: h.wrapHandler, WrapCaller: h.wrapCaller,
	}
	if spec.Watch != "" {
		log, err := watch.Open(spec.Watch)
		if err != nil {
			return err
		}
		defer log.Close()
		follower := watch.Follow(log, spec.Founder, h.lacks)
		config.Watcher, config.WrapCaller = follower, func(c rpc.Caller) rpc.Caller { return follower.Wrap(h.wrapCaller(c)) }
	}
	return peer.Serve(ctx, config, func(p *peer.Peer) error {
		h.peer.Store(p)
		h.declareUplink()
		control()
		return p.Run(ctx)
	})
}

// newVotingKey is called while the peer answers nothing.
func (h *hooks) newVotingKey() proof.Secret {
	h.liar.VotingKey = proof.NewSecret()
	return h.liar.VotingKey
}

// newLog logs at the level that LANTERNLAB_LOG names, or else at info.
// The level debug puts more in the logs that a failed run keeps. Neither its gain nor its cost was measured, and no reason for
// the default is recorded. Set it to look into a failure. No journal entry covers it.
func newLog() *slog.Logger {
	var level slog.Level
	if level.UnmarshalText([]byte(os.Getenv("LANTERNLAB_LOG"))) != nil {
		level = slog.LevelInfo
	}
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level}))
}
