package steward_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	peerd "lanternpost.org/lanternpost/internal/peer"
	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/steward"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// handOver has some stewards vote for a council, as the command does, and waits until it serves.
func (n *network) handOver(next proof.Council, voters ...*daemon) error {
	link := rpc.NewLink(context.Background(), n.client)
	for _, voter := range voters {
		if err := steward.CheckNomination(link, n.verifier, next); err != nil {
			return err
		}
		_, err := council.Vote(link, n.verifier, voter.identity, &record.Vote{Motion: record.Motion{Action: record.Nominate, Stewards: next}})
		n.must(err)
	}
	n.eventually("change the council", func() error {
		if serving, err := steward.Serving(link, n.verifier); err != nil || serving.Seat(next[len(next)-1].ID) < 0 {
			return errors.Join(err, errors.New("the old one serves"))
		}
		return nil
	})
	return nil
}

// Three of the four serving stewards are running, with sound disks and the genesis file that they were started with.
func TestAQuorumThatRestartsAfterAChangeOfCouncilGoesOn(t *testing.T) {
	slow.Test(t)
	n := newNetwork(t)
	founders, newcomer := slices.Clone(n.stewards), n.newSteward()
	n.start(founders...)
	n.launch(newcomer)
	p := n.join(founders[0], 4)[0]
	n.route(founders[0])
	n.must(n.handOver(proof.Council{founders[1].Steward, founders[2].Steward, founders[3].Steward, newcomer.Steward}, founders[1:]...))
	n.route(newcomer)
	founders[0].stop() // it has retired
	founders[1].stop() // the one fault that a council of four bears
	n.advance(p, newcomer, 2)

	founders[2].stop()
	founders[3].stop()
	log := founders[2].transcribe()
	n.doWithout(founders[1]) // the retired one needs no excuse
	n.launch(founders[2], founders[3])
	n.eventually("come back", func() error {
		if _, err := call[*wire.Ledger](n.client, founders[2], new(wire.AskLedger)); err != nil {
			return errors.Join(err, log.has("caught up"))
		}
		return nil
	})
}

// "nominate refuses a change that would leave too few stewards who are running and have caught up."
func TestNominateRefusesACouncilThatHasNoRunningQuorum(t *testing.T) {
	slow.Test(t)
	n := newNetwork(t)
	founders := slices.Clone(n.stewards)
	n.start(founders...)
	n.join(founders[0], 4)
	n.route(founders[0])

	// Nobody runs these two, as when their ids are mistyped. A quorum of six is five.
	next := append(slices.Clone(n.genesis.Stewards), n.newSteward().Steward, n.newSteward().Steward)
	if n.handOver(next, founders[:3]...) != nil {
		return
	}
	time.Sleep(2 * n.genesis.Timing.Lease.Std())
	link := rpc.NewLink(context.Background(), n.client)
	_, err := council.Vote(link, n.verifier, founders[0].identity, &record.Vote{Motion: record.Motion{Action: record.Nominate, Stewards: n.genesis.Stewards}})
	t.Fatalf("the change was let through, and the council has %d running stewards where it needs %d; a vote to undo it gets: %v", len(founders), next.Quorum(), err)
}

