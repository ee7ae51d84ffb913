package node

import (
	"context"
	"errors"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"runtime/pprof"
	"strings"
	"sync/atomic"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

var errNoPeer = errors.New("not a running peer")

// A node takes calls from its parent, and nobody else, on a pair of pipes.
type pipes struct {
	io.ReadCloser
	io.WriteCloser
}

func (p pipes) Close() error { return errors.Join(p.ReadCloser.Close(), p.WriteCloser.Close()) }

// serveControl answers the parent. A node does not outlive it.
func serveControl(h *hooks) {
	server := rpc.NewServer()
	if err := server.RegisterName("Node", &service{h: h}); err != nil {
		panic(err)
	}
	server.ServeConn(pipes{os.NewFile(3, "calls"), os.NewFile(4, "replies")})
	os.Exit(1)
}

// service is the node's side of a Control.
type service struct {
	h       *hooks
	profile atomic.Pointer[os.File]
}

func (s *service) Follow(script Script, _ *bool) error {
	s.h.follow(script)
	return nil
}

func (s *service) Tally(_ bool, tally *Tally) error {
	*tally = s.h.tally()
	return nil
}

func (s *service) Metrics(_ bool, values *map[string]float64) error {
	families, err := s.h.metrics.Gather()
	*values = make(map[string]float64)
	for _, family := range families {
		for _, m := range family.Metric {
			name := strings.TrimPrefix(family.GetName(), "lanternpost_peer_")
			for _, label := range m.Label {
				name += "/" + label.GetValue()
			}
			(*values)[name] = m.GetGauge().GetValue() + m.GetCounter().GetValue()
		}
	}
	return err
}

func (s *service) VotingKey(_ bool, seed *[32]byte) error {
	*seed = s.h.liar.VotingKey.Seed()
	return nil
}

func (s *service) Leave(_ bool, _ *bool) error {
	p := s.h.peer.Load()
	if p == nil {
		return errNoPeer
	}
	return p.Leave(s.h.ctx)
}

func (s *service) Revisions(block proof.BlockID, entries *[]store.Entry) error {
	const limit = 1 << 16
	return s.h.inStore(func(st *store.Store) (err error) {
		*entries, err = st.Revisions(block, proof.Revision{}, limit)
		return err
	})
}

func (s *service) Bytes(ref proof.Ref, data *[]byte) error {
	return s.h.inStore(func(st *store.Store) (err error) {
		*data, err = st.Bytes(ref)
		return err
	})
}

func (s *service) Proof(ref proof.Ref, encoded *[]byte) error {
	return s.h.inStore(func(st *store.Store) error {
		p, err := st.Proof(ref)
		if err == nil {
			*encoded = codec.Encode(p)
		}
		return err
	})
}

func (s *service) StartProfile(path string, _ *bool) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return errors.Join(err, file.Close())
	}
	s.profile.Store(file)
	return nil
}

func (s *service) StopProfile(_ bool, _ *bool) error {
	pprof.StopCPUProfile()
	return s.profile.Swap(nil).Close()
}

// A Control is the parent's end of the pipes to one run of a node.
type Control struct{ client *rpc.Client }

// Attach gives cmd its ends of the pipes, in ExtraFiles. Close those once it has started.
func Attach(cmd *exec.Cmd) (*Control, error) {
	theirCalls, calls, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	replies, theirReplies, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, theirCalls.Close(), calls.Close())
	}
	cmd.ExtraFiles = []*os.File{theirCalls, theirReplies}
	return &Control{rpc.NewClient(pipes{replies, calls})}, nil
}

// Close hangs up, which ends the node.
func (c *Control) Close() error { return c.client.Close() }

// call gives up when ctx is done, even on a paused node whose pipe is full.
// The node still gets the call when it wakes.
func call[R any](ctx context.Context, c *Control, method string, argument any) (R, error) {
	reply, done := new(R), make(chan error, 1)
	go func() { done <- c.client.Call("Node."+method, argument, reply) }()
	select {
	case err := <-done:
		return *reply, err
	case <-ctx.Done():
		return *new(R), ctx.Err()
	}
}

// Follow puts a script in force.
func (c *Control) Follow(ctx context.Context, script Script) error {
	_, err := call[bool](ctx, c, "Follow", script)
	return err
}

// Tally returns what the node's scripts have done.
func (c *Control) Tally(ctx context.Context) (Tally, error) {
	return call[Tally](ctx, c, "Tally", true)
}

// Metrics returns a node's metrics. A peer's have short names, such as "sent_bytes_total/repair".
func (c *Control) Metrics(ctx context.Context) (map[string]float64, error) {
	return call[map[string]float64](ctx, c, "Metrics", true)
}

// VotingKey returns the secret that an honest peer would never give away.
func (c *Control) VotingKey(ctx context.Context) (proof.Secret, error) {
	seed, err := call[[32]byte](ctx, c, "VotingKey", true)
	return proof.SecretFromSeed(seed), err
}

// Leave returns once the peer has handed over its seats and copies.
func (c *Control) Leave(ctx context.Context) error {
	_, err := call[bool](ctx, c, "Leave", true)
	return err
}

// Revisions returns what the peer's store has of a block, newest first, whatever the peer tells others.
func (c *Control) Revisions(ctx context.Context, block proof.BlockID) ([]store.Entry, error) {
	return call[[]store.Entry](ctx, c, "Revisions", block)
}

// Bytes reads a revision from the peer's disk.
func (c *Control) Bytes(ctx context.Context, ref proof.Ref) ([]byte, error) {
	return call[[]byte](ctx, c, "Bytes", ref)
}

// Proof reads a revision's proof from the peer's disk. It is not verified.
func (c *Control) Proof(ctx context.Context, ref proof.Ref) (*proof.Proof, error) {
	encoded, err := call[[]byte](ctx, c, "Proof", ref)
	if err != nil {
		return nil, err
	}
	p := new(proof.Proof)
	return p, codec.Decode(encoded, p)
}

// StartProfile has the node write a CPU profile to path, until StopProfile.
func (c *Control) StartProfile(ctx context.Context, path string) error {
	_, err := call[bool](ctx, c, "StartProfile", path)
	return err
}

// StopProfile returns once the profile is complete.
func (c *Control) StopProfile(ctx context.Context) error {
	_, err := call[bool](ctx, c, "StopProfile", true)
	return err
}
