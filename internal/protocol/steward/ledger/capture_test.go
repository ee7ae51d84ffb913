package ledger

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

var (
	siegeDays  = flag.Int("siege-days", 3, "how many days the attacks on one cohort last")
	siegeSeeds = flag.Uint64("siege-seeds", 2, "how many networks are attacked")
	handicap   = flag.Bool("siege-handicap", false, "also attack networks whose honest peers are crowded and busy")
)

const (
	siegePeers = 1000
	gangSize   = siegePeers / 100

	// One honest peer is replaced in every second block, which makes 5% an hour.
	siegeBlock = time.Hour / (siegePeers / 20) / 2
)

// A siege runs the ledger of a network with public timing while gangs attack it.
// It calls the ledger below its signature checks, which would make a year take hours.
type siege struct {
	*network
	dice    *rand.Rand
	disks   disks
	honest  []*peer
	gangs   []*gang
	issued  []*Charter // by the last block
	blocks  int
	rotated int // honest peers that have been replaced
	moves   int // seats that have changed hands
}

// disks are what invitations vouch for: one of some sizes for each honest peer, and one size for a gang's. Zero is the default.
type disks struct {
	honest []int64
	gang   int64

	// handicapped puts the honest peers with two ISPs, and has them always copying, so that every rule of seating prefers a gang's.
	handicapped bool
}

var (
	equalDisks = disks{honest: []int64{0}}
	// Here too, a gang has a hundredth of all that is vouched for.
	mixedDisks = disks{honest: []int64{50e9, 50e9, 50e9, 250e9, 1e12}, gang: 280e9}
)

// A gang is one attacker's identities. They all want seats in the target's cohort.
type gang struct {
	strategy
	peers  []*peer
	target proof.BlockID
	most   int // seats that it has held there at once
}

// A strategy is what each identity does in every block while it is not seated in the target.
type strategy struct {
	name string
	act  func(s *siege, p *peer, target *cohort)
}

var strategies = []strategy{
	{"never leaves", func(*siege, *peer, *cohort) {}},
	{"leaves and returns", func(s *siege, p *peer, _ *cohort) {
		if len(p.seats) > 0 {
			s.depart(p)
		} else if p.Leaving {
			s.enter(p.ID, nil, hugeDisk)
		}
	}},
	{"goes silent, and returns with another disk", func(s *siege, p *peer, _ *cohort) {
		if len(p.seats) > 0 {
			s.listen(p, everySteward)
		} else if !p.live() {
			s.enter(p.ID, nil, s.dice.Int64N(hugeDisk))
		}
	}},
	{"refuses other seats by saying that it is full", func(s *siege, p *peer, target *cohort) {
		if full := !aboutToChange(target); full != p.Full {
			s.update(p, func() { p.Full = full })
		}
	}},
	{"waits for each vacancy with no seats", ambush},
	{"picks its target after seeing its lots, and waits there", ambush},
}

// hindsight is the index of the strategy that does not have its target chosen for it.
const hindsight = 5

// ambush stays away, and so has no seats, until a member of the target is about to be replaced.
func ambush(s *siege, p *peer, target *cohort) {
	if !aboutToChange(target) {
		s.depart(p)
	} else if p.Leaving {
		s.enter(p.ID, nil, hugeDisk)
	}
}

func aboutToChange(c *cohort) bool {
	return slices.ContainsFunc(c.seats, func(st seat) bool { return !st.seatable() })
}

const (
	hugeDisk     = 1 << 40
	everySteward = 0b1111
)

// newSiege founds a network in which each strategy has a gang, with a target of its own.
func newSiege(t testing.TB, seed uint64, strategies ...strategy) *siege {
	return newSiegeOf(t, equalDisks, seed, strategies...)
}

func newSiegeOf(t testing.TB, disks disks, seed uint64, strategies ...strategy) *siege {
	s := &siege{
		disks:   disks,
		network: newNetwork(t, 0, public, func(g *proof.Genesis) { g.FoundingPeers = siegePeers }),
		dice:    rand.New(rand.NewPCG(seed, 0)),
	}
	s.Begin(s.now)
	for _, strategy := range strategies {
		g := &gang{strategy: strategy, target: proof.BlockID(s.random())}
		for range gangSize {
			g.peers = append(g.peers, s.newcomer(hugeDisk))
		}
		s.gangs = append(s.gangs, g)
	}
	for len(s.roll) < siegePeers {
		s.honest = append(s.honest, s.newcomer(0))
	}
	for s.End(); len(s.cohorts) == 0; {
		s.step(func() {})
	}
	return s
}

