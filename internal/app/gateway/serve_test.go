package gateway

import (
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lanternpost.org/lanternpost/proof"
)

func TestAFullServerShedsSlowReadersHoweverAReplyIsCutUp(t *testing.T) {
	const tlsRecord, block = 16 << 10, proof.MaxBlockBytes
	for name, c := range map[string]struct {
		piece           int
		perBlock, pause time.Duration // of the reader, and of the server after each piece
		apart, shed     bool          // apart makes each piece a reply
	}{
		"slow over chunks":        {piece: block, perBlock: time.Minute, shed: true},
		"slow over a long list":   {piece: pieceBytes, perBlock: time.Minute, shed: true},
		"slow over TLS":           {piece: tlsRecord, perBlock: time.Minute, shed: true},
		"in time over chunks":     {piece: block - 1, perBlock: 9 * time.Second},
		"in time over TLS":        {piece: tlsRecord, perBlock: 9 * time.Second},
		"behind a slow server":    {piece: pieceBytes, perBlock: 9 * time.Second, pause: time.Minute},
		"slow over short replies": {piece: pieceBytes, perBlock: time.Minute, apart: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l, served, reader := fullListener()
				gone := make(chan struct{})
				go func() {
					defer close(gone)
					for err := error(nil); err == nil; {
						time.Sleep(c.perBlock / (block / tlsRecord))
						_, err = io.CopyN(io.Discard, reader, tlsRecord)
					}
				}()
				var err error
				for sent, piece := 0, make([]byte, c.piece); sent < 3*block && err == nil; sent += c.piece {
					if _, err = served.Write(piece); c.apart {
						l.track(served, http.StateIdle)
						l.track(served, http.StateActive)
					}
					time.Sleep(c.pause)
				}
				if shed := err != nil; shed != c.shed {
					t.Errorf("shed is %v, want %v", shed, c.shed)
				}
				served.Close()
				<-gone
			})
		})
	}
}

// A socket is a connection whose send buffer is full. As in Linux, a new write takes whatever room
// there is, but one that is blocked wakes only when a third of the buffer is free.
type socket struct {
	net.Conn
	read     func() int // how much the reader has taken so far
	sent     int
	deadline time.Time
	closed   atomic.Bool
}

func (s *socket) SetWriteDeadline(t time.Time) error { s.deadline = t; return nil }
func (s *socket) Close() error                       { s.closed.Store(true); return nil }

func (s *socket) Write(b []byte) (n int, _ error) {
	const bufferBytes = 4 << 20
	for {
		taken := min(len(b)-n, s.read()-s.sent)
		if n, s.sent = n+taken, s.sent+taken; n == len(b) {
			return n, nil
		}
		for s.read()-s.sent < bufferBytes/3 {
			if time.Sleep(10 * time.Millisecond); s.closed.Load() {
				return n, net.ErrClosed
			} else if !time.Now().Before(s.deadline) {
				return n, os.ErrDeadlineExceeded
			}
		}
	}
}

func TestAFullServerGoesByAReadersPaceWhateverTheKernelBuffers(t *testing.T) {
	const window = 256 << 10 // the reader's kernel asks for so much at a time
	for _, piece := range []int{16 << 10, proof.MaxBlockBytes} {
		for perSecond, shedWithin := range map[int]time.Duration{0: 11 * time.Second, 40_000: 20 * time.Second, 90_000: 90 * time.Second, 105_000: 0, 135_000: 0} {
			synctest.Test(t, func(t *testing.T) {
				l, served, _ := fullListener()
				began := time.Now()
				l.mu.Lock()
				served.Conn = &socket{Conn: served.Conn, read: func() int { return int(time.Since(began).Seconds()*float64(perSecond)) / window * window }}
				l.mu.Unlock()
				var err error
				for b := make([]byte, piece); err == nil && time.Since(began) < 10*time.Minute; {
					_, err = served.Write(b)
				}
				if took := time.Since(began); err != nil && took > shedWithin || err == nil && shedWithin > 0 {
					t.Errorf("writes of %d bytes to a reader of %d a second give %v after %v", piece, perSecond, err, took)
				}
				l.track(served, http.StateClosed)
			})
		}
	}
}

func TestAPauseWhileThereWasRoomDoesNotCutOffAReaderThatKeepsPace(t *testing.T) {
	const pause, perSecond = 40 * time.Second, 150_000
	for _, piece := range []int{16 << 10, proof.MaxBlockBytes} {
		synctest.Test(t, func(t *testing.T) {
			l, served, _ := fullListener()
			began := time.Now()
			var other *conn
			for c := range l.open {
				if c != served {
					other = c
				}
			}
			l.track(other, http.StateClosed) // there is room until it is back
			served.Conn = &socket{Conn: served.Conn, read: func() int { return int(max(time.Since(began)-pause, 0).Seconds() * perSecond) }}
			time.AfterFunc(pause+10*time.Second, func() { l.admit(other) })
			for b := make([]byte, piece); time.Since(began) < 5*time.Minute; {
				if _, err := served.Write(b); err != nil {
					t.Errorf("writes of %d bytes give %v after %v", piece, err, time.Since(began))
					break
				}
			}
			l.track(served, http.StateClosed)
		})
	}
}

// fullListener returns a listener that has no room, with both ends of one of its connections.
func fullListener() (l *listener, served *conn, reader net.Conn) {
	l = &listener{open: make(map[*conn]struct{}), bySite: make(map[netip.Prefix]int), shed: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "shed"}, []string{"cause"})}
	for range maxConnections {
		served = new(conn)
		served.Conn, reader = net.Pipe()
		l.admit(served)
	}
	return l, served, reader
}
