package record

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// These are for those who hold a collection's keys.
const (
	KindAmend   Kind = 80
	KindRecover Kind = 81
)

const (
	// MaxScopeBytes bounds the prefix to which a writer is limited.
	MaxScopeBytes = 256
	// ReservedPrefix begins the names of the blocks that folders are made of.
	ReservedPrefix = ".lanternpost/"
	// ChunkPrefix begins the names of the chunks of folders and objects.
	ChunkPrefix = ReservedPrefix + "chunk/"
)

// A Guard is the part of a collection's entry that limits what one key can destroy. See journal/retention.md.
// The zero value has the default retention, and no recovery key.
type Guard struct {
	Retention    Retention
	Recovery     *proof.Grant // to the recovery key, from the collection's own
	RecoveryFrom proof.Time   // the ledger's date from which the recovery key works; from level 8 it works once the ledger has cleared this
	Recoveries   uint64       // how many times it has changed the entry
	Successor    proof.Key    // the owner that it has named, if it has
	Scopes       []Scope      // of the writers that have a prefix or may prune
	Granted      []proof.Time // for each writer, the date of its present grant; it may be empty if all are from level 4
}

func (g *Guard) Code(c *codec.Coder) {
	g.Retention.Code(c)
	proof.CodeGrant(c, &g.Recovery)
	codec.Uint(c, &g.RecoveryFrom)
	codec.Uint(c, &g.Recoveries)
	g.Successor.Code(c)
	codec.List(c, &g.Scopes, MaxWriters)
	codec.ListFunc(c, &g.Granted, MaxWriters, func(t *proof.Time) { codec.Uint(c, t) })
}

// The other fields are set only along with a recovery key.
func (g *Guard) isZero() bool {
	return !g.Retention.Chosen && g.Recovery == nil && len(g.Scopes)+len(g.Granted) == 0
}

// Limits reports whether a writer's grant is for some names only.
func (g Guard) Limits(writer proof.Key) bool {
	return slices.ContainsFunc(g.Scopes, func(s Scope) bool { return s.Writer == writer && s.Prefix != "" })
}

// A Retention is how long an order waits before anything may be erased by it.
type Retention struct {
	Chosen bool // otherwise it is the network's default
	Period proof.Duration
}

func (r *Retention) Code(c *codec.Coder) {
	if c.Bool(&r.Chosen); r.Chosen {
		codec.Uint(c, &r.Period)
	}
}

// Under returns the period in a network. The default is 30 days. In a trial network,
// whose peers keep their former seats' copies for under an hour, it is as short as that.
func (r Retention) Under(t *proof.Timing) proof.Duration {
	switch {
	case r.Chosen:
		return r.Period
	case t.Release.Std() < time.Hour:
		return t.Release
	}
	return proof.Duration(30 * 24 * time.Hour)
}

// A Scope is what one writer may do.
type Scope struct {
	Writer proof.Key
	Prefix string // of the names that it may write
	Prunes bool
}

func (s *Scope) Code(c *codec.Coder) {
	s.Writer.Code(c)
	c.String(&s.Prefix, MaxScopeBytes)
	c.Bool(&s.Prunes)
}

// Holder returns the key of the collection's present owner.
func (cl *Collection) Holder() proof.Key { return cmp.Or(cl.Successor, cl.Owner) }

// Recovers reports whether a key is the recovery key, and works at a date of the ledger's.
func (cl *Collection) Recovers(key proof.Key, date proof.Time) bool {
	return cl.Recovery != nil && cl.Recovery.Writer == key && cl.RecoveryFrom <= date
}

// GrantedAt returns the date of a writer's present grant, or zero if the key has none or that is not known.
func (cl *Collection) GrantedAt(key proof.Key) proof.Time {
	if i := slices.Index(cl.Writers, key); i >= 0 && i < len(cl.Granted) {
		return cl.Granted[i]
	}
	return 0
}

// ScopeOf returns what a key may do at a date of the ledger's, and whether it may write at all.
func (cl *Collection) ScopeOf(key proof.Key, date proof.Time) (_ Scope, writes bool) {
	if key == cl.Holder() || cl.Recovers(key, date) {
		return Scope{Writer: key, Prunes: true}, true
	}
	if i := slices.IndexFunc(cl.Scopes, func(s Scope) bool { return s.Writer == key }); i >= 0 {
		return cl.Scopes[i], true
	}
	return Scope{Writer: key}, slices.Contains(cl.Writers, key)
}

// Covers reports whether a change to a name is within the scope's prefix, or if the change is nil, whether any may be.
// Nobody can tell whose folder a chunk belongs to, so every writer may add to the reserved names, which takes nothing away.
func (s Scope) Covers(name string, change *proof.Change) bool {
	return strings.HasPrefix(name, s.Prefix) || strings.HasPrefix(name, ReservedPrefix) && (change == nil || !change.Deleted && !change.IsOrder())
}

// Amend is a Register that also sets the guard, and that may come from an owner who has succeeded the first.
type Amend struct {
	Collection proof.Key
	Register
	Scopes    []Scope
	Retention Retention    // it counts only the first time
	Recovery  *proof.Grant // one that is added later works only after the retention, and until then can be withdrawn
}

func (*Amend) Kind() Kind { return KindAmend }

func (b *Amend) Code(c *codec.Coder) {
	b.Collection.Code(c)
	b.Register.Code(c)
	codec.List(c, &b.Scopes, MaxWriters)
	b.Retention.Code(c)
	proof.CodeGrant(c, &b.Recovery)
}

// Amendment returns the transaction that would leave the entry as it is, for the caller to change.
func (cl *Collection) Amendment() *Amend {
	return &Amend{
		Collection: cl.Owner, Register: Register{Previous: cl.Version, Writers: slices.Clone(cl.Writers)},
		Scopes: slices.Clone(cl.Scopes), Retention: cl.Retention, Recovery: cl.Recovery,
	}
}

// Plainest returns b as a Register, which ledgers take at any level, if neither it nor the entry that it changes has a guard.
func (b *Amend) Plainest(known *Collection) Body {
	if asked := (Guard{Retention: b.Retention, Recovery: b.Recovery, Scopes: b.Scopes}); asked.isZero() && known.Recovery == nil && len(known.Scopes) == 0 {
		return &b.Register
	}
	return b
}

// Recover is the recovery key's change to an entry. It does not name the entry's version,
// or a thief who kept changing the entry could keep it out of date.
type Recover struct {
	Collection proof.Key
	Previous   uint64    // [Guard.Recoveries] as the ledger has it
	Owner      proof.Key // unless it is zero, the new owner; every writer is then revoked, since a thief may have named it
	Retention  Retention // the new one, if it is chosen
}

func (*Recover) Kind() Kind { return KindRecover }

func (b *Recover) Code(c *codec.Coder) {
	b.Collection.Code(c)
	codec.Uint(c, &b.Previous)
	b.Owner.Code(c)
	b.Retention.Code(c)
}
