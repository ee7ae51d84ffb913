package transport

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/transport/p2p"
)

const (
	// Frames that fit in batchBytes together are written together.
	batchBytes = 60 << 10
	// A longer frame is written in parts of partBytes, which is a piece with room for its proof.
	partBytes = 80 << 10
	// stallTimeout is how long one such write may take to cross a stream.
	stallTimeout = 20 * time.Second
	// companyWait is how long an unhurried frame waits for another. A busy writer's next round comes within about one sync of a disk.
	companyWait = 10 * time.Millisecond
)

// An outbox queues frames for a stream. It has no goroutine: whoever finds it
// unattended writes for everybody, so frames are batched just when there is a queue.
type outbox struct {
	written func(bytes int) // told of frames that have left the queue, sent or not
	sent    *atomic.Uint64
	overdue func() // must see that flush is called, for unhurried frames that no other has joined

	mu       sync.Mutex
	queue    []outFrame
	attended bool
	waiting  *time.Timer // runs while there are frames and no attendant

	// Only the attendant uses these.
	spare    []outFrame
	deadline time.Time
	err      error
}

// push takes over p, as part of a call. If it returns true, the caller must see that flush is called.
func (o *outbox) push(p outFrame, call uint32) (attend bool) {
	p.frame = numbered(p.frame, call)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queue = append(o.queue, p)
	if !p.unhurried {
		return o.attend()
	}
	if !o.attended && o.waiting == nil {
		o.waiting = time.AfterFunc(companyWait, o.endWait)
	}
	return false
}

// attend reports whether the caller, who holds mu, has become the attendant.
func (o *outbox) attend() (became bool) {
	if o.waiting != nil {
		o.waiting.Stop()
	}
	became, o.attended, o.waiting = !o.attended, true, nil
	return became
}

func (o *outbox) endWait() {
	o.mu.Lock()
	attend := o.attend()
	o.mu.Unlock()
	if attend {
		o.overdue()
	}
}

// flush writes until the queue is empty. After an error it closes s and discards frames.
func (o *outbox) flush(s p2p.Stream) {
	for {
		o.mu.Lock()
		frames := o.queue
		if len(frames) == 0 {
			o.attended = false
			o.mu.Unlock()
			return
		}
		o.queue, o.spare = o.spare[:0], frames
		o.mu.Unlock()

		for rest := frames; len(rest) > 0; {
			var batch outFrame
			batch, rest = nextBatch(rest)
			o.write(s, batch.frame[:batch.borrowed.At])
			o.write(s, batch.borrowed.Bytes)
			o.write(s, batch.frame[batch.borrowed.At:])
			o.written(batch.size())
			pool.Put(batch.frame)
		}
		clear(frames)
	}
}

// nextBatch joins the first few of frames into one pooled buffer.
func nextBatch(frames []outFrame) (batch outFrame, rest []outFrame) {
	count, size := 1, frames[0].size()
	for ; count < len(frames) && size+frames[count].size() <= batchBytes; count++ {
		size += frames[count].size()
	}
	if count == 1 {
		return frames[0], frames[1:]
	}
	batch.frame = pool.Get(size)[:0]
	for _, p := range frames[:count] { // too short to have borrowed anything
		batch.frame = append(batch.frame, p.frame...)
		pool.Put(p.frame)
	}
	return batch, frames[count:]
}

// write allows stallTimeout for each part of a long frame, since the whole may take minutes on a slow line that others share.
func (o *outbox) write(s p2p.Stream, batch []byte) {
	for part := range slices.Chunk(batch, partBytes) {
		if o.err != nil {
			return
		}
		// Moving a deadline is dear, so it is moved a second at a time.
		if time.Until(o.deadline) < stallTimeout {
			o.deadline = time.Now().Add(stallTimeout + time.Second)
			s.SetWriteDeadline(o.deadline)
		}
		o.sent.Add(uint64(len(part)))
		if _, o.err = s.Write(part); o.err != nil {
			s.Close()
		}
	}
}
