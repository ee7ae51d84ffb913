package sim

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A heldLink is that of a writer that is paused once, when it has its votes and has yet to send its proof.
type heldLink struct {
	rpc.Link
	hold func()
}

func (l *heldLink) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if hold := l.hold; hold != nil && rpc.Is[*wire.Publish](request) {
		l.hold = nil
		hold()
	}
	l.Link.Ask(to, request, timeout)
}

// mayHold returns the link for one write, which with some chance is held for long enough for orders to come due.
func (s *shelf) mayHold(name string) rpc.Link {
	if s.client == s.judge.deputy.client && s.judge.deputy.stalls && s.chance(0.6) {
		return &heldLink{s.t.Link(), s.awaitRevocation}
	} else if name != sweptFolder && name != sweptCopy || !s.chance(0.15) {
		return s.t.Link()
	}
	return &heldLink{s.t.Link(), func() {
		s.note("held proof", s.client)
		if s.chance(0.5) { // another writer overtakes it, and finishes nothing
			other := s.newClient()
			other.spawn(time.Minute, func(t *task) { _, _ = other.quorum.Write(t.Link(), s.request(name, proof.Change{}, nil)) })
		}
		s.t.sleep(s.upTo(40 * time.Second))
	}}
}

// A deafLink is that of a writer that is paused once, when it has asked for votes, and never hears of those.
type deafLink struct {
	rpc.Link
	hold    func()
	unheard []wire.Message
}

func (l *deafLink) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if l.hold != nil && rpc.Is[*wire.Propose](request) {
		l.unheard = append(l.unheard, request)
	}
	l.Link.Ask(to, request, timeout)
}

func (l *deafLink) Next(until time.Time) (rpc.Answer, bool) {
	if hold := l.hold; hold != nil && len(l.unheard) > 0 {
		l.hold = nil
		hold()
	}
	a, ok := l.Link.Next(until)
	if ok && slices.Contains(l.unheard, a.Request) {
		a = rpc.NewAnswer(a.From, a.Request, nil, rpc.ErrUnreachable)
	}
	return a, ok
}

// writeUnawares has no condition. While it waits for its votes, a rival finishes it, reads it, and writes over it.
func (s *shelf) writeUnawares() {
	const name = "register"
	write := func(c *client, link rpc.Link, conditional bool) {
		change, data := s.newChange()
		change.Conditional, change.Parent = conditional, c.floor(s.block(name))
		_, _ = c.quorum.Write(link, s.request(name, change, data))
	}
	write(s.client, &deafLink{Link: s.t.Link(), hold: func() {
		rival := s.newClient()
		rival.spawn(time.Minute, func(t *task) {
			if t.sleep(s.conditions.delay) && rival.quorum.Finish(t.Link(), s.request(name, proof.Change{}, nil)) == nil && rival.read(t, name) {
				s.note("written over unawares", s.client)
				write(rival, t.Link(), true)
			}
		})
		s.t.sleep(s.upTo(30 * s.conditions.delay))
	}}, false)
}

// judgeOnce requires that no write is proven again above another whose writer had seen it take effect.
func (w *world) judgeOnce(again *proof.Proposal) {
	for _, first := range w.truth.provable {
		if first.ID != again.ID || first.Name != again.Name || !again.Revision.After(first.Revision) || w.truth.hidden(first.Block(), first.Revision) ||
			!slices.Contains(w.truth.fresh, first.Ref()) {
			continue
		}
		for _, o := range w.truth.provable {
			if o.Name == first.Name && o.ID != first.ID && o.Parent == first.Revision && again.Revision.After(o.Revision) {
				w.violate("a write was read as %v and replaced by %v, and can be proven again as %v", first.Revision, o.Revision, again.Revision)
			}
		}
	}
}

// takenAsFinal notes a log that a sweep is given, and passes it on.
func (j *sweepJudge) takenAsFinal(log []proof.Verified, gap proof.Gap, err error) ([]proof.Verified, proof.Gap, error) {
	if err == nil && len(log) > 0 {
		j.final = append(j.final, log)
	}
	return log, gap, err
}

// judgeLateness requires that a revision that has just been saved lies beneath no such log that lacks it.
func (j *sweepJudge) judgeLateness(saved proof.Ref) {
	for _, log := range j.final {
		if log[0].Ref().Block == saved.Block && log[0].Revision().After(saved.Revision) && !j.truth.hidden(saved.Block, saved.Revision) &&
			!slices.ContainsFunc(log, func(v proof.Verified) bool {
				return v.Ref() == saved || v.Proof().Proposal.KeepFrom.After(saved.Revision)
			}) {
			j.violate("%v is saved, though a sweep has gone by a log that lacks it, beneath %v", saved.Revision, log[0].Revision())
			return
		}
	}
}