// One steward of four is voted out. It is the nearest to the peers, and tells them of the change with false addresses for the others.
func TestARetiringStewardCannotCutThePeersOffFromTheCouncil(t *testing.T) {
	slow.Test(t)
	for _, lying := range []bool{false, true} {
		t.Run(fmt.Sprint("lying=", lying), func(t *testing.T) {
			n := newNetwork(t)
			founders, newcomer := slices.Clone(n.stewards), n.newSteward()
			retiring, honest := founders[0], founders[1]
			for _, d := range founders {
				d.config.WrapHandler = func(h rpc.Handler) rpc.Handler {
					return rpc.HandlerFunc(func(from proof.Key, request wire.Message) wire.Message {
						reply := h.Handle(from, request)
						lease, ok := reply.(*wire.Lease)
						switch {
						case !ok || len(lease.Successions) == 0:
						case d != retiring:
							time.Sleep(50 * time.Millisecond)
						case lying:
							last := lease.Successions[0]
							last.Stewards = slices.Clone(last.Stewards)
							for i := range last.Stewards {
								last.Stewards[i].Addrs = []string{"/ip4/127.0.0.1/tcp/9", "/ip4/127.0.0.1/udp/9/quic-v1"}
							}
							lease.Successions = []proof.Succession{last}
						}
						return reply
					})
				}
			}
			n.start(founders...)
			n.launch(newcomer)

			runPeers := func(dirs []string) (stop func()) {
				ctx, cancel := context.WithCancel(context.Background())
				var running sync.WaitGroup
				for _, dir := range dirs {
					p, err := peerd.Open(peerd.Config{Dir: dir, Genesis: n.genesis, Listen: []string{"/ip4/127.0.0.1/tcp/0"}, Invitation: n.token.String()})
					n.must(err)
					running.Go(func() { _ = p.Run(ctx) })
				}
				stop = func() { cancel(); running.Wait() }
				t.Cleanup(stop)
				return stop
			}
			dirs := []string{t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()}
			stop := runPeers(dirs)
			open := func() (members int) {
				for _, member := range n.route(honest).Contacts() {
					head, err := rpc.Call[*wire.Head](rpc.NewLink(context.Background(), n.client), member, new(wire.Query), time.Second)
					if err == nil && head.Open {
						members++
					}
				}
				return members
			}
			n.eventually("open the first term", func() error {
				if open() < len(dirs) {
					return errors.New("it is not open")
				}
				return nil
			})

			link := rpc.NewLink(context.Background(), n.client)
			next := proof.Council{founders[1].Steward, founders[2].Steward, founders[3].Steward, newcomer.Steward}
			for _, voter := range founders[1:] {
				_, err := council.Vote(link, n.verifier, voter.identity, &record.Vote{Motion: record.Motion{Action: record.Nominate, Stewards: next}})
				n.must(err)
			}
			n.eventually("change the council", func() error {
				if serving, err := steward.Serving(link, n.verifier); err != nil || serving.Seat(newcomer.ID) < 0 {
					return errors.Join(err, errors.New("the newcomer is not serving"))
				}
				return nil
			})
			n.status(newcomer)
			time.Sleep(n.genesis.Timing.Lease.Std())
			retiring.stop()

			for _, when := range []string{"after the change", "after the peers were restarted"} {
				time.Sleep(10 * n.genesis.Timing.Lease.Std())
				if members, live := open(), n.status(honest).Peers[record.Live]; members < n.genesis.Threshold {
					t.Errorf("ten leases %s, the term is open at %d members, and the four honest stewards hear %d of %d peers", when, members, live, len(dirs))
				}
				stop()
				stop = runPeers(dirs)
			}
		})
	}
}

// runRealPeers starts the founding peers, and returns a client that has saved the block "letter".
func (n *network) runRealPeers() *client.Client {
	n.needPeers()
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for range n.genesis.FoundingPeers {
		p, err := peerd.Open(peerd.Config{Dir: n.TempDir(), Genesis: n.genesis, Listen: []string{"/ip4/127.0.0.1/tcp/0"}, Invitation: n.token.String()})
		n.must(err)
		running.Go(func() { _ = p.Run(ctx) })
	}
	n.Cleanup(func() { cancel(); running.Wait() })
	n.route(n.stewards[0])

	owner, network := proof.NewSecret(), n.dial(n.genesis)
	token := record.Invite(n.genesis.Network, n.inviter, proof.NewSecret(), record.Offer{For: record.ForCollections, Uses: 1})
	n.must(network.Register(ctx, owner, token.String()))
	c := network.Client(owner, nil)
	n.eventually("save", func() error {
		_, err := c.Put(ctx, "letter", []byte("saved"), client.PutOptions{})
		return err
	})
	return c
}

func (n *network) dial(g *proof.Genesis) *client.Network {
	network, err := client.Dial(client.Config{Genesis: g})
	n.must(err)
	n.Cleanup(func() { network.Close() })
	return network
}

// replaceFounders replaces so many of them, one at a time as the operator's guide says, and returns those who then serve.
func (n *network) replaceFounders(count int) []*daemon {
	serving := slices.Clone(n.stewards)
	for range count {
		current := *n.genesis
		current.Successions = n.verifier.Successions()
		retiring, newcomer := serving[0], n.newSteward()
		newcomer.config.Genesis = &current
		n.launch(newcomer)
		serving = append(serving[1:], newcomer)
		var next proof.Council
		for _, d := range serving {
			next = append(next, d.Steward)
		}
		n.must(n.handOver(next, serving[:3]...))
		n.status(newcomer)
		time.Sleep(n.genesis.Timing.Lease.Std())
		retiring.stop()
	}
	return serving
}

