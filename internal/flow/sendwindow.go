package flow

import "time"

const (
	// firstSendWindow stays ahead of TCP's slow start, so on a fast line it holds nothing back.
	firstSendWindow = 64 << 10
	// leastSendWindow is two of TLS's records. Seven of these take under two seconds at 1 Mbit/s.
	leastSendWindow = 32 << 10
	mostSendWindow  = 64 << 20
	// sendDelay is above the longest round trip with a receipt's delay, so a window that is this slow still fills its path.
	sendDelay = 500 * time.Millisecond
	// ReceiptBytes is how much a receiver may leave unacknowledged for good.
	ReceiptBytes = 8 << 10
)

// A SendWindow bounds the bytes of one stream that have been written and that its receiver has not acknowledged.
//
// TCP fills whatever queue a line has. On a slow line that can be ten seconds' worth, behind which
// handshakes fail and some streams starve. So this window grows by what is acknowledged
// while bytes take less than sendDelay to cross, and shrinks by half as much while they take longer.
type SendWindow struct {
	grown          int64 // beyond firstSendWindow
	written, acked int64
	probe          int64 // the byte that is being timed, if it is beyond acked
	probedAt       time.Time
	late           bool // that byte is, or the one before it was
}

// Take returns how many of so many bytes may be written now, and counts them as written.
func (w *SendWindow) Take(now time.Time, bytes int) int {
	n := max(min(int64(bytes), firstSendWindow+w.grown-(w.written-w.acked)), 0)
	if w.written += n; w.probe <= w.acked {
		w.probe, w.probedAt = w.written-ReceiptBytes, now
	}
	return int(n)
}

// Acknowledge takes the receiver's word that it has had total bytes, but for no more than were written.
// It returns the stretch of the stream that is newly acknowledged.
func (w *SendWindow) Acknowledge(now time.Time, total int64) (from, to int64) {
	from, to = w.acked, max(min(total, w.written), w.acked)
	if w.probe > from {
		late := now.Sub(w.probedAt) > sendDelay
		w.late = late || w.late && w.probe > to
	}
	if w.late {
		w.grown = max(w.grown-(to-from)/2, leastSendWindow-firstSendWindow)
	} else {
		w.grown = min(w.grown+(to-from), mostSendWindow)
	}
	w.acked = to
	return from, to
}
