package catalogue

import (
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// patience is how long a member has to answer, not counting time in which bytes are moving.
	// It is also how long members that are busy, or have yet to open their term, are asked again.
	patience = 3 * time.Second
	// longestWait ends the replies that only trickle in, once all who are awaited may be lying. A line of 1 Mbit/s carries five of the longest in it.
	longestWait = 30 * time.Second
	// longestIndexing ends the wait for members that keep having to begin their index again. The others keep what they have done.
	longestIndexing = 5 * time.Minute
	// pause is the wait before a member that is busy, or has yet to open its term, is asked again.
	pause = 200 * time.Millisecond
	// leastGrace keeps a busy machine's hiccup from leaving out a member, which may be the only one that has some block.
	leastGrace = 50 * time.Millisecond
)

// Ask puts a request to the members of a cohort, whose charter has been verified, and returns what their answers amount to.
// It calls progress whenever the cohort has surely got further. It goes on for as long as that happens, or until the link ends.
func Ask(link rpc.Link, g *proof.Genesis, route *wire.Route, request wire.ListNames, read Reader, progress func()) Page {
	request.Cohort = route.Charter.Prefix
	members := make([]member, len(route.Addrs))
	p := &poll{
		tally: tally{genesis: g, request: &request, term: route.Charter.Term, lists: make([]*wire.Names, len(members)), read: make(map[string]wire.Named)},
		link:  link, route: route, members: members, progress: progress, began: link.Now(), movedAt: link.Now(),
	}
	for {
		p.gather()
		page, ok := p.page(func(name string) wire.Named {
			defer p.moved()
			return read(name)
		})
		if ok {
			return page
		}
		for seat := range members {
			members[seat].done = members[seat].done || members[seat].listed && p.lists[seat] == nil
		}
	}
}

// A poll decides whom to ask and how long to wait. It can only give its tally more lists.
type poll struct {
	tally
	link     rpc.Link
	route    *wire.Route
	members  []member // by seat
	progress func()
	began    time.Time
	movedAt  time.Time

	queuedUntil time.Time // when more than f members were last unheard
}

type member struct {
	asked    bool // and has not answered
	askedAt  time.Time
	prompt   bool      // it has answered in a third of its time, so the caller's line is neither long nor full
	retried  bool      // it has run out of time once, and has twice as long now
	dueAt    time.Time // when to ask it again
	indexing bool
	listed   bool // the tally has been given a list of its
	done     bool // it has vouched for its list, or never will
}

func (p *poll) moved() {
	p.movedAt = p.link.Now()
	p.progress()
}

func (p *poll) count(is func(seat int) bool) (n int) {
	for seat := range p.members {
		if is(seat) {
			n++
		}
	}
	return n
}

// gather waits until t members have vouched for their lists, or no longer can. The others then get as long again as the last step took.
func (p *poll) gather() {
	var graceEnds time.Time
	for t := p.genesis.Threshold; p.link.Err() == nil; {
		now, until := p.link.Now(), p.movedAt.Add(max(p.queuedUntil.Sub(p.movedAt), 0)+longestWait)
		if p.count(p.isUnheard) > p.genesis.Faults() { // an honest reply is in line, and its request ends by itself if nothing moves
			until = p.movedAt.Add(flow.LongestExcuse)
		}
		vouching := p.count(p.vouches)
		hopeless := p.count(func(seat int) bool { return p.vouches(seat) || !p.members[seat].done }) < t
		if graceEnds.IsZero() && vouching >= t {
			graceEnds = now.Add(max(now.Sub(p.movedAt), leastGrace))
		}
		if !graceEnds.IsZero() {
			until = graceEnds
		}
		if !now.Before(until) {
			return
		}
		for seat := range p.members {
			switch m := &p.members[seat]; {
			case m.asked || m.done:
			case now.Sub(p.movedAt) > patience, !m.indexing && !m.dueAt.IsZero() && (vouching >= t || hopeless && m.listed):
				m.done = vouching < t // one that is only not needed may yet be, if a list is set aside
			case !now.Before(m.dueAt):
				p.ask(seat, patience)
			case m.dueAt.Before(until):
				until = m.dueAt
			}
		}
		if !slices.ContainsFunc(p.members, func(m member) bool { return m.asked || !m.done && vouching < t }) {
			return
		}
		if a, ok := p.link.Next(until); ok && a.Request == p.request {
			p.take(p.route.Charter.Seat(a.From.ID), a)
		}
	}
}

func (p *poll) ask(seat int, timeout time.Duration) {
	p.members[seat].asked, p.members[seat].askedAt = true, p.link.Now()
	p.link.Ask(p.route.Contact(seat), p.request, timeout)
}

// isUnheard reports whether a member has yet to answer or fail for the first time.
func (p *poll) isUnheard(seat int) bool { return p.members[seat].dueAt.IsZero() }

func (p *poll) isPrompt(seat int) bool { return p.members[seat].prompt }

func (p *poll) take(seat int, a rpc.Answer) {
	m, f := &p.members[seat], p.genesis.Faults()
	if p.count(p.isUnheard) > f {
		p.queuedUntil = p.link.Now()
	}
	list, err := rpc.As[*wire.Names](a)
	took := p.link.Now().Sub(m.askedAt)
	if errors.Is(err, rpc.ErrUnreachable) && took >= patience && !m.retried && p.count(p.isPrompt) <= f { // the fault may be the line's
		m.retried = true
		p.ask(seat, 2*patience)
		return
	}
	m.prompt = m.prompt || err == nil && took < patience/3
	m.asked, m.indexing, m.dueAt = false, err == nil && list.Indexing, p.link.Now().Add(pause)
	switch {
	case m.done: // its list was set aside meanwhile
	case err != nil:
		m.done = !errors.Is(err, wire.ErrBusy)
	case m.indexing:
		m.dueAt = p.link.Now()
		// Liars could say this for ever, so it is progress only while an honest member says it too.
		indexing := p.count(func(seat int) bool { return p.members[seat].indexing && !p.members[seat].done })
		if indexing > p.genesis.Faults() && p.link.Now().Sub(p.began) < longestIndexing {
			p.moved()
		}
	case p.add(seat, list):
		m.listed, m.done = true, p.vouches(seat) || list.Standing.Term > p.term
	default:
		m.done = true
	}
}
