package quorum_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// A heldLink stops its read, unfinished, when the first copy is about to arrive.
type heldLink struct {
	rpc.Link
	hold func()
}

func (l heldLink) Next(until time.Time) (rpc.Answer, bool) {
	a, ok := l.Link.Next(until)
	if _, isCopy := a.Reply.(*wire.Copy); isCopy {
		l.hold()
	}
	return a, ok
}

// The cohort is next door, but so many reads at once make every copy take over a second.
func TestABurstOfLargeReadsFetchesFewBlocksTwice(t *testing.T) {
	const reads = 64
	f := newFarCohort(proof.MaxBlockBytes)
	client := quorum.NewClient(f.net.Verifier(), 8, nil)
	if _, err := client.Learn(routeTo(f.cohort)); err != nil {
		t.Fatal(err)
	}
	var fetches atomic.Int32
	script := func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if _, isFetch := request.(*wire.Fetch); isFetch {
			fetches.Add(1)
			return f.newest, 1500 * time.Millisecond
		}
		head, _ := f.answer(to, &wire.Query{})
		return head, time.Millisecond
	}

	var all sync.WaitGroup
	release := make(chan struct{})
	for i := range reads {
		held := make(chan struct{})
		hold := sync.OnceFunc(func() { close(held); <-release })
		start := f.net.Now.Std().Add(time.Duration(i) * 10 * time.Second) // so that each is cold
		all.Go(func() {
			defer hold()
			link := heldLink{rpctest.NewLink(start, time.Minute, script), hold}
			if _, err := client.Read(link, quorum.Read{Block: f.newest.Proof.Proposal.Block()}); err != nil {
				t.Error(err)
			}
		})
		<-held
	}
	close(release)
	all.Wait()
	if got := fetches.Load(); got > reads*3/2 {
		t.Errorf("%d reads made %d fetches", reads, got)
	}
}