func (s *siege) random() (h proof.Hash) {
	for i := 0; i < len(h); i += 8 {
		binary.BigEndian.PutUint64(h[i:], s.dice.Uint64())
	}
	return h
}

func (s *siege) newcomer(capacity int64) *peer {
	id := proof.Key(s.random())
	offer := record.Offer{Uses: 1, Expires: s.now.Add(proof.Duration(time.Hour)), CapacityBytes: s.disks.gang}
	if capacity == 0 { // only gangs boast
		offer.CapacityBytes = s.disks.honest[int(id[0])%len(s.disks.honest)]
	}
	s.enter(id, &record.Admission{Invitation: record.Invitation{Offer: offer, Inviter: s.inviter.Key(), Bearer: id}}, capacity)
	if capacity == 0 && s.disks.handicapped {
		s.relocate(s.peers[id], isp(id[1]%2))
		s.peers[id].behind = []proof.Prefix{{Len: proof.MaxPrefixBits}}
	}
	return s.peers[id]
}

// enter enrols a peer with a new voting key and a new store.
func (s *siege) enter(id proof.Key, admission *record.Admission, capacity int64) {
	known, _ := s.Peer(id)
	body := &record.Enrol{
		Previous: known.Enrolment, Admission: admission, Epoch: s.history.epochs,
		VotingKey: proof.Key(s.random()), CapacityBytes: capacity,
	}
	binary.BigEndian.PutUint64(body.Store[:], s.dice.Uint64())
	change, err := s.enrol(id, body, s.random())
	if err != nil {
		s.t.Fatal(err)
	}
	change()
}

func (s *siege) depart(p *peer) {
	if !p.Leaving {
		s.update(p, func() { p.Leaving = true })
	}
}

// step makes one block, in which stewards and members do their duty and then act runs.
func (s *siege) step(act func()) {
	s.now = s.now.Add(proof.Duration(siegeBlock))
	s.Begin(s.now)
	for seat := 0; s.beacon.collecting && seat < s.Council().Quorum(); seat++ {
		s.beacon.shares[seat], s.beacon.closesAt = s.random(), s.now // blocks here are far more than a heartbeat apart
	}
	s.beacon.close(s.now, s.timing, s.Council())
	for _, ch := range s.issued {
		c := s.cohorts[ch.Prefix]
		for i, st := range c.seats {
			if st.live() && c.current(i) {
				s.markReady(c, i, record.Whole)
			}
			if len(c.past) > 0 && c.past[0].Members[i].ID != st.ID {
				s.moves++
			}
		}
	}
	act()
	s.issued = s.End().Charters
}

// last runs the siege for some days. Half of the honest peers who go say so, and each is replaced by a new identity.
func (s *siege) last(days int) {
	for range time.Duration(days) * 24 * time.Hour / siegeBlock {
		s.step(func() {
			if s.blocks++; s.blocks%2 == 0 {
				i := s.dice.IntN(len(s.honest))
				if s.rotated++; s.rotated%2 == 0 {
					s.depart(s.honest[i])
				} else {
					s.listen(s.honest[i], everySteward)
				}
				s.honest[i] = s.newcomer(0)
			}
			for _, g := range s.gangs {
				g.attack(s)
			}
		})
	}
}

func (g *gang) attack(s *siege) {
	target, held := s.cohortOf(g.target), 0
	for _, p := range g.peers {
		if !holds(target.seats, p) {
			g.act(s, p, target)
			continue
		}
		if held++; p.Leaving || p.Full || !p.live() {
			s.enter(p.ID, nil, hugeDisk)
		}
	}
	g.most = max(g.most, held)
}

