package audit_test

import (
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/steward/audit"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

const never = rpctest.Never

// A behaviour returns a node's reply and how long it takes.
type behaviour func(request wire.Message) (wire.Message, time.Duration)

func TestOnlyAPeerThatContradictsItselfIsGuilty(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort, data := net.Seat(proof.Prefix{}), []byte("minutes of the parish council")
	item := cohort.Commit("minutes", 2, data)
	good, missing := &wire.Copy{Proof: *item, Bytes: data}, wire.Fail(wire.ErrMissing)
	forged := cohort.Commit("minutes", 3, nil)
	forged.Proposal.Deleted = true

	head := func(p *proof.Proof) *wire.Head {
		return &wire.Head{Revision: p.Proposal.Revision, Hash: p.Proposal.Hash(), Copy: &wire.Copy{Proof: *p}}
	}
	inflated := head(item)
	inflated.Revision.Seq++

	// replies answers each sort of request in one way, and at once.
	replies := func(fetch, publish wire.Message) behaviour {
		return func(request wire.Message) (wire.Message, time.Duration) {
			switch request.(type) {
			case *wire.Fetch:
				return fetch, 0
			case *wire.Query:
				return head(item), 0
			}
			return publish, 0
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
	unknown := *item
	unknown.Charter.Anchor.Epoch.Council = 99
	hides := func(request wire.Message) (wire.Message, time.Duration) {
		if _, ok := request.(*wire.Query); ok {
			return head(&unknown), 0
		}
		return replies(missing, ack)(request)
	}
	// changes denies the item, and acknowledges it so many times before it answers otherwise.
	changes := func(acks int, later wire.Message) behaviour {
		return func(request wire.Message) (wire.Message, time.Duration) {
			if _, ok := request.(*wire.Publish); ok {
				if acks--; acks < 0 {
					return later, 0
				}
			}
			return replies(missing, ack)(request)
		}
	}

	for _, c := range []struct {
		name    string
		accused behaviour
		holder  wire.Message // by default, good
		want    audit.Outcome
	}{
		{name: "is falsely accused", accused: replies(good, ack), want: audit.Innocent},
		{name: "is still repairing", accused: lacks(missing), want: audit.Innocent},
		{name: "has a flipped bit", accused: lacks(&wire.Copy{Proof: *item}), want: audit.Innocent},
		{name: "takes four seconds", accused: slow(4 * time.Second), want: audit.Innocent},
		{name: "takes ten seconds", accused: slow(10 * time.Second)},
		{name: "has a newer revision", accused: shows(head(cohort.Commit("minutes", 9, nil))), want: audit.Innocent},
		{name: "has a full disk", accused: replies(missing, wire.Fail(wire.ErrFull))},
		{name: "has a failing disk", accused: replies(missing, wire.Fail(wire.ErrInternal))},
		{name: "is overloaded", accused: replies(wire.Fail(wire.ErrBusy), ack)},
		{name: "has not heard of its seat", accused: replies(missing, new(wire.NotOpen))},
		{name: "is heard but cannot be reached", accused: func(wire.Message) (wire.Message, time.Duration) { return nil, never }},
		{name: "is so flooded that only the cheapest answers get out", accused: slow(never)},
		{name: "is so flooded that it leaves readers to holders", accused: replies(wire.Fail(wire.ErrBusy), ack)},
		{name: "obeys an order to prune", accused: replies(missing, &wire.Ack{Pruned: true})},
		{name: "learns of an order to prune at the last moment", accused: changes(3, &wire.Ack{Pruned: true})},
		{name: "loses its seat at the last moment", accused: changes(3, new(wire.NotOpen))},
		{name: "lacks what is lost", accused: replies(missing, ack), holder: missing},
		{name: "would be handed wrong bytes", accused: replies(missing, ack), holder: &wire.Copy{Proof: *item, Bytes: []byte("x")}},
		{name: "serves the bytes under a council that is yet unknown", accused: shows(head(&unknown))},
		{name: "hides behind an unknown council", accused: hides, want: audit.Guilty},
		{name: "denies", accused: replies(missing, missing), want: audit.Guilty},
		{name: "acknowledges and drops", accused: replies(missing, ack), want: audit.Guilty},
		{name: "withholds", accused: replies(&wire.Copy{Proof: *item}, ack), want: audit.Guilty},
		{name: "corrupts", accused: replies(&wire.Copy{Proof: *item, Bytes: []byte("x")}, ack), want: audit.Guilty},
		{name: "is stale", accused: shows(head(cohort.Commit("minutes", 1, nil))), want: audit.Guilty},
		{name: "inflates", accused: shows(inflated), want: audit.Guilty},
		{name: "forges", accused: shows(head(forged)), want: audit.Guilty},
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
				Accused: proof.Contact{ID: accused}, Item: verified, Holders: []proof.Contact{{ID: holder}}, Verifier: verifier,
			}).Hear(l)
			if took := l.Now().Sub(start); got != c.want || took > 15*time.Second {
				t.Errorf("%v (%s) after %v of made-up time, want %v within 15s", got, why, took, c.want)
			}
		})
	}
}

