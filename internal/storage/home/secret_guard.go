package home

import (
	"io"
	"sync"
)

// A SecretError names the secret that a [Guard] has found.
type SecretError string

func (e SecretError) Error() string { return "it holds " + string(e) }

const (
	guardBytes = 128 << 10
	// heldBackBytes is more than SecretIn looks at around one label, so no part of a secret is given out before it is known.
	heldBackBytes = 3 * KeyHeadBytes
)

var guardBuffers = sync.Pool{New: func() any { return new([guardBytes]byte) }}

// Guard returns a reader of the same bytes, which fails with a [SecretError] before it gives any part of a secret that [SecretIn] knows.
// If r fails, the bytes that were held back are not given.
func Guard(r io.Reader, paths ...string) io.Reader {
	return &guard{from: r, paths: paths, buffer: guardBuffers.Get().(*[guardBytes]byte)}
}

type guard struct {
	from  io.Reader
	paths []string // until the first bytes have been looked at

	buffer              *[guardBytes]byte
	given, cleared, end int // in buffer
	err                 error
}

func (g *guard) Read(p []byte) (int, error) {
	for g.given == g.cleared {
		if g.err != nil {
			if g.buffer != nil {
				guardBuffers.Put(g.buffer)
				g.buffer = nil
			}
			return 0, g.err
		}
		g.fill()
	}
	n := copy(p, g.buffer[g.given:g.cleared])
	g.given += n
	return n, nil
}

// fill reads until it has more than it must hold back, so that a slow source is passed on as it comes.
func (g *guard) fill() {
	g.given, g.cleared, g.end = 0, 0, copy(g.buffer[:], g.buffer[g.cleared:g.end])
	for g.end < 2*heldBackBytes && g.err == nil {
		var n int
		n, g.err = g.from.Read(g.buffer[g.end:])
		g.end += n
	}
	if what := SecretIn(g.buffer[:g.end], g.paths...); what != "" {
		g.err = SecretError(what)
	} else if g.paths = nil; g.err == nil {
		g.cleared = g.end - heldBackBytes
	} else if g.err == io.EOF {
		g.cleared = g.end
	}
}
