package ledger

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

var seeds = flag.Uint64("seeds", 13, "how many runs of chaos to check")

// stir does one random thing to the network.
func (n *network) stir(dice *rand.Rand) {
	p := n.nodes[dice.IntN(len(n.nodes))]
	switch roll := dice.IntN(40); {
	case roll < 7:
		n.join(fmt.Sprint("operator ", dice.IntN(12)), dice.Int64N(20*unitBytes))
	case roll < 15:
		n.restart(p)
	case roll < 21:
		p.down = true
		n.observe(n.stewards[dice.IntN(2):], true, p)
	case roll < 24:
		n.observe(n.stewards[:1], dice.IntN(2) == 0, p)
	case roll < 26:
		n.leave(p)
	case roll < 28:
		n.loseOldMembers()
	case roll < 30:
		n.reportReady(true, n.Seats(p.id)...)
	case roll < 32:
		n.send(n.stewards[dice.IntN(4)], &record.Stamps{Root: proof.Hash(p.id)})
	case roll < 34:
		token := n.invite(record.Offer{For: record.ForCollections, Uses: 1})
		n.send(p.identity, &record.Register{Admission: token.Admit(p.id)})
	case roll == 34:
		for _, steward := range n.stewards[dice.IntN(3):] {
			n.send(steward, &record.Convict{Peer: p.id})
		}
	case roll == 35:
		n.kill(n.nodes[dice.IntN(len(n.nodes)):]...)
	case roll == 36:
		n.restart(n.nodes...)
	case roll == 37:
		n.now = n.now.Add(proof.Duration(dice.Int64N(int64(time.Hour))))
	case roll == 38:
		n.elect(3, append(slices.Clone(n.stewards[1:]), prooftest.Secret("steward after %d", n.serial))...)
	case roll == 39:
		n.move(record.Pardon+record.Action(dice.IntN(2)), p.id, n.stewards[dice.IntN(3):]...)
	}
	if len(n.nodes)%3 == 0 && n.Level() >= record.Level7 { // the stewards now and then see it somewhere
		n.sightAt(n.stewards, isp(p.id[0]%3), p)
	}
	n.run(time.Duration(dice.Int64N(int64(6 * time.Second))))
}

// An auditor checks each block against what the earlier ones showed it.
type auditor struct {
	*network
	twin     *State // restored from a snapshot now and then
	current  map[proof.Prefix]*Charter
	reported map[proof.Hash]uint16 // who has said ready, by charter
	hashes   []proof.Hash
	applied  []record.Checked
}

func (a *auditor) audit(txs []*record.Tx, out Outcome) {
	a.twin.Begin(a.now)
	for _, tx := range txs {
		checked := a.checked(tx)
		if a.twin.Apply(checked) == nil {
			a.applied = append(a.applied, checked)
		}
		if ready, ok := tx.Body.(*record.Ready); ok {
			for _, r := range ready.Seats {
				if ch := a.current[r.Prefix]; ch != nil && ch.Term == r.Term {
					a.reported[ch.Hash()] |= 1 << ch.Seat(tx.Sender)
				}
			}
		}
	}
	if a.twin.End(); a.twin.Hash() != a.Hash() {
		a.t.Fatal("a restored ledger went its own way")
	}
	if out.Epoch == nil {
		return
	}
	if int(out.Epoch.Number) != len(a.hashes)+1 || out.Epoch.History != proof.NewTree(a.hashes).Root() {
		a.t.Fatalf("epoch %d does not follow the history", out.Epoch.Number)
	}
	a.hashes = append(a.hashes, out.Epoch.Hash())
	for _, ch := range out.Charters {
		a.auditCharter(ch, out)
	}
	for _, ch := range out.Charters {
		maps.DeleteFunc(a.current, func(p proof.Prefix, _ *Charter) bool { return p.Overlaps(ch.Prefix) })
		a.current[ch.Prefix] = ch
	}
}