// luckiest returns the cohort in which the fewest peers stand before f+1 of the gang.
func (g *gang) luckiest(s *siege) (target proof.BlockID) {
	fewest := siegePeers
	for c := range s.within(proof.Prefix{}) {
		ours := 0
		for rank, p := range s.pool.nearest(c.prefix().Bits, min(fewest, 100)) {
			if slices.Contains(g.peers, p) {
				if ours++; ours > s.g.Faults() {
					target, fewest = c.prefix().First(), rank
					break
				}
			}
		}
	}
	return target
}

// The whole year is run with -siege-days 365 -siege-seeds 20 -timeout 0.
func TestOnePercentOfThePeersCannotCaptureAChosenCohort(t *testing.T) { besiege(t, equalDisks) }

func TestOnePercentOfTheCapacityCannotCaptureAChosenCohort(t *testing.T) { besiege(t, mixedDisks) }

// Every cohort is concentrated here, which makes it three times as slow as those.
func TestAGangThatIsIdleAndWellSpreadCannotCaptureAChosenCohort(t *testing.T) {
	if !*handicap {
		t.Skip("give -siege-handicap to run it")
	}
	besiege(t, disks{honest: []int64{0}, handicapped: true})
}

func besiege(t *testing.T, disks disks) {
	slow.Test(t)
	most := make([][]int, len(strategies)) // by strategy and seed
	for i := range most {
		most[i] = make([]int, *siegeSeeds)
	}
	t.Run("seed", func(t *testing.T) {
		for seed := range *siegeSeeds {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				s := newSiegeOf(t, disks, seed, strategies...)
				s.gangs[hindsight].target = s.gangs[hindsight].luckiest(s)
				s.last(*siegeDays)
				for i, g := range s.gangs {
					most[i][seed] = g.most
				}
			})
		}
	})
	g := newNetwork(t, 0).g
	for i, seats := range most {
		t.Logf("most seats, by seed: %v for a gang that %s", seats, strategies[i].name)
		overF := slices.DeleteFunc(slices.Clone(seats), func(n int) bool { return n <= g.Faults() })
		// Among 1,024 cohorts there is usually one where luck has put f+1 within reach.
		if slices.Max(seats) >= g.Threshold || len(overF) > 1 && i != hindsight {
			t.Errorf("a gang that %s captured its target", strategies[i].name)
		}
	}
}

// BenchmarkRotation reports what rotation costs a network of 1,000 honest peers, and how evenly it leaves them loaded.
func BenchmarkRotation(b *testing.B) {
	const days = 10
	for b.Loop() {
		s := newSiege(b, 1)
		s.last(2)
		s.moves, s.rotated = 0, 0
		began := time.Now()
		s.last(days)
		b.ReportMetric(float64(time.Since(began).Microseconds())/float64(s.rotated), "µs/rotated-peer")
		b.ReportMetric(float64(s.moves)/float64(s.rotated), "moves/rotated-peer")
		var seats []int
		for _, p := range s.honest {
			seats = append(seats, len(p.seats))
		}
		slices.Sort(seats)
		b.ReportMetric(float64(seats[len(seats)/10]), "p10-seats")
		b.ReportMetric(float64(seats[len(seats)-1]), "max-seats")
	}
}

// BenchmarkFreshIdentities measures what lots do not stop: a gang that is given 1% of all new
// invitations, keeps each identity that is a candidate of its target, and replaces the others.
func BenchmarkFreshIdentities(b *testing.B) {
	for b.Loop() {
		var overF, reachedT []int
		for seed := range uint64(5) {
			s := newSiege(b, seed, strategy{act: func(*siege, *peer, *cohort) {}})
			g, day := s.gangs[0], 0
			for ; g.most < s.g.Threshold && day < 365; day++ {
				for i, p := range g.peers { // ten a day, of 1,200
					if target := s.cohortOf(g.target); !holds(target.seats, p) && !slices.Contains(s.candidates(target.prefix()), p) {
						s.depart(p)
						g.peers[i] = s.newcomer(hugeDisk)
					}
				}
				if s.last(1); g.most > s.g.Faults() && len(overF) == len(reachedT) {
					overF = append(overF, day+1)
				}
			}
			reachedT = append(reachedT, day)
		}
		b.Logf("days until over f: %v; until t: %v", overF, reachedT)
	}
}
