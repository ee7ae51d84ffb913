package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A network drives a ledger as its stewards and peers would, with real
// signatures, and checks every charter that it issues.
type network struct {
	*State
	t        testing.TB
	g        *proof.Genesis
	now      proof.Time
	inviter  proof.Secret
	stewards []proof.Secret
	serial   uint64
	nodes    []*node
	byID     map[proof.Key]*node

	lag      time.Duration               // from a charter to its members' reports
	grain    proof.Time                  // least milliseconds between blocks
	shirking bool                        // stewards neglect their duties
	stuck    func(*Charter) bool         // members never get ready in these
	watch    func([]*record.Tx, Outcome) // sees every block
	outbox   []*record.Tx
	handover []*Charter // whose members have yet to report
	due      proof.Time // when they will

	epochs  []proof.SignedEpoch
	terms   int
	reports []record.Report
	cost    cost
}

// cost is the real time that blocks took, for the benchmark.
type cost struct{ checking, applying, slowest time.Duration }

type node struct {
	identity proof.Secret
	id       proof.Key
	starts   int
	voting   proof.Secret
	capacity int64
	down     bool
}

func newNetwork(t testing.TB, peers int, options ...func(*proof.Genesis)) *network {
	keys := prooftest.New(5, 7)
	g := keys.Genesis
	g.FoundingPeers = max(peers, g.CohortSize)
	for _, option := range options {
		option(g)
	}
	if err := g.Seal(); err != nil {
		t.Fatal(err)
	}
	n := &network{
		State: New(g), t: t, g: g, now: keys.Now, inviter: keys.Inviter, stewards: keys.Stewards,
		byID: make(map[proof.Key]*node), lag: 100 * time.Millisecond, stuck: func(*Charter) bool { return false },
	}
	for range peers {
		n.join("", 0)
	}
	n.run(0)
	return n
}

// atLevel founds the network at a level. Without it, that is the newest.
func atLevel(level record.Level) func(*proof.Genesis) {
	return func(g *proof.Genesis) { g.Rules = int(level) }
}

func public(g *proof.Genesis) { g.Timing = proof.PublicTiming() }

func (n *network) invite(offer record.Offer) *record.Token {
	n.serial++
	return record.Invite(n.g.Network, n.inviter, prooftest.Secret("bearer %d", n.serial), offer)
}

func (n *network) send(from proof.Secret, body record.Body) {
	n.outbox = append(n.outbox, n.sign(from, body))
}

func (n *network) sign(from proof.Secret, body record.Body) *record.Tx {
	if body.Kind() < record.KindObserve || body.Kind() == record.KindDated {
		return record.Sign(n.g.Network, from, body)
	}
	n.serial++
	return record.SignSerial(n.g.Network, from, n.serial, body)
}

func (n *network) join(operator string, capacity int64) *node {
	return n.joinWith(n.invite(record.Offer{For: record.ForPeers, Uses: 1, Operator: operator, CapacityBytes: capacity}), capacity)
}

func (n *network) joinWith(token *record.Token, capacity int64) *node {
	p := &node{identity: prooftest.Secret("peer %d", len(n.nodes)), capacity: capacity}
	p.id = p.identity.Key()
	n.nodes, n.byID[p.id] = append(n.nodes, p), p
	body := n.start(p)
	body.Admission = token.Admit(p.id)
	n.send(p.identity, body)
	return p
}

// start gives p a new voting key, and returns the enrolment that says so.
func (n *network) start(p *node) *record.Enrol {
	p.starts++
	p.down, p.voting = false, prooftest.Secret("start %d of %v", p.starts, p.id)
	known, _ := n.Peer(p.id)
	return &record.Enrol{
		Previous: known.Enrolment, Epoch: n.Status().Epoch, VotingKey: p.voting.Key(), CapacityBytes: p.capacity,
		Addrs: []string{fmt.Sprintf("/ip4/192.0.2.%d/udp/4001/quic-v1", p.id[0])},
	}
}

func (n *network) restart(nodes ...*node) {
	for _, p := range nodes {
		n.send(p.identity, n.start(p))
	}
}

func (n *network) leave(p *node) {
	known, _ := n.Peer(p.id)
	n.send(p.identity, &record.Leave{Enrolment: known.Enrolment})
}

// kill stops peers, and runs until the stewards have noticed.
func (n *network) kill(nodes ...*node) {
	for _, p := range nodes {
		p.down = true
	}
	n.run(SilentAfter(&n.g.Timing))
	n.observe(n.stewards, true, nodes...)
	n.run(0)
}

func (n *network) observe(stewards []proof.Secret, silent bool, nodes ...*node) {
	for some := range slices.Chunk(nodes, record.MaxObserved) {
		var ids []proof.Key
		for _, p := range some {
			ids = append(ids, p.id)
		}
		for _, steward := range stewards {
			if silent {
				n.send(steward, &record.Observe{Silent: ids})
			} else {
				n.send(steward, &record.Observe{Heard: ids})
			}
		}
	}
}

// run makes the blocks that the next d calls for.
func (n *network) run(d time.Duration) {
	end := n.now.Add(proof.Duration(d))
	for {
		next := end + 1
		if deadline, ok := n.NextDeadline(); ok {
			next = min(next, deadline)
		}
		if len(n.handover) > 0 {
			next = min(next, n.due)
		}
		if len(n.outbox) > 0 {
			next = n.now
		}
		if next = max(next, n.Now()+n.grain); next > end {
			n.now = end
			return
		}
		n.now = max(n.now, next)
		n.block()
	}
}

