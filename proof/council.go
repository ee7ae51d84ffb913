package proof

import (
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
)

// Limits on a contact.
const (
	MaxAddrs     = 8
	MaxAddrBytes = 256
)

// A Contact says where a node may be found. Whoever answers there must prove
// that it holds the key, so a false one can hide a node, but not pass for it.
type Contact struct {
	ID    Key      `json:"id"`
	Addrs []string `json:"addrs"` // multiaddrs
}

func (ct *Contact) Code(c *codec.Coder) {
	ct.ID.Code(c)
	codec.ListFunc(c, &ct.Addrs, MaxAddrs, func(a *string) { c.String(a, MaxAddrBytes) })
}

// A Steward is one keeper of the ledger.
type Steward struct {
	Contact
	Consensus string `json:"consensus"` // host:port at which other stewards reach it
}

func (s *Steward) Code(c *codec.Coder) {
	s.Contact.Code(c)
	c.String(&s.Consensus, MaxAddrBytes)
}

// A Council is the stewards who serve together.
type Council []Steward

// Quorum returns the least number of stewards that is over two thirds.
func (cl Council) Quorum() int { return len(cl)*2/3 + 1 }

// Faults returns the greatest number of stewards that is under a third.
func (cl Council) Faults() int { return (len(cl) - 1) / 3 }

// Seat returns the index of the steward with the given key, or -1.
func (cl Council) Seat(id Key) int {
	return slices.IndexFunc(cl, func(s Steward) bool { return s.ID == id })
}

// roster is the keys of a council, without the addresses that may change.
type roster []Key

func (r *roster) Code(c *codec.Coder) { codec.List(c, (*[]Key)(r), MaxSigners) }

// addressed is a council with its addresses.
type addressed []Steward

func (a *addressed) Code(c *codec.Coder) { codec.List(c, (*[]Steward)(a), MaxSigners) }

func (cl Council) keys() roster {
	keys := make(roster, len(cl))
	for i, s := range cl {
		keys[i] = s.ID
	}
	return keys
}

func (cl Council) check() error {
	if len(cl) == 0 || len(cl) > MaxSigners {
		return fmt.Errorf("want 1 to %d stewards", MaxSigners)
	}
	for i, s := range cl {
		if cl.Seat(s.ID) != i {
			return fmt.Errorf("steward %s is listed twice", s.ID.Short())
		}
	}
	return nil
}

// A Succession hands the ledger from one council to the next.
type Succession struct {
	From     Term    `json:"from_epoch"` // the new council's first epoch
	History  Hash    `json:"history"`    // that epoch's History: all that earlier councils truly signed
	Stewards Council `json:"stewards"`
	Retiring Quorum  `json:"signed_by"` // of the old council, on Digest
}

func (s *Succession) Code(c *codec.Coder) {
	codec.Uint(c, &s.From)
	s.History.Code(c)
	(*addressed)(&s.Stewards).Code(c)
	s.Retiring.Code(c)
}

// Digest returns what the old council signs. It covers whatever addresses the new one has: anyone
// may pass a succession on, and false ones would cut its hearer off from the stewards for good.
func (s *Succession) Digest(network Hash) Hash {
	if !slices.ContainsFunc(s.Stewards, func(s Steward) bool { return len(s.Addrs) > 0 || s.Consensus != "" }) {
		return s.keysDigest(network)
	}
	return s.addressesDigest(network)
}

func (s *Succession) addressesDigest(network Hash) Hash {
	return Digest("lanternpost/succession-with-addresses", s.epoch(network), (*addressed)(&s.Stewards))
}

// keysDigest leaves the addresses out. Until version 4 of the ledger's rules, every council signed that.
func (s *Succession) keysDigest(network Hash) Hash {
	keys := s.Stewards.keys()
	return Digest("lanternpost/succession", s.epoch(network), &keys)
}

func (s *Succession) epoch(network Hash) *Epoch {
	return &Epoch{Network: network, Number: s.From, History: s.History}
}

// signedOn reports whether all of Retiring, whose shape has been checked, are old's signatures on a digest.
func (s *Succession) signedOn(digest Hash, old Council) bool {
	signatures := s.Retiring.Signatures
	for i, steward := range old {
		if s.Retiring.Has(i) {
			if !steward.ID.Signed(digest, signatures[0]) {
				return false
			}
			signatures = signatures[1:]
		}
	}
	return true
}

