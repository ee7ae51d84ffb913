package membership

import (
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// pullsPerBeat is how often a peer that knows it is behind asks for the directory, until some news comes.
	pullsPerBeat = 8
	// stewardsPulls is about how many of all the peers' pulls in a round go to stewards, at any size of network.
	stewardsPulls = 16
	// A peer whose neighbours have failed it this many times in a row asks anyone that it has heard of.
	pullsBeforeStrangers = 3

	// maxAcquaintances is plenty from which to draw a few relays and witnesses.
	maxAcquaintances = 1024
)

// Locate shows the way to a block's cohort.
func (a *Agent) Locate(r *wire.Locate) *wire.Located {
	located := new(wire.Located)
	if all := a.verifier.Successions(); len(all) > r.Successions {
		located.Successions = all
	}
	if route := a.Member.Route(r.Block); route != nil {
		located.Route = &wire.Route{Charter: route.Charter}
		for _, member := range route.Contacts() {
			located.Route.Addrs = append(located.Route.Addrs, a.Directory.Correct(member).Addrs)
		}
	}
	if standing, _ := a.Member.Standing(r.Block); !standing.Open {
		if members, term := a.Directory.Cohort(r.Block); term > standing.Term {
			located.Hints, located.Term = members, term
		}
	}
	return located
}

// Announced takes in a peer's address. To one that has lost its directory, such a visitor may be the only way back to the network.
func (a *Agent) Announced(from proof.Key, address record.Address) error {
	if from == address.ID && a.Directory.Table().Edition().Term == 0 {
		a.visitor.Store(&address.Contact)
	}
	return a.Directory.Hear(address)
}

// Hints returns the members of a block's cohort, as far as the directory knows.
func (a *Agent) Hints(block proof.BlockID) []proof.Contact {
	members, _ := a.Directory.Cohort(block)
	return members
}

// Known returns the peer's neighbours and some other peers, many of them more than once.
func (a *Agent) Known() []proof.Contact {
	return append(a.neighbours(), a.Directory.Peers(maxAcquaintances, proof.BlockID(a.Identity.Key()).Prefix(64).Bits)...)
}

// Landmarks returns the nodes that the peer may ping for minutes on end. A new peer knows only the
// stewards, so those are left out of a network that has thousands of new peers at once, at its founding.
func (a *Agent) Landmarks() []proof.Contact {
	landmarks := a.Known()
	if a.genesis.FoundingPeers <= maxAcquaintances {
		for _, steward := range a.verifier.Council() {
			landmarks = append(landmarks, steward.Contact)
		}
	}
	return landmarks
}

// neighbours names each peer once for each cohort that this one shares with it.
func (a *Agent) neighbours() (peers []proof.Contact) {
	for _, r := range a.Member.Routes() {
		for _, member := range r.Contacts() {
			if !a.isSelf(member) {
				peers = append(peers, a.Directory.Correct(member))
			}
		}
	}
	return peers
}

// followDirectory keeps the peer's directory current, and its own address in everybody's.
// While the stewards tell of nothing new it asks once in a lease, for the addresses of peers that have moved.
func (a *Agent) followDirectory(task rpc.Task) {
	random := rand.New(rand.NewChaCha8(proof.Digest("directory", new(a.Member.VotingKey.Key()))))
	beat, lease := a.genesis.Timing.Heartbeat.Std(), a.genesis.Timing.Lease.Std()
	var told *record.Address
	var due time.Duration
	for failures := 0; task.Err() == nil; {
		if !a.needsDirectory() && a.edition.Load() > 0 { // with no stewards it has only the seeds to go by
			task.Sleep(beat, &a.outdated)
			continue
		}
		own := a.ownAddress(task.Link().Now())
		if own != nil && (told == nil || told.Signature != own.Signature) {
			told, due = own, 0
			a.announce(own, a.neighbours()...)
		}
		before := a.Directory.Table()
		if a.behind() || a.Member.Uptime() >= due {
			source := a.source(random, failures)
			a.announce(own, source)
			// A liar can waste all the time that it is given, so a long copy gets more only after failures.
			if a.Directory.Pull(task.Link(), source, beat, beat<<min(failures, 6)) == nil {
				failures, due = 0, a.Member.Uptime()+lease
			} else {
				failures++
			}
		}
		switch {
		case a.Directory.Table() != before:
			if before.Edition().Term == 0 { // later ones can wait, and their syncs would slow the handovers that come with them
				a.copied.Raise()
			}
			task.Sleep(beat/2, nil) // a large network always has more news, and each edition costs its signatures
		case a.behind() || failures > 0 && failures <= 4*pullsPerBeat:
			task.Sleep(beat/pullsPerBeat, nil)
		default:
			task.Sleep(max(due-a.Member.Uptime(), beat), &a.outdated) // which a heartbeat also raises if the peer has moved
		}
	}
}

