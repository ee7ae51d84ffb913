package membership

import (
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/council"
	"lanternpost.org/lanternpost/internal/protocol/directory"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// pullsPerBeat is how often a peer asks for the directory while it knows that it is behind. News takes
	// about as many pulls to reach everybody as their number has bits, so this makes it about two heartbeats.
	pullsPerBeat = 8
	// stewardsPulls is about how many of all the peers' pulls in a round go to stewards, at any size of network.
	stewardsPulls = 16
	// A peer whose neighbours have failed it this many times in a row asks anyone that it has heard of.
	pullsBeforeStrangers = 3

	// maxAcquaintances is as many as one hot block can use for caches.
	maxAcquaintances = 1024

	beatsPerSave = 3
	// savedPerSecond is how many bytes of writing the directory may cause. One of 4 MB is saved about once an hour.
	savedPerSecond = 1 << 10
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

// Hints returns the members of a block's cohort, as far as the directory knows.
func (a *Agent) Hints(block proof.BlockID) []proof.Contact {
	members, _ := a.Directory.Cohort(block)
	return members
}

// Known returns the peer's neighbours and some other peers, many of them more than once.
func (a *Agent) Known() []proof.Contact {
	return append(a.neighbours(), a.Directory.Peers(maxAcquaintances, proof.BlockID(a.Identity.Key()).Prefix(64).Bits)...)
}

// neighbours names each peer once for each cohort that this one shares with it.
func (a *Agent) neighbours() (peers []proof.Contact) {
	for _, r := range a.Member.Routes() {
		for _, member := range r.Contacts() {
			if member.ID != a.Identity.Key() {
				peers = append(peers, a.Directory.Correct(member))
			}
		}
	}
	return peers
}

// followDirectory keeps the peer's directory current, and its own address in everybody's.
func (a *Agent) followDirectory(task rpc.Task) {
	random, every := rand.New(rand.NewChaCha8(proof.Digest("directory", new(a.Member.VotingKey.Key())))), a.genesis.Timing.Heartbeat.Std()
	var told *record.Address
	for failures := 0; task.Err() == nil; {
		own := a.ownAddress(task.Link().Now())
		if own != nil && (told == nil || told.Signature != own.Signature) {
			told = own
			a.announce(own, a.neighbours()...)
		}
		wait := every
		if source, ok := a.source(random, failures); !ok {
			failures++
		} else {
			a.announce(own, source)
			if failures++; a.Directory.Pull(task.Link(), source, min(council.Timeout, every)) == nil {
				failures = 0
			}
			if failures > 0 || a.behind() {
				wait = every / pullsPerBeat
			}
		}
		if task.Sleep(wait, &a.outdated) && wait < every {
			task.Sleep(wait, nil)
		}
	}
}

// behind reports whether the stewards have told of an edition that the peer lacks.
func (a *Agent) behind() bool {
	return proof.Term(a.edition.Load()) > a.Directory.Table().Edition().Term
}

// source draws the node from which to copy the directory. A peer with no seat and no
// directory has none at first, so that newcomers do not all copy theirs from the seeds.
func (a *Agent) source(random *rand.Rand, failures int) (proof.Contact, bool) {
	sources, stewards := a.neighbours(), a.verifier.Council()
	// A peer that has no directory yet can tell the number of cohorts, which is near that of peers, from its seats.
	cohorts := a.Directory.Table().Edition().Cells / 2
	if routes := a.Member.Routes(); len(routes) > 0 {
		cohorts = 1 << routes[0].Charter.Prefix.Len
	}
	lost := failures >= pullsBeforeStrangers
	if a.behind() && (cohorts > 0 && random.IntN(cohorts) < stewardsPulls || lost && failures%pullsPerBeat == 0) {
		return stewards[random.IntN(len(stewards))].Contact, true
	}
	if lost && len(a.genesis.Seeds) > 0 && failures%2 == 1 {
		sources = a.genesis.Seeds
	} else if lost || len(sources) == 0 {
		sources = append(a.Directory.Peers(len(sources)+2, random.Uint64()), sources...)
	}
	sources = slices.DeleteFunc(slices.Clone(sources), func(c proof.Contact) bool { return c.ID == a.Identity.Key() })
	if len(sources) == 0 {
		return proof.Contact{}, false
	}
	return sources[random.IntN(len(sources))], true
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

// keepSaved saves the peer's routes and directory when they have changed, and at the end.
func (a *Agent) keepSaved(task rpc.Task) {
	writes, savedAt := a.Directory.Writes(), a.Member.Uptime()
	for task.Err() == nil {
		task.Sleep(beatsPerSave*a.genesis.Timing.Heartbeat.Std(), nil)
		due := a.Member.Uptime()-savedAt > time.Duration(a.Directory.Table().Edition().Bytes/savedPerSecond)*time.Second
		if now := a.Directory.Writes(); a.dirty.Swap(false) || now != writes && (due || task.Err() != nil) {
			writes, savedAt = now, a.Member.Uptime()
			a.save()
		}
	}
}

func (a *Agent) save() {
	var routes []wire.Route
	for _, r := range a.Member.Routes() {
		routes = append(routes, *r)
	}
	if err := a.SaveRoutes(routes, a.Directory.Save()); err != nil {
		a.Log.Warn("routes were not saved", "err", err)
	}
}

// Restore takes up what the peer saved in an earlier life. Whatever does not verify is left out.
func (a *Agent) Restore(routes []wire.Route, saved *directory.Saved) {
	for i := range routes {
		_ = a.Member.Learn(&routes[i])
	}
	a.Directory.Restore(saved)
}