func (a *auditor) auditCharter(ch *Charter, out Outcome) {
	require := func(ok bool, promise string) {
		if !ok {
			a.t.Fatalf("cohort %v, term %d: broken: %s", ch.Prefix, ch.Term, promise)
		}
	}
	require(ch.Term == out.Epoch.Number && ch.Path.Root(ch.Hash()) == out.Epoch.Root, "it is in its epoch")
	require(a.Cohort(ch.Prefix.First()) == ch, "a prefix gets one charter an epoch")

	old := a.current[ch.Prefix]
	var previous proof.Hash
	if low, high := ch.Prefix.Halves(); a.current[low] != nil {
		l, h := a.current[low], a.current[high]
		for _, half := range []*Charter{l, h} {
			require(bits.OnesCount16(a.reported[half.Hash()]) >= a.g.Threshold && !half.Incomplete(), "only halves that are ready and complete merge")
			require(half.Gap == ch.Gap && !slices.ContainsFunc(ch.Members, func(m proof.Member) bool { return half.Seat(m.ID) < 0 }), "a merge changes no gap and no seat")
		}
		if old, previous = l, proof.Merged(l.Hash(), h.Hash()); h.Term < l.Term {
			old = h
		}
	} else if old == nil {
		old = a.current[ch.Prefix.Truncate(ch.Prefix.Len-1)]
		low, high := old.Prefix.Halves()
		require(a.Cohort(low.First()).Term == ch.Term && a.Cohort(high.First()).Term == ch.Term, "both halves come at once")
	}
	require(ch.Previous == cmp.Or(previous, old.Hash()), "it names its predecessor")

	live := 0
	for i, m := range ch.Members {
		p, _ := a.Peer(m.ID)
		require(ch.Seat(m.ID) == i && m == p.Member, "members are distinct, with their newest keys")
		require(old.Seat(m.ID) >= 0 || p.Presence == record.Live && !p.Leaving, "only the live are newly seated")
		if p.Presence == record.Live {
			live++
		}
	}
	require(len(ch.Members) == a.g.CohortSize && live >= a.g.Threshold, "n seats, t of them live")

	since := old.Since
	if old.Term == 1 || bits.OnesCount16(a.reported[old.Hash()]) >= a.g.Threshold {
		since = old.Term
	}
	told := false
	for _, r := range out.Reports {
		if r.Prefix == ch.Prefix && r.Peer == (proof.Key{}) {
			require(r.Term == ch.Term, "a report on a gap names the term")
			told = true
		}
	}
	require(told == (ch.Gap != old.Gap), "a gap opens or closes only with a report")
	require(old.Incomplete() || ch.Gap.To >= old.Gap.To, "what was written off stays in every later charter")
	if ch.Since == ch.Term {
		require(ch.Gap.To == ch.Term && ch.Gap.From <= old.Since && (!old.Incomplete() || ch.Gap.From == old.Gap.From), "the gap covers what is skipped")
	} else {
		require(ch.Since <= since, "it takes over from the last ready term")
	}
}

// auditState checks what must hold between any two blocks.
func (a *auditor) auditState() {
	kept, covered := a.Epochs(), 0
	for c := range a.within(proof.Prefix{}) {
		covered += breadth(c.prefix().Len)
		last := c.charter
		for i, ch := range c.past {
			if ch.Prefix.Len > c.prefix().Len { // the two halves of a merge end the past
				halves := slices.SortedFunc(slices.Values(c.past[i:]), func(x, y *Charter) int { return x.Prefix.Compare(y.Prefix) })
				if len(halves) != 2 || proof.Merged(halves[0].Hash(), halves[1].Hash()) != last.Previous ||
					!slices.Contains(kept, a.epochs[halves[0].Term-1].Epoch) || !slices.Contains(kept, a.epochs[halves[1].Term-1].Epoch) {
					a.t.Fatalf("cohort %v: the past breaks off at a merge", c.prefix())
				}
				last = c.past[i+1]
				break
			}
			// Only a term that was ready may skip, and only to the one that opened its gap.
			skips := i > 0 && last.Incomplete() && ch.Term == last.Gap.To && append([]*Charter{c.charter}, c.past...)[i-1].Since == last.Term
			if ch.Hash() != last.Previous && !skips || !slices.Contains(kept, a.epochs[ch.Term-1].Epoch) {
				a.t.Fatalf("cohort %v: the past breaks off at term %d", c.prefix(), ch.Term)
			}
			last = ch
		}
		if last.Term > c.charter.Since || c.charter.Incomplete() && last.Term > c.charter.Gap.From && len(c.past) < record.MaxPast || len(c.past) > record.MaxPast {
			a.t.Fatalf("cohort %v keeps %d charters, back to term %d", c.prefix(), len(c.past), last.Term)
		}
	}
	if covered != breadth(0) {
		a.t.Fatal("the cohorts do not cover the ids")
	}
	snapshot := a.Snapshot()
	if !bytes.Equal(snapshot, a.twin.Snapshot()) || a.twin.Status() != a.Status() {
		a.t.Fatal("a restored ledger has another snapshot")
	}
	var err error
	if a.twin, err = Restore(a.g, snapshot); err != nil || a.twin.Status() != a.Status() {
		a.t.Fatalf("restored %+v from %+v: %v", a.twin, a.Status(), err)
	}
	for _, p := range a.roll { // a snapshot leaves these out
		if q := a.twin.peers[p.ID]; p.load != q.load || p.bareSeats != q.bareSeats || len(p.seats) != len(q.seats) {
			a.t.Fatalf("a peer has %+v, and once restored %+v", a.Share(p.ID), a.twin.Share(p.ID))
		}
	}
}

func TestInvariantsHoldThroughChaosAndItEnds(t *testing.T) {
	slow.EvenIfShort(t)
	liveThroughChaos(t, *seeds, proof.LocalTiming().Silence, proof.Duration(4*time.Hour))
}

