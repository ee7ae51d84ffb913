package peer

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/disk"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A failingFolder fails every sync of its log while it is told to.
type failingFolder struct {
	*disk.Folder
	fails *atomic.Bool
}

type failingFile struct {
	seglog.File
	fails *atomic.Bool
}

func (f failingFolder) Open(name string) (seglog.File, int64, error) {
	file, size, err := f.Folder.Open(name)
	return failingFile{file, f.fails}, size, err
}

func (f failingFile) Sync() error {
	if f.fails.Load() {
		return syscall.EIO
	}
	return f.File.Sync()
}

// A served is a peer under Serve, which has voted for one proposal.
type served struct {
	*testing.T
	*Peer
	starts     chan *Peer
	syncsFail  atomic.Bool
	votingKeys atomic.Int64
	voted      proof.Verified
}

func serve(t *testing.T) *served {
	s, net := &served{T: t, starts: make(chan *Peer, 100)}, prooftest.New(3, 4)
	openFolder = func(dir string, o store.Options) (*store.Store, error) {
		if o.ReadOnly {
			return store.Open(dir, o)
		}
		return store.OpenOn(failingFolder{disk.New(dir), &s.syncsFail}, o)
	}
	genesis := *net.Genesis
	genesis.Timing.Lease, genesis.Timing.Heartbeat = proof.Duration(time.Second), proof.Duration(time.Second/10)
	c := Config{Dir: t.TempDir(), Genesis: &genesis, NewVotingKey: func() proof.Secret { s.votingKeys.Add(1); return proof.NewSecret() }}
	ctx, ended := t.Context(), make(chan error)
	go func() { ended <- Serve(ctx, c, func(p *Peer) error { s.starts <- p; return p.Run(ctx) }) }()
	t.Cleanup(func() {
		if err := <-ended; err != nil && !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
		openFolder = store.Open
	})
	s.awaitStart()
	var err error
	s.voted, err = net.Verifier().Verify(net.Seat(proof.Prefix{}).Commit("atlas", 1, []byte("draft")), net.Now)
	s.must(err)
	s.must(s.store.AddPending(&s.voted.Proof().Proposal, []byte("draft")), s.store.Sync())
	return s
}

func (s *served) must(errs ...error) {
	s.Helper()
	if err := errors.Join(errs...); err != nil {
		s.Fatal(err)
	}
}

// awaitStart fails unless the next start is the same peer, on the same store, and can hand over its vote.
func (s *served) awaitStart() {
	s.Helper()
	last := s.Peer
	select {
	case s.Peer = <-s.starts:
	case <-time.After(time.Minute):
		s.Fatal("the peer has not started")
	}
	if last == nil {
		return
	}
	bytes, err := s.store.Bytes(s.voted.Ref())
	if s.ID() != last.ID() || s.store.ID() != last.store.ID() || string(bytes) != "draft" {
		s.Fatalf("it has another id, or has lost its vote: %v", err)
	}
}

func (s *served) failTheSyncOfItsProof() {
	_, err := s.store.AddProof(s.voted, nil)
	s.must(err)
	s.syncsFail.Store(true)
	if _ = s.store.SetNote("any", []byte{1}); s.store.Sync() == nil {
		s.Fatal("the sync has not failed")
	}
}

func TestAPeerWhoseSyncsFailServesWhatItHasAndWritesOnceTheyWork(t *testing.T) {
	s := serve(t)
	first := s.store
	s.failTheSyncOfItsProof()
	for _, want := range []time.Duration{time.Second, 2 * time.Second} {
		if s.awaitStart(); s.rest != want || !s.store.Full() || s.store.Health() != store.Unwritable {
			t.Fatalf("it rests for %v, and %v", s.rest, s.store.Health())
		}
	}
	s.syncsFail.Store(false)
	s.awaitStart()
	_, err := s.store.AddProof(s.voted, nil)
	s.must(err, s.store.Sync())
	if first.Sync() == nil {
		t.Error("a caller of the first store is told that its write is durable")
	}
	if n := s.votingKeys.Load(); n != 4 {
		t.Errorf("four starts have had %d voting keys", n)
	}
	if !slices.ContainsFunc(s.findings.List(), func(f findings.Finding) bool { return f.Kind == findings.Corruption }) {
		t.Error("the disk is not reported")
	}
}

func TestARestEndsOnceTheDiskIsSeenToWorkAgain(t *testing.T) {
	slow.Test(t)
	real := trySync
	t.Cleanup(func() { trySync = real })
	var probes atomic.Int64
	trySync = func(dir string) error {
		if probes.Add(1) == 1 {
			return syscall.EIO
		}
		return real(dir)
	}
	genesis := *prooftest.New(3, 4).Genesis
	genesis.Timing.Lease, genesis.Timing.Heartbeat = proof.Duration(time.Second), proof.Duration(time.Second/10)
	c, l := Config{Dir: t.TempDir(), Genesis: &genesis}, new(lineage)
	first, err := l.open(c, 0)
	if err != nil {
		t.Fatal(err)
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	if err := first.Run(stopped); err != nil {
		t.Fatal(err)
	}
	l.follow(first)
	resting, err := l.open(c, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := resting.Run(ctx); !errors.Is(err, ErrStartAnew) || probes.Load() != 2 {
		t.Errorf("the rest has ended with %v, after %d probes", err, probes.Load())
	}
}

// To a store, the files of a disk that has been mounted again are copies.
func TestAPeerWhoseStoreIsReplacedByAWholeCopyStartsAnewOnIt(t *testing.T) {
	s := serve(t)
	dir := home.StorePath(s.config.Dir)
	names, err := os.ReadDir(dir)
	s.must(err)
	for _, name := range names {
		if path := dir + "/" + name.Name(); strings.HasSuffix(path, ".log") {
			bytes, err := os.ReadFile(path)
			s.must(err, os.WriteFile(dir+"/copy", bytes, 0o600), os.Rename(dir+"/copy", path))
		}
	}
	if s.awaitStart(); s.rest != 0 {
		t.Errorf("after one fault it rests for %v", s.rest)
	}
	s.must(s.store.SetNote("any", []byte{1}), s.store.Sync())
}