// "Running peers and clients learn of the change by themselves." No peer or steward fails, and the term stays the same.
func TestARunningWritersProofsAreAnchoredAfterStewardsAreReplaced(t *testing.T) {
	slow.Test(t)
	n := newNetwork(t)
	n.start(n.stewards...)
	writer := n.runRealPeers()
	ctx, stop := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	writing.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			_, _ = writer.Put(ctx, "diary", []byte("another day"), client.PutOptions{})
		}
	})
	n.replaceFounders(3)
	stop()
	writing.Wait()

	saved, err := writer.Put(t.Context(), "news", []byte("written just now"), client.PutOptions{})
	n.must(err)
	time.Sleep(5 * n.genesis.Timing.Stamp.Std())
	current := *n.genesis
	current.Successions = n.verifier.Successions()
	reader := n.dial(&current)
	got, err := reader.Client(proof.Secret{}, nil).In(writer.Collection()).AllowCaveats().Get(t.Context(), "news", client.GetOptions{})
	n.must(err)
	received, err := n.verifier.Verify(saved.Proof, proof.At(time.Now()))
	n.must(err)
	kept, err := n.verifier.Verify(got.Proof, got.Proof.Charter.Expires)
	n.must(err)
	findings, err := reader.Findings(t.Context())
	n.must(err)
	// The writer's proof has no stamp. It would be unanchored, and not undated, if no serving steward vouched for its charter.
	if received.Verdict() != proof.Undated || kept.Verdict() != proof.Anchored || len(findings.List) > 0 {
		t.Errorf("the writer's proof is %v; five rounds of stamps later, the members' is %v; there are %d findings: %.200s",
			received.Verdict(), kept.Verdict(), len(findings.List), fmt.Sprint(findings.List))
	}
}

// "With the ledger down, reads, checks and repair go on." The reader has the newest genesis, with every peer as a seed.
func TestReadsGoOnWithoutStewardsAfterStewardsAreReplaced(t *testing.T) {
	slow.Test(t)
	for _, replaced := range []int{0, 3} {
		t.Run(fmt.Sprint("replaced=", replaced), func(t *testing.T) {
			n := newNetwork(t)
			n.start(n.stewards...)
			writer := n.runRealPeers()
			serving := n.replaceFounders(replaced)
			time.Sleep(5 * n.genesis.Timing.Stamp.Std())
			current := *n.genesis
			current.Seeds = n.route(serving[0]).Contacts()
			current.Successions = n.verifier.Successions()
			n.stopAll()

			reader := n.dial(&current).Client(proof.Secret{}, nil).In(writer.Collection()).AllowCaveats()
			if _, err := reader.Get(t.Context(), "letter", client.GetOptions{}); err != nil {
				t.Errorf("all four holders are running, and the read gets: %v", err)
			}
		})
	}
}

func TestNominateCountsNewcomersThatRunAndNoAddressThatItCannotTry(t *testing.T) {
	slow.EvenIfShort(t)
	n := newNetwork(t)
	n.start(n.stewards...)
	check := func(next proof.Council) error {
		return steward.CheckNomination(rpc.NewLink(t.Context(), n.client), n.verifier, next)
	}
	moved := slices.Clone(n.genesis.Stewards)
	moved[0].Consensus = n.freeAddress()
	n.must(check(moved))
	if moved[1].Consensus = n.freeAddress(); check(moved) == nil {
		t.Error("two of four may move at once, and a mistake in that would stop the ledger")
	}
	newcomer := n.newSteward()
	n.launch(newcomer)
	six := append(slices.Clone(n.genesis.Stewards), newcomer.Steward, n.newSteward().Steward)
	n.eventually("accept five running of six", func() error { return check(six) })
}

// newNetworkOf is newNetwork with a council of any size.
func newNetworkOf(t *testing.T, size int) *network {
	n := newNetwork(t)
	for len(n.stewards) < size {
		n.newSteward()
	}
	n.stewards = n.stewards[:size]
	n.genesis.Stewards, n.genesis.Network = councilOf(n.stewards), proof.Hash{}
	n.must(n.genesis.Seal())
	n.verifier, n.client = proof.NewVerifier(n.genesis, 64), n.newNode(proof.Secret{})
	n.token = record.Invite(n.genesis.Network, n.inviter, proof.NewSecret(), record.Offer{For: record.ForPeers, Uses: 1 << 20})
	n.checkpointOften()
	return n
}

func councilOf(stewards []*daemon) (c proof.Council) {
	for _, d := range stewards {
		c = append(c, d.Steward)
	}
	return c
}

