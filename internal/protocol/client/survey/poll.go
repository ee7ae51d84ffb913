package survey

import (
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// askTimeout is how long one node has to answer one question, not counting time in which bytes are moving.
	askTimeout = 3 * time.Second
	// maxAsking bounds the questions that are out at once, while nodes answer promptly.
	maxAsking = 64
	// A question that is older than promptly gives up its place, so that silent nodes hold up no others.
	// Those count against maxOut too, which lets a glance find all its peers silent in under two timeouts.
	promptly = askTimeout / 4
	maxOut   = GlancePeers

	// slowestLine, in bytes a second, is 1 Mbit/s.
	slowestLine = 125_000
	// shortLimit is the most that a question may take in all. The slowest line carries maxOut replies of 5 KB in it.
	shortLimit = 4 * askTimeout
	// longLimit is the same for a list. That line carries three of the longest in it.
	longLimit = 10 * askTimeout
)

// errTooSlow ends a question whose reply is still trickling in at its limit.
var errTooSlow = errors.Join(rpc.ErrUnreachable, errors.New("the reply is too slow"))

// A question is one request to one node. Its take is called once, unless the link ends first.
type question struct {
	to      proof.Contact
	request wire.Message
	timeout time.Duration // without progress
	limit   time.Duration // in all
	take    func(rpc.Answer)
	asked   time.Time
}

// A poller asks many nodes, a few at a time, and lets none of them hold up the rest.
type poller struct {
	link   rpc.Link
	alive  func()      // if set, is called at least once in askTimeout
	queued []*question // the next to be asked comes first
	out    []*question // oldest first
}

func (p *poller) ask(to proof.Contact, request wire.Message, limit time.Duration, take func(rpc.Answer)) *question {
	q := &question{to: to, request: request, timeout: askTimeout, limit: limit, take: take}
	p.queued = append(p.queued, q)
	return q
}

func (p *poller) pending() int { return len(p.queued) + len(p.out) }

func (p *poller) idle() bool { return p.pending() == 0 }

// run asks and waits until done says so, or the link ends.
func (p *poller) run(done func() bool) {
	for !done() && p.link.Err() == nil {
		p.step(p.link.Now().Add(askTimeout))
	}
}

// runFor lets some time pass, in which the poller goes on with its work.
func (p *poller) runFor(d time.Duration) {
	for until := p.link.Now().Add(d); p.link.Now().Before(until) && p.link.Err() == nil; {
		p.step(until)
	}
}

// step ends at most one question, and returns by until.
func (p *poller) step(until time.Time) {
	if p.alive != nil {
		p.alive()
	}
	now := p.link.Now()
	young := slices.IndexFunc(p.out, func(q *question) bool { return now.Sub(q.asked) < promptly })
	if young < 0 {
		young = len(p.out)
	}
	for ; len(p.queued) > 0 && len(p.out) < min(young+maxAsking, maxOut); p.queued = p.queued[1:] {
		q := p.queued[0]
		q.asked, p.out = now, append(p.out, q)
		p.link.Ask(q.to, q.request, q.timeout)
	}
	if len(p.queued) > 0 && young < len(p.out) {
		until = earlier(until, p.out[young].asked.Add(promptly))
	}
	for _, q := range p.out {
		until = earlier(until, q.asked.Add(q.limit))
	}
	a, ok := p.link.Next(until)
	now = p.link.Now()
	i := slices.IndexFunc(p.out, func(q *question) bool {
		if ok {
			return q.to.ID == a.From.ID && q.request == a.Request
		}
		return p.link.Err() == nil && now.Sub(q.asked) >= q.limit
	})
	if i < 0 {
		return
	}
	q := p.out[i]
	if p.out = slices.Delete(p.out, i, i+1); !ok {
		a = rpc.Answer{From: q.to, Request: q.request, Err: errTooSlow}
	}
	q.take(a)
}

// A limitedLink is for a step of a survey that does its own waiting. It ends at a set time, and shows progress until then.
type limitedLink struct {
	rpc.Link
	surveyor Surveyor
	end      time.Time
}

func (s Surveyor) within(link rpc.Link, limit time.Duration) rpc.Link {
	return limitedLink{link, s, link.Now().Add(limit)}
}

func (l limitedLink) Err() error {
	if err := l.Link.Err(); err != nil || l.Now().Before(l.end) {
		return err
	}
	return errTooSlow
}

func (l limitedLink) Next(until time.Time) (rpc.Answer, bool) {
	for until = earlier(until, l.end); ; {
		l.surveyor.progress(0, 0)
		a, ok := l.Link.Next(earlier(until, l.Now().Add(askTimeout)))
		if ok || l.Link.Err() != nil || !l.Now().Before(until) {
			return a, ok
		}
	}
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// poll puts one short request to every node, and passes on the answers as they come.
// It stops early if the link ends.
func poll(link rpc.Link, nodes []proof.Contact, request wire.Message, take func(rpc.Answer)) {
	p := poller{link: link}
	for _, node := range nodes {
		p.ask(node, request, shortLimit, take)
	}
	p.run(p.idle)
}
