package gateway

import (
	"io"
	"net"
	"net/http"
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
				l := &listener{open: make(map[*conn]struct{}), shed: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "shed"}, []string{"cause"})}
				var served *conn
				var reader net.Conn
				for range maxConnections {
					served = new(conn)
					served.Conn, reader = net.Pipe()
					l.admit(served)
				}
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
