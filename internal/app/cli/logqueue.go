package cli

import (
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	// logPatience is how long a daemon waits for its log, once, when that stalls. It is well within a heartbeat of the public timings.
	logPatience = time.Second
	// maxQueuedLines comes to about a megabyte.
	maxQueuedLines = 4096
)

// A logQueue keeps a daemon going while nobody reads its log, as after Ctrl-S. While the log is read, a line has been
// written when Write returns, so none is lost in a crash. Otherwise lines are queued, and then dropped and counted.
// Its Write takes one call at a time, which is how slog makes them.
type logQueue struct {
	lines   chan logLine
	waiting atomic.Int64 // lines that are queued or being written
	dropped int
	notice  string // the format of a line with a message and a count
}

type logLine struct {
	text    []byte
	written chan struct{}
}

func newLogQueue(out io.Writer, notice string) *logQueue {
	q := &logQueue{lines: make(chan logLine, maxQueuedLines), notice: notice + "\n"}
	go func() {
		for line := range q.lines {
			_, _ = out.Write(line.text) // there is nowhere to report a failure
			q.waiting.Add(-1)
			close(line.written)
		}
	}()
	return q
}

func (q *logQueue) Write(text []byte) (int, error) {
	if q.waiting.Load() == maxQueuedLines {
		q.dropped++
		return len(text), nil
	}
	line := logLine{written: make(chan struct{})}
	if q.dropped > 0 {
		line.text, q.dropped = fmt.Appendf(nil, q.notice, "the log was not being read, so some of it was dropped", q.dropped), 0
	}
	line.text = append(line.text, text...)
	first := q.waiting.Add(1) == 1
	if q.lines <- line; first {
		select {
		case <-line.written:
		case <-time.After(logPatience):
		}
	}
	return len(text), nil
}
