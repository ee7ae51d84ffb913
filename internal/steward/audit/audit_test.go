package audit_test

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/steward/audit"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

const never = rpctest.Never

// A behaviour returns a node's reply and how long it takes.
type behaviour func(request wire.Message) (wire.Message, time.Duration)

func TestOnlyAPeerThatKeepsFailingIsGuilty(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort, data := net.Seat(proof.Prefix{}), []byte("minutes of the parish council")
	item := cohort.Commit("minutes", 2, data)
	good, missing := &wire.Copy{Proof: *item, Bytes: data}, wire.Fail(wire.ErrMissing)
	order := cohort.Propose("minutes", 3, nil)
	order.KeepFrom = proof.Revision{Term: order.Revision.Term, Seq: 3}
	order.Sign(net.Owner)
	forgedOrder := cohort.Commit("minutes", 3, nil)
	forgedOrder.Proposal.KeepFrom = order.KeepFrom

	head := func(p *proof.Proof) *wire.Head {
		return &wire.Head{Revision: p.Proposal.Revision, Hash: p.Proposal.Hash(), Copy: &wire.Copy{Proof: *p}}
	}
	inflated := head(item)
	inflated.Revision.Seq++

	// replies answers each sort of request in one way, and at once.
	replies := func(fetch, publish wire.Message, log ...proof.Proof) behaviour {
		return func(request wire.Message) (wire.Message, time.Duration) {
			switch request.(type) {
			case *wire.Fetch:
				return fetch, 0
			case *wire.Query:
				return head(item), 0
			case *wire.Publish:
				return publish, 0
			}
			return &wire.Proofs{Proofs: log}, 0
		}
	}
	// lacks behaves as before until it is handed the copy.
	lacks := func(before wire.Message) behaviour {
		return func(request wire.Message) (wire.Message, time.Duration) {
			if _, ok := request.(*wire.Publish); ok {
				before = good
				return new(wire.Ack), 0
			}
			return replies(before, nil)(request)
		}
	}
	// shows serves the item, but has its own word on what is newest.
	shows := func(newest *wire.Head) behaviour {
		return func(request wire.Message) (wire.Message, time.Duration) {
			if _, ok := request.(*wire.Query); ok {
				return newest, 0
			}
			return replies(good, new(wire.Ack))(request)
		}
	}
	// slow takes its time over all but what costs nothing.
	slow := func(delay time.Duration) behaviour {
		return func(request wire.Message) (wire.Message, time.Duration) {
			if wire.ClassOf(request) == wire.Control {
				return new(wire.Done), 0
			}
			reply, _ := replies(good, new(wire.Ack))(request)
			return reply, delay
		}
	}
	ack := new(wire.Ack)
	// flooded lacks the item, and can spare only short replies: not the log that would say why.
	flooded := func(delay time.Duration) behaviour {
		return func(request wire.Message) (wire.Message, time.Duration) {
			if _, ok := request.(*wire.Log); ok {
				return wire.Fail(wire.ErrBusy), delay
			}
			return replies(missing, ack)(request)
		}
	}

	for _, c := range []struct {
		name     string
		accused  behaviour
		holder   wire.Message // by default, good
		arriving bool
		silentAt time.Duration
		want     audit.Verdict
	}{
		{name: "is falsely accused", accused: replies(good, ack), want: audit.Innocent},
		{name: "is still repairing", accused: lacks(missing), want: audit.Innocent},
		{name: "has a flipped bit", accused: lacks(&wire.Copy{Proof: *item}), want: audit.Innocent},
		{name: "takes ten seconds", accused: slow(10 * time.Second), want: audit.Innocent},
		{name: "has a newer revision", accused: shows(head(cohort.Commit("minutes", 9, nil))), want: audit.Innocent},
		{name: "has a full disk", accused: replies(missing, wire.Fail(wire.ErrFull))},
		{name: "has a failing disk", accused: replies(missing, wire.Fail(wire.ErrInternal))},
		{name: "is overloaded", accused: replies(wire.Fail(wire.ErrBusy), ack)},
		{name: "has not heard of its seat", accused: replies(missing, new(wire.NotOpen)), arriving: true},
		{name: "is heard but cannot be reached", accused: func(wire.Message) (wire.Message, time.Duration) { return nil, never }},
		{name: "is paused half way", accused: slow(never), silentAt: 6 * time.Second},
		{name: "obeys an order to prune", accused: replies(missing, ack, *cohort.Prove(order))},
		{name: "is too busy to show an order to prune", accused: flooded(0)},
		{name: "is too slow to show an order to prune", accused: flooded(never)},
		{name: "lacks what is lost", accused: replies(missing, ack), holder: missing},
		{name: "would be handed wrong bytes", accused: replies(missing, ack), holder: &wire.Copy{Proof: *item, Bytes: []byte("x")}},
		{name: "denies", accused: replies(missing, missing), want: audit.Guilty},
		{name: "disowns a seat that it reported ready", accused: replies(missing, new(wire.NotOpen)), want: audit.Guilty},
		{name: "acknowledges and drops", accused: replies(missing, ack), want: audit.Guilty},
		{name: "withholds", accused: replies(&wire.Copy{Proof: *item}, ack), want: audit.Guilty},
		{name: "corrupts", accused: replies(&wire.Copy{Proof: *item, Bytes: []byte("x")}, ack), want: audit.Guilty},
		{name: "is stale", accused: shows(head(cohort.Commit("minutes", 1, nil))), want: audit.Guilty},
		{name: "inflates", accused: shows(inflated), want: audit.Guilty},
		{name: "forges", accused: shows(head(forgedOrder)), want: audit.Guilty},
		{name: "stalls", accused: slow(never), want: audit.Guilty},
		{name: "forges an order to prune", accused: replies(missing, ack, *forgedOrder), want: audit.Guilty},
	} {
		t.Run(c.name, func(t *testing.T) {
			if c.holder == nil {
				c.holder = good
			}
			accused, holder, start := proof.Key{1}, proof.Key{2}, net.Now.Std()
			nodes := map[proof.Key]behaviour{accused: c.accused, holder: replies(c.holder, ack)}
			l := rpctest.NewLink(start, never, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
				return nodes[to.ID](request)
			})
			verifier := net.Verifier()
			verified, err := verifier.Verify(item, net.Now)
			if err != nil {
				t.Fatal(err)
			}
			got, why := (&audit.Case{
				Accused: proof.Contact{ID: accused}, Item: verified, Accuser: proof.Contact{ID: holder}, Verifier: verifier,
				Duty: func() audit.Duty {
					switch {
					case c.silentAt > 0 && l.Now().Sub(start) > c.silentAt:
						return audit.Excused
					case c.arriving:
						return audit.Arriving
					}
					return audit.Serving
				},
			}).Hear(l)
			if took := l.Now().Sub(start); got != c.want || took > 15*time.Second {
				t.Errorf("%v (%s) after %v of made-up time, want %v within 15s", got, why, took, c.want)
			}
		})
	}
}

