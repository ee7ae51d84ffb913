package sim

import (
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/horizon"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

const blockEvery = 250 * time.Millisecond

// consensus stands in for the library by which stewards agree on the order of transactions.
// It adds a block to one shared log whenever a quorum of them takes part. Each applies
// the log in its own time.
type consensus struct {
	*world
	log     []block
	mempool []record.Checked
	wanted  bool // a steward that has just started needs a block, to know that it has caught up

	state   *ledger.State // as of the last block, for the judge and the faults
	epochs  []proof.SignedEpoch
	stamps  map[proof.Hash]stamped // without the epoch's signatures
	serials uint64

	deafUntil time.Duration // members' word that they are ready does not reach the ledger

	switchedOff bool          // all stewards are, so the running time stands still
	off         time.Duration // for how long they have been, in all
}

type block struct {
	time    proof.Time
	txs     []record.Checked
	outcome ledger.Outcome // as the judge's copy of the ledger had it
}

func (b *block) applyTo(l *ledger.State) ledger.Outcome {
	l.Begin(b.time)
	for _, tx := range b.txs {
		_ = l.Apply(tx) // repeats are refused, and that is all
	}
	return l.End()
}

func (w *world) newConsensus() *consensus {
	c := &consensus{world: w, state: ledger.New(w.genesis), stamps: make(map[proof.Hash]stamped)}
	w.after(blockEvery, c.round)
	return c
}

func (c *consensus) submit(tx *record.Tx) { c.mempool = append(c.mempool, checked(c.genesis, tx)) }

// attest submits a steward's own word.
func (c *consensus) attest(steward proof.Secret, body record.Body) {
	c.serials++
	c.submit(record.SignSerial(c.genesis.Network, steward, c.serials, body))
}

// ran returns the true time, less that in which the stewards were switched off.
func (c *consensus) ran() time.Duration { return c.now - c.off }

func (c *consensus) round() {
	c.after(blockEvery, c.round)
	if c.switchedOff {
		c.off += blockEvery
		return
	}
	var present []*steward
	for _, s := range c.stewards {
		if s.takesPart() {
			present = append(present, s)
		}
	}
	now := proof.At(c.origin.Add(c.ran()))
	due, ok := c.state.NextDeadline()
	// Real stewards make a block in each lease even when idle, or the gap would be a stall.
	idle := len(c.mempool) == 0 && !c.wanted && !(ok && due <= now)
	if len(present) < c.genesis.Stewards.Quorum() || idle && (len(c.log) == 0 || now < c.state.Now().Add(c.genesis.Timing.Lease)) {
		return
	}
	c.log = append(c.log, block{time: now, txs: c.mempool})
	c.mempool, c.wanted = nil, false
	last := &c.log[len(c.log)-1]
	last.outcome = last.applyTo(c.state)
	c.record(last.outcome)
	c.judgeHorizons()
	for _, s := range present {
		if idle { // it brings nothing whose timing matters, so no chance is drawn
			s.do(c.conditions.delay, s.catchUp)
		} else {
			s.do(c.upTo(c.conditions.delay), s.catchUp)
		}
	}
}

// record tells the judge what a block has brought.
func (c *consensus) record(out ledger.Outcome) {
	if out.Epoch != nil {
		c.epochs = append(c.epochs, proof.SignedEpoch{Epoch: *out.Epoch})
	}
	for _, stamp := range out.Stamps {
		c.stamps[stamp.Root] = stamped{proof.Anchor{Path: stamp.Path, Epoch: proof.SignedEpoch{Epoch: *out.Epoch}}, out.Horizons}
	}
	for _, report := range out.Reports {
		c.reported(report)
	}
	for _, ch := range out.Charters {
		c.truth.charters[ch.Hash()] = &wire.Route{
			Charter: proof.SignedCharter{Charter: ch.Charter, Anchor: proof.Anchor{Path: ch.Path}},
			Addrs:   make([][]string, len(ch.Members)),
		}
	}
}

// endorse adds a steward's signature to an epoch that it has made from its own copy of the ledger.
// The epoch's charters come into being with the signature that makes a quorum.
func (c *consensus) endorse(s *steward, out *ledger.Outcome) {
	e, quorum := &c.epochs[out.Epoch.Number-1], c.genesis.Stewards.Quorum()
	if e.Epoch != *out.Epoch {
		c.violate("%v made another epoch %d from the same blocks", s, e.Number)
	}
	if len(e.Stewards.Signatures) == quorum {
		return
	}
	e.Stewards.Add(s.seat, s.identity.Sign(e.Hash()))
	if len(e.Stewards.Signatures) < quorum {
		return
	}
	for _, ch := range out.Charters {
		route := c.truth.charters[ch.Hash()]
		route.Charter.Anchor.Epoch = *e
		if c.model != nil {
			c.model.issued(&route.Charter.Charter)
		} else {
			c.issued(route)
		}
	}
}

func (c *consensus) signedEpoch(number proof.Term) (proof.SignedEpoch, error) {
	e := c.epochs[number-1]
	if len(e.Stewards.Signatures) < c.genesis.Stewards.Quorum() {
		return proof.SignedEpoch{}, wire.ErrBusy
	}
	return e, nil
}

// stamped is where the ledger has put a root.
type stamped struct {
	anchor   proof.Anchor
	horizons horizon.Edition
}

// reply returns the answer to a request for a stamp, whose root leads to this one by a path.
func (c *consensus) reply(at stamped, m *wire.Stamp, path proof.Path) (_ *wire.Stamped, err error) {
	at.anchor.Epoch, err = c.signedEpoch(at.anchor.Epoch.Number)
	return &wire.Stamped{Stamp: &proof.Stamp{Path: path, Anchor: at.anchor}, Horizons: at.horizons.Prove(m.Blocks)}, err
}
