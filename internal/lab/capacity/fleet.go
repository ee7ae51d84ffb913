package capacity

import (
	"context"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/ledger"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

const (
	// blockGap is the least time between two blocks.
	blockGap = proof.Duration(time.Second)
	// reportEvery is how often members report their new terms as ready. Real ones take a second or so, but
	// reports that are gathered need far fewer signatures.
	reportEvery = proof.Duration(2 * time.Minute)
)

// A fleet drives one ledger with the signed transactions that its stewards and peers would send.
type fleet struct {
	*ledger.State
	keys    *prooftest.Network
	now     proof.Time
	present []*volunteer
	byID    map[proof.Key]*volunteer

	outbox    []*record.Tx
	reporters []*volunteer // who have terms to report
	reportAt  proof.Time
	copied    float64 // by new members, counting one copy of every block as 1
}

type volunteer struct {
	identity proof.Secret
	id       proof.Key
	disk     int64
	ready    []record.Readiness
}

func newFleet(level record.Level) (*fleet, error) {
	keys := prooftest.New(threshold, cohortSize)
	g := keys.Genesis
	g.FoundingPeers, g.Timing, g.Rules = founders, proof.PublicTiming(), int(level)
	if err := g.Seal(); err != nil {
		return nil, err
	}
	return &fleet{State: ledger.New(g), keys: keys, now: keys.Now, byID: make(map[proof.Key]*volunteer)}, nil
}

func (f *fleet) send(from *volunteer, body record.Body) {
	f.outbox = append(f.outbox, record.Sign(f.keys.Genesis.Network, from.identity, body))
}

// join enrols a volunteer, on an invitation of its own that vouches for its disk.
func (f *fleet) join(seed uint64, disk int64) *volunteer {
	v := &volunteer{identity: prooftest.Secret("volunteer %d of seed %d", len(f.byID), seed), disk: disk}
	v.id = v.identity.Key()
	f.byID[v.id] = v
	token := record.Invite(f.keys.Genesis.Network, f.keys.Inviter, v.identity, record.Offer{For: record.ForPeers, Uses: 1, CapacityBytes: disk})
	f.send(v, &record.Enrol{Admission: token.Admit(v.id), Epoch: f.Status().Epoch, VotingKey: v.id, CapacityBytes: disk})
	return v
}

func (f *fleet) leave(v *volunteer) {
	known, _ := f.Peer(v.id)
	f.send(v, &record.Leave{Enrolment: known.Enrolment})
}

// run makes the blocks that the next d calls for.
func (f *fleet) run(ctx context.Context, d time.Duration) error {
	end := f.now.Add(proof.Duration(d))
	for ctx.Err() == nil {
		next := end + 1
		if deadline, ok := f.NextDeadline(); ok {
			next = min(next, deadline)
		}
		if len(f.reporters) > 0 {
			next = min(next, f.reportAt)
		}
		if len(f.outbox) > 0 {
			next = f.now
		}
		if f.now = max(f.now, next, f.Now().Add(blockGap)); f.now > end {
			f.now = end
			break
		}
		if err := f.block(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (f *fleet) block() error {
	if f.reportAt <= f.now {
		f.report()
	}
	f.Begin(f.now)
	for _, tx := range f.outbox {
		checked, err := tx.Check(f.keys.Genesis)
		if err != nil {
			return err
		}
		_ = f.Apply(checked) // refusals are ordinary, as of a report on a term that has ended
	}
	for _, ch := range f.End().Charters {
		f.takeOver(ch)
	}
	f.outbox = f.outbox[:0]
	for _, steward := range f.keys.Stewards {
		f.outbox = append(f.outbox, f.Duties(steward)...)
	}
	return nil
}

func (f *fleet) takeOver(ch *ledger.Charter) {
	past := f.Past(ch.Prefix)
	if len(past) == 0 {
		return // a first term has nothing to take over
	}
	for _, m := range ch.Members {
		v := f.byID[m.ID]
		if len(v.ready) == 0 {
			f.reporters = append(f.reporters, v)
		}
		v.ready = append(v.ready, record.Readiness{Prefix: ch.Prefix, Term: ch.Term, Progress: record.Whole})
		if past[0].Seat(m.ID) < 0 {
			f.copied += 1 / float64(uint64(1)<<ch.Prefix.Len)
		}
	}
}

func (f *fleet) report() {
	for _, v := range f.reporters {
		for some := range slices.Chunk(v.ready, record.MaxReady) {
			f.send(v, &record.Ready{Seats: some})
		}
		v.ready = nil
	}
	f.reporters, f.reportAt = nil, f.now.Add(reportEvery)
}
