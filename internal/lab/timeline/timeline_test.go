package timeline_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/lab/timeline"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// echo answers after as long as the timeout, with a piece whose one byte is the index that was asked for.
type echo struct{}

func (echo) Go(_ proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	time.Sleep(timeout)
	if m, ok := request.(*wire.FetchPiece); ok {
		done(&wire.Piece{Bytes: []byte{byte(m.Index)}}, nil)
	} else {
		done(new(wire.Located), nil)
	}
}

func TestAReadsTimeIsDividedAtTheRequestThatBroughtItsLastNewBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		var line, quick timeline.Timeline
		ask := func(m wire.Message, takes time.Duration) {
			line.Wrap(echo{}).Go(proof.Contact{}, m, takes, func(wire.Message, error) {})
		}
		ask(new(wire.Query), time.Second) // before the read
		line.Begin()
		ask(new(wire.Locate), 10*ms)
		ask(&wire.FetchPiece{Index: 0}, 20*ms)
		ask(&wire.FetchPiece{Index: 1}, 30*ms)
		ask(&wire.FetchPiece{Index: 0}, 40*ms)
		line.End("atlas")
		quick.Begin()
		quick.End("quick")
		var slowest timeline.Slowest
		slowest.Add(&quick)
		slowest.Add(&line)
		if got := slowest.String(); !strings.HasPrefix(got, "100 ms: atlas; route 10; detour 20; transfer 30; heads 40\n") {
			t.Error(got)
		}
	})
}