func TestCouncilsOfEverySizeSurviveRestartsAndRestores(t *testing.T) {
	slow.Test(t)
	for _, size := range []int{1, 2, 3, 5, 7} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			n := newNetworkOf(t, size)
			n.start(n.stewards...)
			first, last := n.stewards[0], n.stewards[size-1]
			p := n.join(first, 4)[0]
			epoch := n.advance(p, first, 8) // the early blocks are pruned
			for _, d := range n.stewards {
				d.stop()
			}
			n.start(n.stewards...)
			if size > 1 {
				last.stop()
				n.wipe(last)
				n.start(last)
			}
			for _, d := range n.stewards[:n.genesis.Stewards.Faults()] {
				d.stop()
			}
			if later := n.advance(p, last, 2); later <= epoch {
				t.Errorf("the ledger was at epoch %d, and is now at %d", epoch, later)
			}
		})
	}
}

func TestACouncilGrowsFromOneStewardAndShrinksToThree(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n := newNetworkOf(t, 1)
	for range 4 {
		n.newSteward().config.CheckpointBytes = oftenBytes
	}
	n.start(n.stewards[0])
	p, serving := n.join(n.stewards[0], 4)[0], n.stewards[:1]
	n.advance(p, serving[0], 8)
	change := func(next []*daemon) {
		t.Logf("from %d to %d", len(serving), len(next))
		quorum := serving[len(serving)-councilOf(serving).Quorum():]
		n.eventually("nominate", func() error { return n.handOver(councilOf(next), quorum...) }) // a newcomer takes a moment to start
		n.eventually("learn of the change", func() error {
			if n.route(next[len(next)-1]); len(n.verifier.Council()) != len(next) {
				return fmt.Errorf("%d serve", len(n.verifier.Council()))
			}
			return nil
		})
		n.advance(p, next[len(next)-1], 1)
		for _, d := range serving {
			if !slices.Contains(next, d) {
				d.stop()
			}
		}
		serving = next
	}
	for size := 2; size <= 5; size++ {
		n.launch(n.stewards[size-1])
		change(n.stewards[:size])
	}
	for first := 1; first < 3; first++ {
		change(n.stewards[first:])
	}
	if n.handOver(councilOf(serving[1:]), serving...) == nil {
		t.Error("a council that bears no fault could drop a steward")
	}
	serving[0].stop()
	n.wipe(serving[0])
	n.start(serving[0])
	n.advance(p, serving[0], 1)
}

// A council of three needs every steward, also to put a mistaken address right. Four can move one first, and drop one later.
func TestNominateLetsAStewardMoveUncheckedOnlyIfThereIsNoOtherWay(t *testing.T) {
	for serving, allowed := range map[int]bool{3: true, 4: false} {
		net := prooftest.New(3, 4)
		net.Genesis.Stewards = net.Genesis.Stewards[:serving]
		link := rpctest.NewLink(net.Now.Std(), time.Hour, func(proof.Contact, wire.Message) (wire.Message, time.Duration) { return new(wire.Ledger), 0 })
		next := slices.Clone(net.Genesis.Stewards[:3])
		next[0].Addrs = []string{"mistaken"}
		if err := steward.CheckNomination(link, net.Verifier(), next); (err == nil) != allowed {
			t.Errorf("from %d stewards to 3, one of which moves: %v", serving, err)
		}
	}
}

// Stewards tell each other of every change when they start, so after one more none could start again.
func TestNominateRefusesMoreChangesThanAMessageHolds(t *testing.T) {
	net := prooftest.New(3, 4)
	v, all := net.Verifier(), []proof.Succession(nil)
	link := rpctest.NewLink(net.Now.Std(), time.Hour, func(proof.Contact, wire.Message) (wire.Message, time.Duration) { return new(wire.Ledger), 0 })
	for steward.CheckNomination(link, v, net.Genesis.Stewards) == nil && len(all) <= wire.MaxSuccessions {
		s := proof.Succession{From: proof.Term(len(all) + 2), Stewards: net.Genesis.Stewards}
		for i, retiring := range net.Stewards[:3] {
			s.Retiring.Add(i, retiring.Sign(s.Digest(net.Genesis.Network)))
		}
		all = append(all, s)
		if err := v.Follow(all); err != nil {
			t.Fatal(err)
		}
	}
	if len(all) != wire.MaxSuccessions {
		t.Errorf("%d changes were let through, and a message holds %d", len(all), wire.MaxSuccessions)
	}
}