// The local timing's Silence is too short for them.
func TestInvariantsHoldThroughChaosWithEarlyStandIns(t *testing.T) {
	slow.Test(t)
	liveThroughChaos(t, *seeds/2, proof.Duration(2*time.Minute), proof.Duration(30*time.Minute))
}

func liveThroughChaos(t *testing.T, seeds uint64, silence, tenure proof.Duration) {
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			dice := rand.New(rand.NewPCG(seed, 0))
			n := newNetwork(t, 7+dice.IntN(8), func(g *proof.Genesis) {
				g.SeatsPerPeer, g.Timing.Silence, g.Timing.Tenure = 4, silence, tenure
				if seed%3 == 0 {
					g.Threshold, g.CohortSize = 3, 4
				}
			})
			a := &auditor{network: n, current: map[proof.Prefix]*Charter{}, reported: map[proof.Hash]uint16{}}
			a.twin, _ = Restore(n.g, n.Snapshot())
			a.hashes = []proof.Hash{n.epochs[0].Hash()}
			for c := range n.within(proof.Prefix{}) {
				a.current[c.prefix()] = c.charter
			}
			n.watch = a.audit
			for range 30 {
				for range 5 {
					n.stir(dice)
				}
				a.auditState()
			}

			n.stuck = func(*Charter) bool { return false }
			n.restart(n.nodes...)
			for range n.g.CohortSize {
				n.join("", 0)
			}
			n.run(3*time.Minute - time.Second)
			n.until(time.Second, "writable", n.writable) // balancing goes on, so one may be in handover
			a.auditState()
			if got := n.Status(); got.Incomplete > 0 || got.Outage {
				t.Fatalf("after the faults ended: %+v", got)
			}
			// One good instant is not enough: terms that never stop changing have those too.
			writable := 0
			for range 100 {
				if n.run(613 * time.Millisecond); n.writable() {
					writable++
				}
			}
			if writable < 90 {
				t.Fatalf("writable for only %d%% of the next minute", writable)
			}
			for _, tx := range a.applied {
				if n.Check(tx) == nil {
					t.Fatalf("a %T can be replayed", tx.Tx().Body)
				}
			}
		})
	}
}

func FuzzRestore(f *testing.F) {
	n := newNetwork(f, 8)
	dice := rand.New(rand.NewPCG(1, 1))
	for range 4 {
		f.Add(n.Snapshot())
		for range 10 {
			n.stir(dice)
		}
	}
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		if s, err := Restore(n.g, snapshot); err == nil {
			if _, err := Restore(n.g, s.Snapshot()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// handOver has those members of each unready term say that they are ready who could be: they
// are running and have room, and can reach t members of each term that they take over from.
func (n *network) handOver() {
	running := func(ch *Charter) (count int) {
		for _, p := range n.members(ch) {
			if !p.down {
				count++
			}
		}
		return count
	}
	for c := range n.within(proof.Prefix{}) {
		if slices.ContainsFunc(c.past, func(ch *Charter) bool { return ch.Term >= c.charter.Since && running(ch) < n.g.Threshold }) {
			continue
		}
		for i, p := range n.members(c.charter) {
			if !p.down && c.current(i) && !c.seats[i].Full && c.ready&(1<<i) == 0 {
				n.send(p.identity, &record.Ready{Seats: []record.Readiness{{Prefix: c.prefix(), Term: c.charter.Term, Progress: record.Searching}}})
			}
		}
	}
}

// Peers stop, return, die and fill up in the midst of handovers. Those that are gone or full in the end stay so.
// There are enough others, and so the ledger must find every cohort a term without waiting out anybody's Silence.
func TestNoCohortIsLeftWaitingWhileThereArePeersToSeat(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			dice := rand.New(rand.NewPCG(seed, 1))
			n := newNetwork(t, 12, public, func(g *proof.Genesis) { g.SeatsPerPeer = 4 })
			n.stuck = func(*Charter) bool { return true } // but for handOver
			n.handOver()
			var out []*node
			for range 8 {
				for range 1 + dice.IntN(12) {
					switch p, roll := n.nodes[dice.IntN(len(n.nodes))], dice.IntN(8); {
					case len(out) == 4 || roll < 2 && len(out) > 0:
						back := 1 + dice.IntN(len(out))
						n.restart(out[:back]...)
						out = out[back:]
					case slices.Contains(out, p):
					case roll < 3:
						n.restart(p)
					case roll < 6:
						n.depart(p)
						p.down, out = true, append(out, p)
					case roll < 7:
						n.kill(p)
						out = append(out, p)
					default:
						n.setFull(true, p)
						out = append(out, p)
					}
					if n.run(time.Duration(dice.Int64N(int64(8 * time.Second)))); dice.IntN(3) == 0 {
						n.handOver()
						n.run(0)
					}
				}
				n.until(3*time.Minute, "every cohort has t voters", func() bool {
					n.handOver()
					for c := range n.within(proof.Prefix{}) {
						if c.voters() < n.g.Threshold {
							return false
						}
					}
					return true
				})
			}
		})
	}
}
