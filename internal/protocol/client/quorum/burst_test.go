package quorum_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// A heldLink stops its read, unfinished, when the first bytes are about to arrive.
type heldLink struct {
	rpc.Link
	hold func()
}

func (l heldLink) Next(until time.Time) (rpc.Answer, bool) {
	a, ok := l.Link.Next(until)
	if c, isCopy := a.Reply.(*wire.Copy); isCopy && c.HasBytes() || rpc.Is[*wire.Piece](a.Reply) {
		l.hold()
	}
	return a, ok
}

// The cohort is next door, but so many reads at once make all bytes take over a second.
// A reader who has seen them come quickly asks for whole blocks, and a new one for pieces.
func TestABurstOfLargeReadsFetchesFewBlocksTwice(t *testing.T) {
	for _, warm := range []bool{false, true} {
		burst(t, warm)
	}
}

func burst(t *testing.T, warm bool) {
	const reads = 64
	f := newFarCohort(proof.MaxBlockBytes)
	client := quorum.NewClient(f.net.Verifier(), 8, nil)
	if _, err := client.Learn(routeTo(f.cohort)); err != nil {
		t.Fatal(err)
	}
	for i := 0; warm && i < 1000; i++ {
		client.Peers().Delivered(proof.MaxBlockBytes, time.Millisecond, 5*time.Millisecond)
	}
	pieces := piece.Cut(&f.newest.Proof.Proposal, f.newest.Bytes)
	var fetched atomic.Int64
	script := func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		switch r := request.(type) {
		case *wire.Fetch:
			if r.MaxBytes < proof.MaxBlockBytes {
				return &wire.Copy{Proof: f.newest.Proof}, time.Millisecond
			}
			fetched.Add(proof.MaxBlockBytes)
			return f.newest, 1500 * time.Millisecond
		case *wire.FetchPiece:
			fetched.Add(wire.PieceBytes)
			return pieces[r.Index], 1500 * time.Millisecond
		}
		head, _ := f.answer(to, &wire.Query{})
		return head, time.Millisecond
	}

	var all sync.WaitGroup
	release := make(chan struct{})
	for range reads {
		held := make(chan struct{})
		hold := sync.OnceFunc(func() { close(held); <-release })
		all.Go(func() {
			defer hold()
			link := heldLink{rpctest.NewLink(f.net.Now.Std(), time.Minute, script), hold}
			if _, err := client.Read(link, quorum.Read{Block: f.newest.Proof.Proposal.Block()}); err != nil {
				t.Error(err)
			}
		})
		<-held
	}
	close(release)
	all.Wait()
	if got := fetched.Load() >> 20; got > reads*5/4 {
		t.Errorf("warm is %v: %d reads fetched %d MiB", warm, reads, got)
	}
}
