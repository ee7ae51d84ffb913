package rpc

import (
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	// SlowestRate, in bytes a second, is the least that counts as moving. It is a 64th
	// of 1 Mbit/s, the slowest line that we serve, since many transfers share a line.
	SlowestRate = 2 << 10

	// spareBytes is allowed to every call, for a proof and for what is ahead of it on a busy line.
	spareBytes = 16 << 10
	// These are generous lengths for a proof, and for one item of a list.
	proofBytes, itemBytes = 4 << 10, 80
)

// errOverrun ends a call whose reply still trickles in when an honest one would have been complete.
var errOverrun = fmt.Errorf("%w in the time that its length allows", ErrUnreachable)

// Longest returns how long a call may take in all, if it carries a proof and so many other bytes. A timeout
// alone is no bound, since it stands still while bytes move, and the other side chooses how many to send.
func Longest(timeout time.Duration, bytes int) time.Duration {
	return timeout + time.Duration(spareBytes+bytes)*time.Second/SlowestRate
}

// callBytes returns about the most that a request and an honest reply to it come to, beyond one proof.
func callBytes(request wire.Message) int {
	reply := wire.MaxMessageBytes
	switch m := request.(type) {
	case *wire.Offer, *wire.Publish, *wire.Errand, *wire.Survey, *wire.KeepSpare:
		reply = 0
	case *wire.AskAcks:
		reply = len(m.Refs) * itemBytes
	case *wire.Query:
		reply = int(m.MaxBytes)
	case *wire.Fetch:
		reply = int(m.MaxBytes)
	case *wire.Guess, *wire.FetchPiece, *wire.CopyPiece, *wire.FetchBlocks:
		reply = wire.PieceBytes
	case *wire.AskSample:
		reply = wire.LeafBytes
	case *wire.Challenge:
		reply = len(m.Holdings) * len(proof.Hash{})
	case *wire.FetchProofs:
		reply = len(m.Refs) * proofBytes
	case *wire.FetchStamped:
		reply = len(m.Refs) * proofBytes
	case *wire.Stamp:
		reply = len(m.Blocks) * proof.MaxPathHashes * len(proof.Hash{})
	case *wire.FetchOrders:
		reply = len(m.Blocks) * proofBytes
	case *wire.Compare:
		reply = min(len(m.Spans), 4) * wire.MaxSpanItems * itemBytes // four long lists are all that a source sends at once
	case *wire.AskStatus:
		reply = wire.MaxSeats * itemBytes
	}
	return len(wire.Append(nil, request)) + reply
}

// Bound returns a view of l on which a call ends as unreachable once it has taken the [Longest] time
// for what it asks. So one node can hold up the task for no longer than a slow line would.
// It discards the answers to requests that were not sent through it.
func Bound(l Link) Link { return &bounded{Link: l} }

type bounded struct {
	Link
	calls []call // unanswered; the first to end comes first
}

type call struct {
	to      proof.Contact
	request wire.Message
	ends    time.Time
}

func (b *bounded) Waiting() int { return len(b.calls) }

func (b *bounded) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	b.ask(to, request, timeout, callBytes(request))
}

func (b *bounded) ask(to proof.Contact, request wire.Message, timeout time.Duration, bytes int) {
	b.calls = append(b.calls, call{to, request, b.Now().Add(Longest(timeout, bytes))})
	slices.SortStableFunc(b.calls, func(x, y call) int { return x.ends.Compare(y.ends) })
	b.Link.Ask(to, request, timeout)
}

func (b *bounded) Next(until time.Time) (Answer, bool) {
	for {
		wake, ending := until, len(b.calls) > 0 && !b.calls[0].ends.After(until)
		if ending {
			wake = b.calls[0].ends
		}
		a, ok := b.Link.Next(wake)
		if !ok && (!ending || b.Err() != nil) {
			return a, false
		} else if !ok {
			a = Answer{From: b.calls[0].to, Request: b.calls[0].request, Err: errOverrun}
		}
		if i := slices.IndexFunc(b.calls, func(c call) bool { return c.request == a.Request && c.to.ID == a.From.ID }); i >= 0 {
			b.calls = slices.Delete(b.calls, i, i+1)
			return a, true
		}
	}
}
