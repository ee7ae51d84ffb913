package transport

import (
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/transport/p2p"
)

// A narrowStream takes so many bytes a second, and keeps to its deadline.
type narrowStream struct {
	p2p.Stream
	rate     int
	deadline time.Time
}

func (s *narrowStream) Close() error                       { return nil }
func (s *narrowStream) SetWriteDeadline(t time.Time) error { s.deadline = t; return nil }

func (s *narrowStream) Write(b []byte) (int, error) {
	if time.Sleep(time.Duration(len(b)) * time.Second / time.Duration(s.rate)); time.Now().After(s.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return len(b), nil
}

// A cohort's seven replies share a line of 1 Mbit/s.
func TestALongFrameIsGivenUpOnlyIfItStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for rate, crosses := range map[int]bool{125_000 / 7: true, 1000: false} {
			o := outbox{sent: new(atomic.Uint64)}
			if o.write(&narrowStream{rate: rate}, make([]byte, 1<<20)); (o.err == nil) != crosses {
				t.Errorf("at %d bytes a second: %v", rate, o.err)
			}
		}
	})
}
