package gateway

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// pieceBytes is how much of a long reply a reader has to itself.
const pieceBytes = 32 << 10

var errListsFull = fmt.Errorf("%w: this gateway is busy with other long lists", client.ErrRefused)

// bodies bounds the memory of the lists of revisions and of folders that a gateway is sending.
type bodies struct {
	limit int // of the bytes in sending, unless that has only one reply

	mu      sync.Mutex
	sending map[[sha256.Size]byte]*longBody
}

// A longBody is a body of over a chunk, of which all its readers share one copy.
type longBody struct {
	size    int    // never changes
	bytes   []byte // nil once it has had to make room
	readers int
	due     time.Time // when a line of 1 Mbit/s would have carried it to its first reader, and to each later one as far as that has got
}

// A draft is an http.ResponseWriter that keeps the status and the body.
type draft struct {
	verdict
	body bytes.Buffer
}

func (d *draft) Write(p []byte) (int, error) { return d.body.Write(p) }

// sendWritten lets write finish a reply before any of it is sent, so that a slow reader holds nothing that it was made from.
func (l *bodies) sendWritten(w http.ResponseWriter, write func(http.ResponseWriter) error) error {
	d := &draft{verdict: verdict{w.Header(), http.StatusOK}}
	if err := write(d); err != nil {
		return err
	}
	body := bytes.Clone(d.body.Bytes()) // without the buffer's spare room
	return l.sendBody(w, d.status, body, sha256.Sum256(body))
}

// sendBody sends a body, or another that has its sum. It refuses to if it is long and there is no room. The caller must not keep the body meanwhile.
func (l *bodies) sendBody(w http.ResponseWriter, status int, body []byte, sum [sha256.Size]byte) error {
	size := len(body)
	var long *longBody
	if size > proof.MaxBlockBytes {
		if long = l.hold(sum, body); long == nil {
			return errListsFull
		}
		defer l.release(sum, long)
		size = long.size
	}
	w.Header().Set("Content-Length", strconv.Itoa(size))
	if w.WriteHeader(status); long == nil {
		w.Write(body)
		return nil
	}
	// Each piece is a copy, or a reader that stalls would keep the whole body in memory after it had made room.
	piece := make([]byte, pieceBytes)
	for sent, began := 0, time.Now(); sent < size; {
		n := l.copyPiece(piece, long, sent, began)
		if n == 0 {
			panic(http.ErrAbortHandler)
		} else if _, err := w.Write(piece[:n]); err != nil {
			break
		}
		sent += n
	}
	return nil
}

// hold returns the shared copy of a body, or nil if there is no room for it. Bodies that are overdue make room, the most overdue first.
func (l *bodies) hold(sum [sha256.Size]byte, body []byte) *longBody {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.sending[sum] == nil {
		need, first := len(body), sum
		for other, b := range l.sending {
			if need += b.size; first == sum || b.due.Before(l.sending[first].due) {
				first = other
			}
		}
		switch {
		case need <= l.limit || len(l.sending) == 0:
			l.sending[sum] = &longBody{size: len(body), bytes: body, due: time.Now().Add(strangerLimit * time.Duration(1+len(body)/proof.MaxBlockBytes))}
		case time.Now().After(l.sending[first].due):
			l.sending[first].bytes = nil
			delete(l.sending, first)
		default:
			return nil
		}
	}
	l.sending[sum].readers++
	return l.sending[sum]
}

func (l *bodies) release(sum [sha256.Size]byte, b *longBody) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if b.readers--; b.readers == 0 && l.sending[sum] == b {
		delete(l.sending, sum)
	}
}

// copyPiece copies from an offset in a body for a reader that began at some time, and copies nothing if that has had to make room.
func (l *bodies) copyPiece(piece []byte, b *longBody, offset int, began time.Time) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if due := began.Add(strangerLimit * time.Duration(1+offset/proof.MaxBlockBytes)); due.After(b.due) {
		b.due = due
	}
	return copy(piece, b.bytes[min(offset, len(b.bytes)):])
}