// The victim is a real member with a real store. Before any one request of the hearing, the owner
// and t members in league with it do their worst, with proofs that the victim had no part in.
func TestNothingThatAnOwnerDoesDuringAHearingConvictsAnHonestPeer(t *testing.T) {
	net := prooftest.New(3, 4)
	c, data := net.Seat(proof.Prefix{}), []byte("minutes of the parish council")
	item := &wire.Copy{Proof: *c.Commit("minutes", 5, data), Bytes: data}
	signed := func(seq uint64, change func(*proof.Proposal)) *wire.Copy {
		p := c.Propose("minutes", seq, nil)
		change(p)
		p.Sign(net.Owner)
		return &wire.Copy{Proof: *c.Prove(p)}
	}
	prune := func(p *proof.Proposal) { p.KeepFrom = p.Revision }
	deeds := map[string][]*wire.Copy{
		"does nothing":                   nil,
		"prunes":                         {signed(6, prune)},
		"prunes the order to prune":      {signed(6, prune), signed(7, prune)},
		"prunes what is older":           {signed(4, prune)},
		"deletes":                        {signed(6, func(p *proof.Proposal) { p.Deleted = true })},
		"forks":                          {signed(5, func(*proof.Proposal) {})},
		"forks with an order to prune":   {signed(5, prune)},
		"withholds a newer one's bytes":  {{Proof: *c.Commit("minutes", 8, []byte("never sent"))}},
		"sends the proof without a byte": {{Proof: item.Proof}},
	}
	verifier := net.Verifier()
	verified, err := verifier.Verify(&item.Proof, net.Now)
	if err != nil {
		t.Fatal(err)
	}
	const longestHearing = 12 // requests to the accused
	for name, deed := range deeds {
		for moment := range longestHearing {
			victim, asked := honestMember(t, net, c, storetest.NewDisk(proof.StoreID{})), 0
			l := rpctest.NewLink(net.Now.Std(), never, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
				if to.ID != victim.ID {
					return item, 0
				}
				if asked++; asked > moment {
					for _, sent := range deed {
						victim.Handle(proof.Key{}, &wire.Publish{Copy: *sent})
					}
				}
				return victim.Handle(proof.Key{}, request), 0
			})
			hearing := audit.Case{Accused: proof.Contact{ID: victim.ID}, Item: verified, Holders: make([]proof.Contact, 1), Verifier: verifier}
			if got, why := hearing.Hear(l); got == audit.Guilty || deed == nil && got != audit.Innocent {
				t.Errorf("the owner %s before request %d: %v (%s)", name, moment, got, why)
			}
		}
	}
}

func TestADiskThatFailsReadsConvictsNobody(t *testing.T) {
	net := prooftest.New(3, 4)
	c, data := net.Seat(proof.Prefix{}), []byte("minutes of the parish council")
	item := &wire.Copy{Proof: *c.Commit("minutes", 5, data), Bytes: data}
	verified, err := net.Verifier().Verify(&item.Proof, net.Now)
	if err != nil {
		t.Fatal(err)
	}
	disk := storetest.NewDisk(proof.StoreID{})
	victim := honestMember(t, net, c, disk)
	victim.Handle(proof.Key{}, &wire.Publish{Copy: *item})
	disk.FailReads(func(_ string, _ int64, n int) error {
		if n == len(data) {
			return syscall.EIO
		}
		return nil
	})
	l := rpctest.NewLink(net.Now.Std(), never, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if to.ID != victim.ID {
			return item, 0
		}
		return victim.Handle(proof.Key{}, request), 0
	})
	hearing := audit.Case{Accused: proof.Contact{ID: victim.ID}, Item: verified, Holders: make([]proof.Contact, 1), Verifier: net.Verifier()}
	if got, why := hearing.Hear(l); got != audit.Inconclusive {
		t.Errorf("%v (%s)", got, why)
	}
	if _, ok := victim.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: item.Proof}}).(*wire.Ack); ok {
		t.Error("it acknowledges bytes that it cannot read")
	}
}

// honestMember returns the last member of a cohort, with an empty store.
func honestMember(t *testing.T, net *prooftest.Network, c *prooftest.Cohort, disk *storetest.Disk) *cohort.Member {
	seats := len(c.Identities)
	m := cohort.NewMember(cohort.Config{
		ID: c.Identities[seats-1].Key(), Store: disk.Open(),
		Verifier: net.Verifier(), Uptime: func() time.Duration { return 0 },
	})
	m.Bytes = m.Store.Bytes
	m.Accept = func(p *proof.Proof, bytes []byte) (store.Entry, error) {
		v, err := m.Verifier.Verify(p, net.Now)
		if err != nil {
			t.Fatal(err)
		}
		added, err := m.Store.AddProof(v, bytes)
		return added.Entry, err
	}
	if err := m.Learn(&wire.Route{Charter: c.Charter, Addrs: make([][]string, seats)}); err != nil {
		t.Fatal(err)
	}
	return m
}
