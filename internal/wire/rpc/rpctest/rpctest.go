// Package rpctest runs protocol code against scripted nodes, in made-up time.
package rpctest

import (
	"context"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Never is longer than any call waits.
const Never = 24 * time.Hour

// A Script returns a node's reply and how long it takes.
type Script func(to proof.Contact, request wire.Message) (wire.Message, time.Duration)

// A Link is an rpc.Link whose time passes only while it waits.
type Link struct {
	// Moving says that every reply is on its way for as long as it takes, so that only one that Never comes times out.
	Moving bool

	script   Script
	now, end time.Time
	arrivals []arrival
}

type arrival struct {
	at time.Time
	rpc.Answer
}

// NewLink returns a link that starts at now and ends after limit.
func NewLink(now time.Time, limit time.Duration, script Script) *Link {
	return &Link{script: script, now: now, end: now.Add(limit)}
}

func (l *Link) Waiting() int   { return len(l.arrivals) }
func (l *Link) Now() time.Time { return l.now }

func (l *Link) Err() error {
	if l.now.After(l.end) {
		return context.DeadlineExceeded
	}
	return nil
}

func (l *Link) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	reply, delay := l.script(to, request)
	a := arrival{l.now.Add(delay), rpc.NewAnswer(to, request, reply, nil)}
	if delay > timeout && (!l.Moving || delay >= Never) {
		a = arrival{l.now.Add(timeout), rpc.NewAnswer(to, request, nil, rpc.ErrUnreachable)}
	}
	l.arrivals = append(l.arrivals, a)
	slices.SortStableFunc(l.arrivals, func(a, b arrival) int { return a.at.Compare(b.at) })
}

func (l *Link) Next(until time.Time) (rpc.Answer, bool) {
	if l.Err() != nil {
		return rpc.Answer{}, false
	}
	if len(l.arrivals) == 0 || l.arrivals[0].at.After(until) {
		if until.After(l.now) {
			l.now = until
		}
		return rpc.Answer{}, false
	}
	a := l.arrivals[0]
	l.arrivals, l.now = l.arrivals[1:], a.at
	return a.Answer, true
}
