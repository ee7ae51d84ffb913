package repair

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
	callTimeout = 3 * time.Second
	// slowestLink, in bytes a second, sets the time allowed for a large message.
	slowestLink = 64 << 10

	// A busy peer is asked again, less and less often, for about ten seconds.
	firstRetry, lastRetry = 25 * time.Millisecond, 400 * time.Millisecond
	maxRetries            = 28

	// forever is a wait that only the timeouts of its requests end.
	forever = time.Hour
)

// timeoutFor returns the time allowed for a call that moves so many bytes.
func timeoutFor(bytes int) time.Duration {
	return callTimeout + time.Duration(bytes)*time.Second/slowestLink
}

// A pacedLink makes a job keep to the pacer without the job's knowing. It holds
// requests and answers back while their direction is in debt, asks a busy peer again,
// and charges for all the time that the job spends between its waits.
type pacedLink struct {
	rpc.Link
	pacer   *flow.Pacer
	sources *sources
	clock   func() time.Time

	calls   []*call
	arrived []rpc.Answer
	resumed time.Time // when the job last got control
	bytes   int       // received then
}

type call struct {
	to      proof.Contact
	request wire.Message
	timeout time.Duration
	sentAt  time.Time // zero until it is sent
	retries int
	retryAt time.Time
}

// paced returns a link for one round of a job, which must end with its settle.
func (r *Repairer) paced(link rpc.Link) *pacedLink {
	return &pacedLink{Link: link, pacer: r.cfg.Pacer, sources: &r.sources, clock: r.cfg.Now, resumed: r.cfg.Now()}
}

func (l *pacedLink) Waiting() int { return len(l.calls) + len(l.arrived) }

func (l *pacedLink) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	l.calls = append(l.calls, &call{to: to, request: request, timeout: timeout})
}

func (l *pacedLink) Next(until time.Time) (rpc.Answer, bool) {
	l.settle()
	defer l.resume()
	for l.Err() == nil {
		wake := l.send(until)
		if len(l.arrived) > 0 {
			// Working through several answers at a stretch is what live reads would feel.
			delay := l.pacer.Delay(flow.Inbound, l.clock())
			if a := l.arrived[0]; delay == 0 || weight(a.Reply) == 0 {
				l.arrived, l.bytes = slices.Delete(l.arrived, 0, 1), weight(a.Reply)
				return a, true
			}
			wake = sooner(wake, l.Now().Add(delay))
		}
		if a, ok := l.Link.Next(wake); ok && l.finishes(a) {
			l.arrived = append(l.arrived, a)
		} else if !ok && !l.Now().Before(until) {
			break
		}
	}
	return rpc.Answer{}, false
}

// settle charges for the work since the job last got control.
func (l *pacedLink) settle() {
	l.pacer.Spend(flow.Inbound, l.resumed, l.clock(), l.bytes)
	l.bytes = 0
	l.resume()
}

// offTheClock runs f, which waits for the disk. That is not charged as work.
func (l *pacedLink) offTheClock(f func()) {
	l.settle()
	defer l.resume()
	f()
}

func (l *pacedLink) resume() { l.resumed = l.clock() }

// send sends the requests that may go now. It returns when the next one may,
// or until if that is sooner.
func (l *pacedLink) send(until time.Time) time.Time {
	for _, c := range l.calls {
		if !c.sentAt.IsZero() {
			continue
		}
		now, upload := l.clock(), weight(c.request)
		wait := c.retryAt.Sub(l.Now())
		if _, offer := c.request.(*wire.Offer); offer {
			wait = max(wait, l.pacer.Delay(flow.Outbound, now))
		} else if c.retries == 0 {
			wait = max(wait, l.pacer.Delay(flow.Inbound, now))
		}
		if wait <= 0 {
			c.sentAt = l.Now()
			l.pacer.Spend(flow.Outbound, now, now, upload)
			l.Link.Ask(c.to, c.request, c.timeout)
		} else {
			until = sooner(until, l.Now().Add(wait))
		}
	}
	return until
}

func sooner(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// finishes reports whether a is the last word on one of this link's calls.
func (l *pacedLink) finishes(a rpc.Answer) bool {
	i := slices.IndexFunc(l.calls, func(c *call) bool { return c.request == a.Request && c.to.ID == a.From.ID })
	if i < 0 {
		return false // left over from an earlier round
	}
	c := l.calls[i]
	if a.Err == nil {
		l.sources.answered(a, c.sentAt, l.Now())
	}
	if errors.Is(a.Err, wire.ErrBusy) && c.retries < maxRetries {
		c.sentAt, c.retryAt = time.Time{}, l.Now().Add(min(firstRetry<<c.retries, lastRetry))
		c.retries++
		return false
	}
	l.calls = slices.Delete(l.calls, i, i+1)
	return true
}

// forget gives up on the requests that are still unanswered.
func (l *pacedLink) forget() { l.calls, l.arrived = nil, nil }

// answers yields the answer to every request made on l, even while it runs.
func (l *pacedLink) answers(yield func(rpc.Answer) bool) {
	for l.Waiting() > 0 {
		if a, ok := l.Next(l.Now().Add(forever)); !ok || !yield(a) {
			return
		}
	}
}

// weight estimates the encoded size of a repair message.
func weight(m wire.Message) (bytes int) {
	const refBytes, summaryBytes, proofBytes = 80, 36, 2 << 10
	switch m := m.(type) {
	case *wire.Blocks:
		for _, b := range m.Blocks {
			bytes += len(b.Bytes)
		}
	case *wire.Offer:
		return weight((*wire.Copies)(m))
	case *wire.Copies:
		for _, c := range m.Copies {
			bytes += proofBytes + len(c.Bytes)
		}
	case *wire.Compared:
		for _, d := range m.Differences {
			bytes += refBytes*len(d.Items) + summaryBytes*len(d.Parts)
		}
	case *wire.Proofs:
		bytes = proofBytes * len(m.Proofs)
	case *wire.Survey:
		bytes = refBytes * len(m.Holdings)
	case *wire.Challenge:
		bytes = refBytes * len(m.Holdings)
	}
	return bytes
}
