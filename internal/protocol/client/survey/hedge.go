package survey

import (
	"reflect"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A survey asks the stewards first, since they say who the peers are. Silent stewards can take all the time that its
// caller allows. So a roll call that stalls also asks a few known peers, whose answers stand in if no others come in time.

// hedgeAfter is the silence that counts as a stall. It leaves most of a limit of one second for the peers.
const hedgeAfter = promptly / 3

// hedged calls the roll, and then has census question the peers. That must fail only if nobody has answered.
func hedged[R interface{ heardPeers() bool }](s Surveyor, link rpc.Link,
	rollCall func(rpc.Link) (*ledger, roll), census func(rpc.Link, *ledger, roll) (R, error)) (R, error) {
	h := &hedgedLink{Link: link, surveyor: s, heard: link.Now()}
	l, r := rollCall(h)
	h.done = true
	result, err := census(h, l, r)
	if link.Err() == nil || len(h.answers) == 0 || err == nil && result.heardPeers() {
		return result, err
	}
	return census(&replayLink{Link: link, answers: h.answers}, l, h.roll)
}

func (c Coverage) heardPeers() bool { return c.Unanswered < c.Asked }

// A topic is a sort of question to one peer.
type topic struct {
	peer    proof.Key
	request reflect.Type
}

// A hedgedLink asks the known peers at its first stall, and keeps their answers to itself.
type hedgedLink struct {
	rpc.Link
	surveyor Surveyor
	heard    time.Time // when the last answer came
	done     bool      // it will ask nothing more

	roll    roll
	open    map[topic]bool
	answers map[topic]rpc.Answer
}

func (h *hedgedLink) Next(until time.Time) (rpc.Answer, bool) {
	for {
		wake := until
		if !h.done {
			wake = earlier(until, h.heard.Add(hedgeAfter))
		}
		a, ok := h.Link.Next(wake)
		about := topic{a.From.ID, reflect.TypeOf(a.Request)}
		switch {
		case ok && h.open[about]:
			if delete(h.open, about); a.Err == nil { // the route may be too old for a failure to mean anything
				h.answers[about] = a
			}
		case ok:
			h.heard = h.Now()
			return a, true
		case h.done || h.Err() != nil || !h.Now().Before(until):
			return a, false
		default:
			h.hedge()
		}
	}
}

func (h *hedgedLink) hedge() {
	routes, _, _ := h.surveyor.charters(h.Link, 0)
	routes = routes[:min(len(routes), sourceCohorts)]
	h.roll = roll{peers: members(routes, h.surveyor.Verifier.Genesis().Seeds), seats: sample(routes).seating(), standIn: true}
	h.done, h.open, h.answers = true, make(map[topic]bool), make(map[topic]rpc.Answer)
	for _, peer := range h.roll.peers {
		for _, request := range []wire.Message{new(wire.AskStatus), new(wire.ListFindings)} {
			h.open[topic{peer.ID, reflect.TypeOf(request)}] = true
			h.Link.Ask(peer, request, askTimeout)
		}
	}
}

// A replayLink gives the answers that a link had brought before it ended, each once. It ends when a wait finds none.
type replayLink struct {
	rpc.Link
	answers map[topic]rpc.Answer
	due     []rpc.Answer
	err     error
}

func (r *replayLink) Err() error   { return r.err }
func (r *replayLink) Waiting() int { return len(r.due) }

func (r *replayLink) Ask(to proof.Contact, request wire.Message, _ time.Duration) {
	about := topic{to.ID, reflect.TypeOf(request)}
	if a, ok := r.answers[about]; ok {
		delete(r.answers, about)
		a.Request = request
		r.due = append(r.due, a)
	}
}

func (r *replayLink) Next(time.Time) (a rpc.Answer, ok bool) {
	if len(r.due) == 0 {
		r.err = r.Link.Err()
		return a, false
	}
	a, r.due = r.due[0], r.due[1:]
	return a, true
}
