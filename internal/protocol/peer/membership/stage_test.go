package membership

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A stage is an agent that is running, and four scripted stewards. It needs synctest's clock.
type stage struct {
	*Agent
	net   *prooftest.Network
	route wire.Route

	mu       sync.Mutex
	leases   [4]*wire.Lease // what each steward says; nil is silence
	marks    []uint64       // in the heartbeats
	enrolled []proof.StoreID
	saved    []wire.Route // as a restart would find them

	savedDirectory *directory.Saved
	saves          int
	writeFile      func() error                               // if set, it is the disk that routes are saved on
	directory      func(*wire.FetchDirectory) *wire.Directory // if set, the stewards' answer

	// list, if set, answers a request for a page of the registry, after some time. Nil is silence.
	list func(steward proof.Key, after uint64) (wire.Message, time.Duration)
}

// replyTime is how long a steward takes.
const replyTime = 100 * time.Millisecond

func newStage(t *testing.T) *stage { return newStageOn(t, storetest.NewDisk(proof.StoreID{1}).Open()) }

func newStageOn(t *testing.T, disk *store.Store, edits ...func(*Config)) *stage {
	s := &stage{net: prooftest.New(5, 7)}
	seated, began := s.net.Seat(proof.Prefix{}), time.Now()
	ch := seated.Charter.Charter
	ch.Members[0].Store, ch.Term, ch.Since = disk.ID(), s.net.NextTerm(), s.net.NextTerm()
	s.route.Charter = proof.SignedCharter{Charter: ch, Anchor: s.net.Epoch(ch.Hash())[0]}
	s.Agent = New(Config{
		Identity: seated.Identities[0], Caller: s, Log: slog.New(slog.DiscardHandler),
		SaveRoutes: s.saveRoutes, Directory: directory.NewReplica(s.net.Verifier()),
		Addrs: func() []string { return nil }, Moved: func(*proof.Charter) {},
		Member: cohort.NewMember(cohort.Config{
			ID: ch.Members[0].ID, VotingKey: seated.VotingKeys[0], Store: disk, Verifier: s.net.Verifier(),
			Uptime: func() time.Duration { return time.Since(began) },
			Pull:   func(rpc.Link, proof.Prefix) cohort.Pull { return noPull{} },
		}),
	})
	for _, edit := range edits {
		edit(&s.Config)
	}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { rpc.Run(ctx, s, func(task rpc.Task) { s.Run(task) }) })
	t.Cleanup(func() {
		stop()
		running.Wait()
	})
	return s
}

func (s *stage) saveRoutes(routes []wire.Route, saved *directory.Saved) error {
	s.mu.Lock()
	write := s.writeFile
	s.mu.Unlock()
	if write != nil {
		if err := write(); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.saved, s.saves = routes, s.saves+1; saved != nil {
		s.savedDirectory = saved
	}
	return nil
}

// noPull is enough for a first term, which takes over from nobody.
type noPull struct{ cohort.Pull }

func (noPull) Relax(bool)            {}
func (noPull) Resume() time.Duration { return 0 }

func (s *stage) Go(to proof.Contact, request wire.Message, _ time.Duration, done func(wire.Message, error)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var lease *wire.Lease // neighbours are silent
	if seat := s.net.Genesis.Stewards.Seat(to.ID); seat >= 0 {
		lease = s.leases[seat]
	}
	var reply wire.Message
	took := replyTime
	switch r := request.(type) {
	case *wire.ListCollections:
		if s.list != nil {
			reply, took = s.list(to.ID, r.After)
		}
	case *wire.Heartbeat:
		reply, s.marks = lease, append(s.marks, r.Mark)
	case *wire.FetchSeat:
		reply = &wire.Seat{Route: s.route}
	case *wire.FetchDirectory:
		if s.directory != nil {
			reply = s.directory(r)
		}
	case *wire.Submit:
		if enrol, ok := r.Tx.Body.(*record.Enrol); ok {
			s.enrolled = append(s.enrolled, enrol.Store)
		}
	}
	time.AfterFunc(took, func() {
		if lease == nil || reply == nil {
			done(nil, rpc.ErrUnreachable)
		} else {
			done(reply, nil)
		}
	})
}

// say has the stewards give these replies for a while. Any that are left out are silent.
func (s *stage) say(d time.Duration, leases ...*wire.Lease) {
	s.mu.Lock()
	s.leases = [4]*wire.Lease{}
	copy(s.leases[:], leases)
	s.mu.Unlock()
	time.Sleep(d)
	synctest.Wait()
}

func (s *stage) isOpen() bool {
	standing, _ := s.Member.Standing(proof.BlockID{})
	return standing.Open
}