// heedEdition notes the newest directory that the stewards have. If they do not answer there is none to chase.
func (a *Agent) heedEdition(b *beat) {
	var newest proof.Term
	if len(b.leases) > b.council.Faults() {
		newest = attested(b, func(l *wire.Lease) proof.Term { return l.Directory })
	}
	if a.edition.Store(uint64(newest)); a.behind() {
		a.outdated.Raise()
	}
}

// behind reports whether the stewards have told of an edition that the peer lacks.
func (a *Agent) behind() bool {
	return proof.Term(a.edition.Load()) > a.Directory.Table().Edition().Term
}

// needsDirectory reports whether anyone may ask the peer the way. A newcomer waits for a
// seat, and so for neighbours, or else all newcomers would copy their directories from a few nodes.
func (a *Agent) needsDirectory() bool {
	return len(a.Member.Routes()) > 0 || a.Directory.Table().Edition().Term > 0 || slices.ContainsFunc(a.genesis.Seeds, a.isSelf)
}

func (a *Agent) isSelf(peer proof.Contact) bool { return peer.ID == a.Identity.Key() }

// source draws the node from which to copy the directory, after so many failures in a row.
func (a *Agent) source(random *rand.Rand, failures int) proof.Contact {
	// The number of cohorts is near that of peers. A peer with no directory yet can tell it from its seats.
	cohorts := a.Directory.Table().Edition().Cells / 2
	var sources []proof.Contact
	if routes := a.Member.Routes(); len(routes) > 0 {
		cohorts, sources = 1<<routes[0].Charter.Prefix.Len, routes[random.IntN(len(routes))].Contacts()
	}
	lost := failures >= pullsBeforeStrangers
	switch visitor := a.visitor.Load(); {
	case lost && failures%2 == 0 && visitor != nil && a.visitor.CompareAndSwap(visitor, nil):
		return *visitor
	case a.behind() && (random.IntN(cohorts+1) < stewardsPulls || lost && failures%pullsPerBeat == 0):
		sources = nil
	case lost && failures%2 == 1 && len(a.genesis.Seeds) > 0:
		sources = slices.Clone(a.genesis.Seeds)
	case lost || len(sources) == 0:
		sources = append(sources, a.Directory.Peers(len(sources)+2, random.Uint64())...)
	}
	if sources = slices.DeleteFunc(sources, a.isSelf); len(sources) > 0 {
		return a.Directory.Correct(sources[random.IntN(len(sources))])
	}
	stewards := a.verifier.Council()
	return stewards[random.IntN(len(stewards))].Contact
}

// ownAddress returns the peer's signed address, or nil if the directory has no need of one.
func (a *Agent) ownAddress(now time.Time) *record.Address {
	if addrs := a.Addrs(); len(addrs) > 0 {
		return a.Directory.Sign(a.Identity, addrs, uint64(proof.At(now)))
	}
	return nil
}

func (a *Agent) announce(own *record.Address, to ...proof.Contact) {
	slices.SortFunc(to, func(x, y proof.Contact) int { return x.ID.Compare(y.ID) })
	for _, peer := range slices.CompactFunc(to, func(x, y proof.Contact) bool { return x.ID == y.ID }) {
		if own != nil && a.verifier.Council().Seat(peer.ID) < 0 {
			a.Caller.Go(peer, &wire.Announce{Address: *own}, council.Timeout, func(wire.Message, error) {})
		}
	}
}