// SameAs reports whether s and o hand the ledger to the same stewards after the same history, whoever signed them.
func (s *Succession) SameAs(o *Succession) bool {
	return s.From == o.From && s.History == o.History && slices.Equal(s.Stewards.keys(), o.Stewards.keys())
}

// A lineage is every council so far. It is never changed in place.
type lineage struct {
	founders    Council
	successions []Succession
}

func (l *lineage) council(n int) Council {
	if n == 0 {
		return l.founders
	}
	return l.successions[n-1].Stewards
}

func (l *lineage) current() Council { return l.council(len(l.successions)) }

// follow returns l extended by s.
func (l lineage) follow(network Hash, s *Succession) (lineage, error) {
	old := l.current()
	if err := errors.Join(s.Stewards.check(), s.Retiring.checkShape(old.Quorum(), len(old))); err != nil {
		return l, fmt.Errorf("succession: %w", err)
	}
	if n := len(l.successions); n > 0 && s.From <= l.successions[n-1].From {
		return l, errors.New("succession out of order")
	}
	// Honest stewards sign only one of the two, so nobody can strip a succession of its addresses' signatures.
	if !s.signedOn(s.addressesDigest(network), old) && !s.signedOn(s.keysDigest(network), old) {
		return l, errors.New("succession not signed by the council before it")
	}
	l.successions = append(slices.Clip(l.successions), *s)
	return l, nil
}

// signersOf returns the council that must have signed e.
func (l *lineage) signersOf(e *Epoch) (Council, error) {
	if e.Council > uint32(len(l.successions)) {
		return nil, ErrUnknownCouncil
	}
	n := int(e.Council)
	if n > 0 && e.Number < l.successions[n-1].From || n < len(l.successions) && e.Number >= l.successions[n].From {
		return nil, fmt.Errorf("epoch %d is outside its council's time", e.Number)
	}
	return l.council(n), nil
}

// bridges reports whether e's council has retired, and e's bridge leads to the history that it left behind.
func (l *lineage) bridges(e *SignedEpoch) bool {
	n := int(e.Council)
	return n < len(l.successions) && e.Bridge.Root(e.Hash()) == l.successions[n].History
}

// isOutrunBy reports whether e has a bridge from a change of stewards that l does not know.
func (l *lineage) isOutrunBy(e *SignedEpoch) bool {
	return len(e.Bridge.Siblings) > 0 && int(e.Council) >= len(l.successions)
}

// bridgesPart reports whether two epochs of one council have bridges to different histories. A council leaves only one.
func bridgesPart(a, b *SignedEpoch) bool {
	return a.Council == b.Council && len(a.Bridge.Siblings) > 0 && len(b.Bridge.Siblings) > 0 && a.Bridge.Root(a.Hash()) != b.Bridge.Root(b.Hash())
}

// withTrueBridges returns p, or a copy without the bridges that l does not bear out. Altered reports that one of those must be false.
func (l *lineage) withTrueBridges(p *Proof) (_ *Proof, altered bool) {
	altered = p.Stamp != nil && bridgesPart(&p.Charter.Anchor.Epoch, &p.Stamp.Anchor.Epoch)
	drops := func(e *SignedEpoch) bool {
		if len(e.Bridge.Siblings) == 0 || l.bridges(e) {
			return false
		}
		altered = altered || int(e.Council) < len(l.successions)
		return true
	}
	if drops(&p.Charter.Anchor.Epoch) {
		p = new(*p)
		p.Charter.Anchor.Epoch.Bridge = Path{}
	}
	if p.Stamp != nil && drops(&p.Stamp.Anchor.Epoch) {
		p = new(*p)
		p.Stamp = new(*p.Stamp)
		p.Stamp.Anchor.Epoch.Bridge = Path{}
	}
	return p, altered
}

// vouchesFor reports whether e, whose signatures hold, cannot be a forgery by
// retired stewards: an honest serving one signed it, or it is in the history
// that its council left behind.
func (l *lineage) vouchesFor(e *SignedEpoch) bool {
	n := int(e.Council)
	if n == len(l.successions) || l.bridges(e) {
		return true
	}
	serving, current := 0, l.current()
	for i, s := range l.council(n) {
		if e.Stewards.Has(i) && current.Seat(s.ID) >= 0 {
			serving++
		}
	}
	return serving > current.Faults()
}
