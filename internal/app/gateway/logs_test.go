package gateway

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A slowReader takes nothing until it is let go.
type slowReader struct {
	*httptest.ResponseRecorder
	letGo chan struct{}
	ended chan error
	body  weak.Pointer[byte] // of the reply that was made for it
}

func (r *slowReader) Write(b []byte) (int, error) {
	<-r.letGo
	return r.ResponseRecorder.Write(b)
}

// sendSlowly begins to send a new reply, which is one letter many times.
func sendSlowly(l *logs, letter byte, size int) *slowReader {
	r := &slowReader{ResponseRecorder: httptest.NewRecorder(), letGo: make(chan struct{}), ended: make(chan error, 1)}
	go func() {
		defer func() {
			if err, ok := recover().(error); ok {
				r.ended <- err
			}
		}()
		body := bytes.Repeat([]byte{letter}, size)
		r.body = weak.Make(&body[0])
		r.ended <- l.send(r, &logReply{body: body, sum: sha256.Sum256(body)})
	}()
	synctest.Wait()
	return r
}

func TestSlowReadersOfLongLogsShareOneCopyWithinALimit(t *testing.T) {
	const long = proof.MaxBlockBytes + 1
	synctest.Test(t, func(t *testing.T) {
		l := newLogs(long)
		finish := func(what string, r *slowReader, size int, want error) {
			close(r.letGo)
			if err := <-r.ended; !errors.Is(err, want) || err == nil && r.Body.Len() != size {
				t.Errorf("%s: %d bytes, and the error %v", what, r.Body.Len(), err)
			}
		}
		first, second := sendSlowly(l, 'a', long), sendSlowly(l, 'a', long)
		if runtime.GC(); second.body.Value() != nil {
			t.Error("the second reader has a copy of its own")
		}
		finish("another long log", sendSlowly(l, 'b', long), 0, errListsFull)
		finish("a short log", sendSlowly(l, 'b', long-1), long-1, nil)
		finish("the second reader", second, long, nil)

		time.Sleep(3 * strangerLimit)
		next := sendSlowly(l, 'b', long)
		if runtime.GC(); first.body.Value() != nil {
			t.Error("a log that has made room is still in memory")
		}
		finish("the reader that was overdue", first, 0, http.ErrAbortHandler)
		finish("the reader that took its place", next, long, nil)
		finish("a log that is over the limit by itself", sendSlowly(l, 'c', 2*long), 2*long, nil)
		if len(l.sending) > 0 {
			t.Errorf("%d logs are left", len(l.sending))
		}
	})
}

func TestLogsAreSharedIfOnlyTheirStampsDiffer(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort := net.Seat(proof.Prefix{})
	sumOf := func(seq uint64, stamped, anchored bool) [sha256.Size]byte {
		p := cohort.Commit("atlas", seq, nil)
		if stamped {
			net.Stamp(p)
		}
		reply, err := newLogReply([]*client.Block{{Proof: p, Anchored: anchored}})
		if err != nil {
			t.Fatal(err)
		}
		return reply.sum
	}
	sum := sumOf(1, true, true)
	if sum != sumOf(1, true, true) {
		t.Error("two members' stamps make two logs")
	}
	if sum == sumOf(2, true, true) || sum == sumOf(1, false, true) || sum == sumOf(1, true, false) {
		t.Error("one log stands in for another")
	}
}

func TestFewHistoriesAreFetchedAtOnceAndThoseWhoWaitShareTheNext(t *testing.T) {
	for blocks, want := range map[int]struct{ atOnce, inAll int32 }{1: {1, 2}, 60: {logsAtOnce, 60}} {
		synctest.Test(t, func(t *testing.T) {
			l, answer := newLogs(0), make(chan struct{})
			var fetches atomic.Int32
			var readers sync.WaitGroup
			for i := range 60 {
				readers.Go(func() {
					l.read(t.Context(), logKey{name: fmt.Sprint(i % blocks)}, func(o client.LogOptions) ([]*client.Block, error) {
						o.Long(t.Context())
						fetches.Add(1)
						<-answer
						return nil, client.ErrAbsent
					})
				})
				synctest.Wait()
			}
			atOnce := fetches.Load()
			close(answer)
			if readers.Wait(); atOnce != want.atOnce || fetches.Load() != want.inAll {
				t.Errorf("60 readers of %d blocks made %d fetches, %d of them at once", blocks, fetches.Load(), atOnce)
			}
		})
	}
}

func TestLogsOfSilentCohortsDoNotHoldUpOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, answer := newLogs(0), make(chan struct{})
		defer close(answer)
		var fetches atomic.Int32
		for i := range 60 {
			go l.read(t.Context(), logKey{name: fmt.Sprint(i)}, func(client.LogOptions) ([]*client.Block, error) {
				fetches.Add(1)
				<-answer
				return nil, client.ErrRefused
			})
		}
		if synctest.Wait(); fetches.Load() != 60 {
			t.Errorf("%d of 60 logs have been begun", fetches.Load())
		}
	})
}

func TestALateReaderOfALogIsNotCutOffForAnEarlierOnesTime(t *testing.T) {
	const long = proof.MaxBlockBytes + 1
	synctest.Test(t, func(t *testing.T) {
		l := newLogs(long)
		first := sendSlowly(l, 'a', long)
		time.Sleep(3 * strangerLimit)
		late, other := sendSlowly(l, 'a', long), sendSlowly(l, 'b', long)
		for _, r := range []*slowReader{first, late, other} {
			close(r.letGo)
		}
		if err := <-late.ended; err != nil || late.Body.Len() != long {
			t.Errorf("it got %d bytes, and the error %v", late.Body.Len(), err)
		}
	})
}
