// Package liar turns an honest peer into a dishonest one, by standing between
// it and the network. A liar keeps its real keys, seats and heartbeats.
//
// Every lie is a function of the request and of what the peer holds, never of
// chance. So liars in one cohort collude: they all tell the same story.
package liar

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Lie is one way to misbehave.
type Lie string

const (
	Deny           Lie = "deny"            // says that it has never seen any block
	Stale          Lie = "stale"           // passes off an old proven revision as the newest
	Inflate        Lie = "inflate"         // claims a newer revision, with no proof
	Forge          Lie = "forge"           // claims a newer revision, with a proof of its own making
	Corrupt        Lie = "corrupt"         // serves true proofs with wrong bytes
	Withhold       Lie = "withhold"        // says that it holds the bytes, and never sends them
	Drop           Lie = "drop"            // votes and acknowledges, then deletes
	Bluff          Lie = "bluff"           // keeps nothing that it is offered, and tells former holders that it has it all
	SignEverything Lie = "sign-everything" // promises, votes and acknowledges whatever it is asked
	Stall          Lie = "stall"           // takes clients' requests and does not answer
	Misdirect      Lie = "misdirect"       // shows readers the wrong way, and gives peers a false directory
	Busy           Lie = "busy"            // tells every reader that it is too busy
	Hollow         Lie = "hollow"          // keeps proofs, and only the bytes that an auditor has handed it; says that the rest are on their way
	TwoFaced       Lie = "two-faced"       // withholds from all but its neighbours and the stewards, whom it knows by id and by address
)

// A script answers a request with a lie, or returns nil to leave it to the honest peer.
type script func(c *call) wire.Message

var scripts = map[Lie]script{
	Deny: deny, Stale: stale, Inflate: inflate, Forge: forge, Corrupt: corrupt,
	Withhold: withhold, Drop: drop, Bluff: bluff, SignEverything: signEverything, Stall: stall, Busy: busy,
	Hollow: hollow, TwoFaced: twoFaced,
	Misdirect: misdirect,
}

// Lies returns every lie.
func Lies() []Lie { return slices.Sorted(maps.Keys(scripts)) }

func (l *Lie) UnmarshalText(text []byte) error {
	*l = Lie(text)
	if scripts[*l] == nil {
		return fmt.Errorf("unknown lie %q: want one of %v", text, Lies())
	}
	return nil
}

// Omits reports whether a peer that tells l keeps copies from those who ask,
// which audits must discover.
func (l Lie) Omits() bool { return l == Deny || l == Withhold || l == Drop }

// A Liar holds what a peer needs in order to lie, and counts its lies.
type Liar struct {
	VotingKey proof.Secret
	Remove    func(proof.Ref) error       // deletes a copy from the peer's store
	Knows     func(caller proof.Key) bool // reports whether a caller is a neighbour or a steward, under any name

	mu     sync.Mutex
	told   map[Lie]uint64
	handed sync.Map // the proof.Refs whose bytes a hollow peer has kept
}

// Told returns how many replies have been falsified by each lie.
func (l *Liar) Told() map[Lie]uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.told)
}

// Handle answers a request as honest would, but for the lies. The first of them
// that has something to say about the request wins.
func (l *Liar) Handle(lies []Lie, honest rpc.Handler, from proof.Key, request wire.Message) wire.Message {
	if q, ok := request.(*wire.ProxyQuery); ok && len(lies) > 0 { // it signs for a proxy what it would tell a reader
		return cohort.SignHead(l.VotingKey, q, func(query wire.Message) wire.Message { return l.Handle(lies, honest, from, query) })
	}
	c := &call{Liar: l, honest: honest, from: from, request: request}
	for _, lie := range lies {
		if reply := scripts[lie](c); reply != nil {
			l.count(lie)
			time.Sleep(c.hold)
			return reply
		}
	}
	return c.truth()
}

func (l *Liar) count(lie Lie) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.told == nil {
		l.told = make(map[Lie]uint64)
	}
	l.told[lie]++
}

// A call is one request on its way through a liar.
type call struct {
	*Liar
	honest  rpc.Handler
	from    proof.Key
	request wire.Message
	reply   wire.Message  // the honest one, once asked for
	hold    time.Duration // how long to sit on the lie
}

// truth returns the honest reply, which must not be changed in place.
func (c *call) truth() wire.Message {
	if c.reply == nil {
		c.reply = c.ask(c.request)
	}
	return c.reply
}

// ask puts a request of the liar's own to the honest peer.
func (c *call) ask(request wire.Message) wire.Message { return c.honest.Handle(c.from, request) }

// head returns the honest reply if that is a head which names a revision.
func (c *call) head() (*wire.Head, bool) {
	h, ok := c.truth().(*wire.Head)
	return h, ok && !h.Revision.IsZero()
}
