// Package sigcheck checks Ed25519 signatures by the rules of ZIP 215, and gets
// faster for keys that it meets often.
//
// A few voting keys sign nearly all that a peer ever checks. For such a key it
// keeps a table of multiples, with which it recomputes a signature's R. That
// shortcut can only say yes, and only on an exact match, which implies ZIP 215's
// equation. Every other signature is judged by the library.
package sigcheck

import (
	"crypto/sha512"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"lanternpost.org/lanternpost/internal/base/recent"
)

// A Claim says that Signature is Key's on Digest.
type Claim struct {
	Key       [32]byte
	Digest    [32]byte
	Signature *[64]byte
}

// zip215 makes single and batched checks agree on every signature.
var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Holds checks one claim, and remembers nothing.
func (c Claim) Holds() bool {
	return ed25519.VerifyWithOptions(c.Key[:], c.Digest[:], c.Signature[:], zip215)
}

const (
	// A table costs about as much as four of the library's checks. Making a key earn it bounds
	// the waste when more keys are busy than there is room for.
	passesForTable = 16
	maxTables      = 4096 // of 24 KiB each
)

// A Checker remembers keys, but only from claims that held, so junk cannot
// push out the keys of honest signers. It is safe for concurrent use.
type Checker struct {
	keys   *recent.Map[[32]byte, *signer]
	tables *recent.Map[[32]byte, *table]
}

// A signer is a key that has no table.
type signer struct {
	expanded *ed25519.ExpandedPublicKey
	passes   atomic.Uint32
}

// New returns a checker that remembers up to the given number of keys.
func New(keys int) *Checker {
	return &Checker{
		keys:   recent.New[[32]byte, *signer](keys),
		tables: recent.New[[32]byte, *table](min(keys, maxTables)),
	}
}

// AllHold reports whether every one of the claims holds.
func (c *Checker) AllHold(claims []Claim) bool {
	const usual = 8
	quick, sums := make([]Claim, 0, usual), make([]sum, 0, usual)
	var slow []Claim
	for _, claim := range claims {
		if t, ok := c.tables.Get(claim.Key); ok {
			if r, ok := claim.expectedR(t); ok {
				quick, sums = append(quick, claim), append(sums, r)
				continue
			}
		}
		slow = append(slow, claim)
	}
	points := evaluate(make([]point, 0, usual), sums)
	normalize(points)
	for i, claim := range quick {
		if points[i].encode() != [32]byte(claim.Signature[:32]) && !claim.Holds() {
			return false
		}
	}
	return len(slow) == 0 || c.askLibrary(slow)
}

// expectedR returns [s]B - [k]A, which is the R of an honest signature. It
// declines if s is not canonical.
func (c Claim) expectedR(key *table) (r sum, ok bool) {
	s := [32]byte(c.Signature[32:])
	if !scalar.ScMinimalVartime(s[:]) {
		return r, false
	}
	var message [96]byte
	copy(message[:], c.Signature[:32])
	copy(message[32:], c.Key[:])
	copy(message[64:], c.Digest[:])
	hash := sha512.Sum512(message[:])
	var reduced scalar.Scalar
	var k [32]byte
	if _, err := reduced.SetBytesModOrderWide(hash[:]); err != nil || reduced.ToBytes(k[:]) != nil {
		return r, false
	}
	return sum{{base(), recode(s, false)}, {key, recode(k, true)}}, true
}

// askLibrary checks claims without tables, and makes tables for the keys that have earned one.
func (c *Checker) askLibrary(claims []Claim) bool {
	signers := make([]*signer, len(claims))
	for i, claim := range claims {
		var ok bool
		if signers[i], ok = c.keys.Get(claim.Key); !ok {
			expanded, err := ed25519.NewExpandedPublicKey(claim.Key[:])
			if err != nil {
				return false
			}
			signers[i] = &signer{expanded: expanded}
		}
	}
	if !verify(claims, signers) {
		return false
	}
	for i, claim := range claims {
		switch passes := signers[i].passes.Add(1); {
		case passes == 1:
			c.keys.Put(claim.Key, signers[i])
		case passes%passesForTable == 0:
			if p, ok := decode(claim.Key); ok {
				c.tables.Put(claim.Key, newTable(p))
			}
		}
	}
	return true
}

func verify(claims []Claim, signers []*signer) bool {
	if len(claims) == 1 { // a batch of one is slower
		return ed25519.VerifyExpandedWithOptions(signers[0].expanded, claims[0].Digest[:], claims[0].Signature[:], zip215)
	}
	batch := ed25519.NewBatchVerifierWithCapacity(len(claims))
	for i := range claims {
		batch.AddExpandedWithOptions(signers[i].expanded, claims[i].Digest[:], claims[i].Signature[:], zip215)
	}
	return batch.VerifyBatchOnly(nil)
}