func TestNominateDoesNotCountAStewardThatIsStalled(t *testing.T) {
	net := prooftest.New(3, 4)
	serving := net.Genesis.Stewards
	link := rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
		if to.ID == serving[0].ID {
			return &wire.Ledger{Stalled: time.Hour}, 0
		}
		return &wire.Ledger{Stalled: time.Second}, 0
	})
	if steward.CheckNomination(link, net.Verifier(), serving[:3]) == nil {
		t.Error("a council may need a steward that takes no part")
	}
	if err := steward.CheckNomination(link, net.Verifier(), serving[1:]); err != nil {
		t.Errorf("that steward cannot be dropped: %v", err)
	}
}

// So does one whose disk hangs while it opens its folder.
func TestNominateCountsNoNewcomerThatOnlySaysThatItIsBusy(t *testing.T) {
	net := prooftest.New(3, 4)
	newcomer := proof.Steward{Contact: proof.Contact{ID: prooftest.Secret("newcomer").Key()}}
	net.Genesis.Stewards = net.Genesis.Stewards[:2]
	for _, says := range []wire.Message{wire.Fail(wire.ErrBusy), &wire.Waiting{Wait: wire.WaitToBeLetIn}} {
		link := rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
			if to.ID == newcomer.ID {
				return says, 0
			}
			return new(wire.Ledger), 0
		})
		err := steward.CheckNomination(link, net.Verifier(), append(slices.Clone(net.Genesis.Stewards), newcomer))
		if (err == nil) != rpc.Is[*wire.Waiting](says) {
			t.Errorf("the newcomer says %v: %v", says, err)
		}
	}
}

// It would stop as soon as it had the ledger, and leave a council that could not vote it out again.
func TestNominateCountsNoNewcomerThatIsTooOld(t *testing.T) {
	net := prooftest.New(3, 4)
	newcomer := proof.Steward{Contact: proof.Contact{ID: prooftest.Secret("newcomer").Key()}}
	net.Genesis.Stewards = net.Genesis.Stewards[:2]
	for levels, allowed := range map[record.Levels]bool{{Now: 5}: true, {Now: 5, Next: 6}: false, {Now: 6}: false} {
		link := rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
			if to.ID == newcomer.ID {
				return &wire.Waiting{Wait: wire.WaitToBeLetIn, Runs: wire.Program{Supports: 5}}, 0
			}
			return &wire.Ledger{Levels: &wire.LevelReport{Levels: levels, Runs: wire.Program{Supports: 6}}}, time.Second
		})
		if err := steward.CheckNomination(link, net.Verifier(), append(slices.Clone(net.Genesis.Stewards), newcomer)); (err == nil) != allowed {
			t.Errorf("at %+v: %v", levels, err)
		}
	}
}

func TestNominateDoesNotCountOnANewcomerThatWouldWaitForADeadSteward(t *testing.T) {
	slow.Test(t)
	n := newNetwork(t)
	founders, newcomer := slices.Clone(n.stewards), n.newSteward()
	n.must(home.MarkUsed(newcomer.config.Dir)) // as if its key had been copied in
	n.start(founders...)
	n.launch(newcomer)
	insist[*wire.Waiting](n, n.client, newcomer, new(wire.AskWaiting))
	check := func() error {
		return steward.CheckNomination(rpc.NewLink(t.Context(), n.client), n.verifier, append(slices.Clone(n.genesis.Stewards), newcomer.Steward))
	}
	n.eventually("allow it while all run", check)
	founders[3].stop()
	if check() == nil {
		t.Error("a change that would stop the ledger is allowed")
	}
}

// The guide has the newcomer started and then nominated, and a script does that within milliseconds.
func TestNominateWaitsForANewcomerThatIsStarting(t *testing.T) {
	net := prooftest.New(3, 4)
	newcomer := proof.Steward{Contact: proof.Contact{ID: prooftest.Secret("newcomer").Key()}}
	net.Genesis.Stewards = net.Genesis.Stewards[:1]
	asked := 0
	link := rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
		if to.ID != newcomer.ID {
			return new(wire.Ledger), 0
		}
		if asked++; asked < 4 {
			return wire.Fail(wire.ErrBusy), 0
		}
		return &wire.Waiting{Wait: wire.WaitToBeLetIn}, 0
	})
	if err := steward.CheckNomination(link, net.Verifier(), append(slices.Clone(net.Genesis.Stewards), newcomer)); err != nil {
		t.Error(err)
	}
}