func TestAPeerThatAlwaysHasAnExcuseIsUnfitButNotGuilty(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort, data := net.Seat(proof.Prefix{}), []byte("minutes of the parish council")
	item, silence := cohort.Commit("minutes", 2, data), net.Genesis.Timing.Silence.Std()
	order := cohort.Propose("minutes", 3, nil)
	order.KeepFrom = proof.Revision{Term: order.Revision.Term, Seq: 3}
	order.Sign(net.Owner)
	busy, missing := wire.Fail(wire.ErrBusy), wire.Fail(wire.ErrMissing)

	for name, c := range map[string]struct {
		fetch, publish wire.Message  // nil for no answer
		recovers       time.Duration // when it starts to serve, if ever
		log            []proof.Proof
		duty           audit.Duty
		lacking        int // of its three fellows
		want           audit.Verdict
	}{
		"is always busy":             {fetch: busy, publish: busy, duty: audit.Serving, want: audit.Unfit},
		"is always full":             {fetch: missing, publish: wire.Fail(wire.ErrFull), duty: audit.Serving, want: audit.Unfit},
		"answers no stranger":        {duty: audit.Serving, want: audit.Unfit},
		"has always just restarted":  {fetch: missing, publish: new(wire.Ack), duty: audit.Restarted, want: audit.Unfit},
		"never learns of its seat":   {fetch: missing, publish: new(wire.NotOpen), duty: audit.Arriving, want: audit.Unfit},
		"is busy for a while":        {fetch: busy, publish: busy, duty: audit.Serving, recovers: silence - time.Second},
		"lacks what only liars have": {fetch: missing, publish: busy, duty: audit.Serving, lacking: 2},
		"is busy and has pruned it":  {fetch: missing, publish: busy, duty: audit.Serving, log: []proof.Proof{*cohort.Prove(order)}},
		"is silent":                  {duty: audit.Excused},
	} {
		t.Run(name, func(t *testing.T) {
			var l *rpctest.Link
			start, good := net.Now.Std(), &wire.Copy{Proof: *item, Bytes: data}
			l = rpctest.NewLink(start, never, func(to proof.Contact, request wire.Message) (reply wire.Message, _ time.Duration) {
				switch fellow := int(to.ID[0]); {
				case fellow > c.lacking:
					return good, 0
				case fellow > 0:
					return missing, 0
				case c.fetch == nil:
					return nil, never
				}
				switch request.(type) {
				case *wire.Query:
					return &wire.Head{Revision: item.Proposal.Revision, Hash: item.Proposal.Hash(), Copy: &wire.Copy{Proof: *item}}, 0
				case *wire.Publish:
					return c.publish, 0
				case *wire.Log:
					return &wire.Proofs{Proofs: c.log}, 0
				}
				if c.recovers > 0 && l.Now().Sub(start) >= c.recovers {
					return good, 0
				}
				return c.fetch, 0
			})
			verifier := net.Verifier()
			verified, _ := verifier.Verify(item, net.Now)
			fellows := []proof.Contact{{ID: proof.Key{1}}, {ID: proof.Key{2}}, {ID: proof.Key{3}}}
			got, why := (&audit.Case{
				Item: verified, Accuser: fellows[2], Fellows: fellows, Verifier: verifier, Duty: func() audit.Duty { return c.duty },
			}).Hear(l)
			if took := l.Now().Sub(start); got != c.want || got == audit.Unfit && took < silence {
				t.Errorf("%v (%s) after %v of made-up time, want %v", got, why, took, c.want)
			}
		})
	}
}