// until runs until done, and returns how long that took.
func (n *network) until(limit time.Duration, what string, done func() bool) (took time.Duration) {
	n.t.Helper()
	for step := limit / 200; !done(); took += step {
		if took >= limit {
			n.t.Fatalf("after %v, still not true: %s\n%+v", limit, what, n.Status())
		}
		n.run(step)
	}
	return took
}

func (n *network) block() {
	if n.due <= n.now {
		n.reportReady(false, n.handover...)
		n.handover = nil
	}
	txs := n.outbox
	n.outbox = nil
	began := time.Now()
	checked := make([]record.Checked, len(txs))
	for i, tx := range txs {
		checked[i] = n.checked(tx)
	}
	n.cost.checking += time.Since(began)

	began = time.Now()
	n.Begin(n.now)
	for _, tx := range checked {
		_ = n.Apply(tx) // refusals are ordinary, as of a fourth share
	}
	out := n.End()
	took := time.Since(began)
	n.cost.applying, n.cost.slowest = n.cost.applying+took, max(n.cost.slowest, took)

	n.note(out)
	if n.watch != nil {
		n.watch(txs, out)
	}
	for _, steward := range n.stewards {
		if !n.shirking {
			n.outbox = append(n.outbox, n.Duties(steward)...)
		}
	}
}

func (n *network) checked(tx *record.Tx) record.Checked {
	checked, err := record.Parse(n.g, codec.Encode(tx))
	if err != nil {
		n.t.Fatal(err)
	}
	return checked
}

// try applies one transaction in a block of its own.
func (n *network) try(tx *record.Tx) error {
	checked, err := tx.Check(n.g)
	if err != nil {
		return err
	}
	n.Begin(n.now)
	err = n.Apply(checked)
	n.note(n.End())
	return err
}

// note signs a block's epoch, and tells the members of its charters.
func (n *network) note(out Outcome) {
	n.reports = append(n.reports, out.Reports...)
	if out.Epoch == nil {
		return
	}
	signed := proof.SignedEpoch{Epoch: *out.Epoch}
	for _, steward := range n.stewards {
		if seat := n.Council().Seat(steward.Key()); seat >= 0 && len(signed.Stewards.Signatures) < n.Council().Quorum() {
			signed.Stewards.Add(seat, steward.Sign(signed.Hash()))
		}
	}
	n.epochs = append(n.epochs, signed)
	n.terms += len(out.Charters)
	if len(n.handover) == 0 {
		n.due = n.now.Add(proof.Duration(n.lag))
	}
	for _, ch := range out.Charters {
		if ch.Previous != (proof.Hash{}) {
			n.handover = append(n.handover, ch)
		}
	}
}

func (n *network) reportReady(whole bool, charters ...*Charter) {
	var order []*node
	seats, progress := make(map[*node][]record.Readiness), record.Searching
	if whole {
		progress = record.Whole
	}
	for _, ch := range charters {
		for _, m := range ch.Members {
			if p := n.byID[m.ID]; !p.down && p.voting.Key() == m.VotingKey && !n.stuck(ch) {
				if seats[p] == nil {
					order = append(order, p)
				}
				seats[p] = append(seats[p], record.Readiness{Prefix: ch.Prefix, Term: ch.Term, Progress: progress})
			}
		}
	}
	for _, p := range order {
		for some := range slices.Chunk(seats[p], record.MaxReady) {
			n.send(p.identity, &record.Ready{Seats: some})
		}
	}
}

// loseOldMembers makes every term stall that needs one up to the present.
func (n *network) loseOldMembers() {
	last := n.Status().Epoch
	n.stuck = func(ch *Charter) bool { return ch.Since <= last }
}

func (n *network) first() *Charter { return n.Cohort(proof.BlockID{}) }

func (n *network) members(ch *Charter) (nodes []*node) {
	for _, m := range ch.Members {
		nodes = append(nodes, n.byID[m.ID])
	}
	return nodes
}

func (n *network) anchor(epoch proof.Term, path proof.Path) proof.Anchor {
	signed := n.epochs[epoch-1]
	signed.Bridge = n.Bridge(epoch)
	return proof.Anchor{Path: path, Epoch: signed}
}

// commit has the given seats of a charter vote for data.
func (n *network) commit(ch *Charter, data string, seats ...int) *proof.Proof {
	owner := prooftest.Secret("owner")
	p := &proof.Proof{Charter: proof.SignedCharter{Charter: ch.Charter, Anchor: n.anchor(ch.Term, ch.Path)}}
	p.Proposal.Bid = proof.Bid{
		Network: n.g.Network, Collection: owner.Key(), Name: "atlas",
		Revision: proof.Revision{Term: ch.Term, Seq: 1}, Charter: ch.Hash(),
	}
	p.Proposal.Size, p.Proposal.Content = uint32(len(data)), proof.ContentRoot([]byte(data))
	p.Proposal.Sign(owner)
	for _, i := range seats {
		p.Votes.Add(i, n.members(ch)[i].voting.Sign(proof.VoteDigest(p.Proposal.Hash())))
	}
	return p
}

// atlas is the block that commit writes.
var atlas = proof.NewBlockID(prooftest.Secret("owner").Key(), "atlas")

func (n *network) count(event record.Event) uint64 { return n.Status().Reports[event] }

// writable reports whether every cohort is ready, with t members able to vote.
func (n *network) writable() bool {
	for c := range n.within(proof.Prefix{}) {
		able := 0
		for _, m := range c.charter.Members {
			if p := n.byID[m.ID]; !p.down && p.voting.Key() == m.VotingKey {
				able++
			}
		}
		if !c.isReady() || able < n.g.Threshold {
			return false
		}
	}
	return true
}
