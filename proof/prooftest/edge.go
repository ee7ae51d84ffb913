package prooftest

import (
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"lanternpost.org/lanternpost/proof"
)

// An EdgeCase is a signer whose key or signatures no honest program would make.
// Ed25519 libraries disagree about many of them. Everything in Lanternpost that
// checks a signature must give the answer of ZIP 215, or a hostile signer could
// make a proof that some peers accept and others refuse.
type EdgeCase struct {
	Name  string
	Valid bool // whether ZIP 215 accepts its signatures
	Key   proof.Key
	Sign  func(digest proof.Hash) proof.Signature
}

// EdgeCases returns the 196 cases that ZIP 215 lists, in which both the key and
// the nonce have small order, and the other kinds that are described in
// "Taming the many EdDSAs" (Chalkias, Garillot and Nikolaenko, 2020).
func EdgeCases() []EdgeCase {
	secret, nonce := hashToScalar([]byte("secret")), hashToScalar([]byte("nonce"))
	zero := scalar.New()
	key, r := multiple(secret, 0), multiple(nonce, 0)
	notAPoint := [32]byte{2}
	smallOrder := smallOrderEncodings()
	// The first of these encodings is the identity's, and the last is another way to write it.
	identity, oddIdentity := smallOrder[0], smallOrder[len(smallOrder)-1]

	cases := []EdgeCase{
		{"an ordinary signature", true, key, signer(key, secret, r, nonce)},
		{"a key of mixed order", true, multiple(secret, 1), signer(multiple(secret, 1), secret, r, nonce)},
		{"a nonce of mixed order", true, key, signer(key, secret, multiple(nonce, 1), nonce)},
		{"a key and a nonce of mixed order", true, multiple(secret, 3), signer(multiple(secret, 3), secret, multiple(nonce, 5), nonce)},
		{"a key of small order", true, smallOrder[1], signer(smallOrder[1], zero, r, nonce)},
		{"a nonce of small order", true, key, signer(key, secret, smallOrder[1], zero)},
		{"a non-canonical nonce, hashed as sent", true, key, signer(key, secret, oddIdentity, zero)},

		{"a non-canonical nonce, hashed in canonical form", false, key, withNonce(oddIdentity, signer(key, secret, identity, zero))},
		{"a key of small order with the wrong s", false, smallOrder[1], signer(smallOrder[1], zero, r, secret)},
		{"an s just beyond the group's order", false, key, plusOrder(1, signer(key, secret, r, nonce))},
		{"an s with its top bit set", false, key, plusOrder(8, signer(key, secret, r, nonce))},
		{"an s equal to the group's order", false, identity, plusOrder(1, signer(identity, zero, identity, zero))},
		{"a key that is not on the curve", false, notAPoint, signer(notAPoint, zero, r, nonce)},
		{"a nonce that is not on the curve", false, key, signer(key, secret, notAPoint, zero)},
	}
	for _, a := range smallOrder {
		for _, r := range smallOrder {
			cases = append(cases, EdgeCase{fmt.Sprintf("the key %x with the nonce %x", a, r), true, a, signer(a, zero, r, zero)})
		}
	}
	return cases
}

// smallOrderEncodings returns the eight points of small order, and then the six
// non-canonical ways to write some of them.
func smallOrderEncodings() (encodings [][32]byte) {
	for torsion := range curve.EIGHT_TORSION {
		encodings = append(encodings, multiple(scalar.New(), torsion))
	}
	for _, text := range []string{
		"0100000000000000000000000000000000000000000000000000000000000080",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	} {
		b, _ := hex.DecodeString(text)
		encodings = append(encodings, [32]byte(b))
	}
	return encodings
}

// multiple returns s times the base point, plus one of the eight points of small order.
func multiple(s *scalar.Scalar, torsion int) [32]byte {
	p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s)
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(p.Add(p, curve.EIGHT_TORSION[torsion]))
}

func hashToScalar(parts ...[]byte) *scalar.Scalar {
	hash := sha512.Sum512(slices.Concat(parts...))
	s, _ := scalar.NewFromBytesModOrderWide(hash[:])
	return s
}

type signFunc = func(proof.Hash) proof.Signature

// signer follows Ed25519's signing equation, whatever the points that it is given.
func signer(key [32]byte, secret *scalar.Scalar, r [32]byte, nonce *scalar.Scalar) signFunc {
	return func(digest proof.Hash) (sig proof.Signature) {
		s := hashToScalar(r[:], key[:], digest[:])
		copy(sig[:], r[:])
		_ = s.Add(s.Mul(s, secret), nonce).ToBytes(sig[32:])
		return sig
	}
}

// withNonce replaces the nonce of each signature after it is made.
func withNonce(r [32]byte, sign signFunc) signFunc {
	return func(digest proof.Hash) proof.Signature {
		sig := sign(digest)
		copy(sig[:], r[:])
		return sig
	}
}

// plusOrder adds a multiple of the group's order to the s of each signature.
// The equation still holds, so only a check of the range refuses the result.
func plusOrder(times int64, sign signFunc) signFunc {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	order.Mul(order, big.NewInt(times))
	return func(digest proof.Hash) proof.Signature {
		sig := sign(digest)
		s := sig[32:] // little-endian
		slices.Reverse(s)
		new(big.Int).Add(new(big.Int).SetBytes(s), order).FillBytes(s)
		slices.Reverse(s)
		return sig
	}
}
