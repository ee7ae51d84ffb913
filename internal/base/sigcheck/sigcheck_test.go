package sigcheck

import (
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

func honest(signer, message int) Claim {
	seed, digest := sha256.Sum256(fmt.Append(nil, signer)), sha256.Sum256(fmt.Append(nil, message))
	private := ed25519.NewKeyFromSeed(seed[:])
	return Claim{[32]byte(private[32:]), digest, (*[64]byte)(ed25519.Sign(private, digest[:]))}
}

func hashToScalar(parts ...[]byte) *scalar.Scalar {
	hash := sha512.Sum512(slices.Concat(parts...))
	s, _ := scalar.NewFromBytesModOrderWide(hash[:])
	return s
}

// times returns [s]B plus one of the eight points of small order.
func times(s *scalar.Scalar, torsion uint8) [32]byte {
	p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s)
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(p.Add(p, curve.EIGHT_TORSION[torsion%8]))
}

// crooked signs as no honest signer would, but as ZIP 215 allows. An empty seed gives a key of small order.
func crooked(seed []byte, keyTorsion, nonceTorsion uint8) Claim {
	secret, nonce := scalar.New(), hashToScalar(seed, seed)
	if len(seed) > 0 {
		secret = hashToScalar(seed)
	}
	c := Claim{times(secret, keyTorsion), sha256.Sum256(seed), new([64]byte)}
	r := times(nonce, nonceTorsion)
	s := hashToScalar(r[:], c.Key[:], c.Digest[:])
	copy(c.Signature[:], r[:])
	_ = s.Add(s.Mul(s, secret), nonce).ToBytes(c.Signature[32:])
	return c
}

// knowing returns a checker that has a table for each key that can have one.
func knowing(claims ...Claim) *Checker {
	c := New(64)
	for _, claim := range claims {
		if p, ok := decode(claim.Key); ok {
			c.tables.Put(claim.Key, newTable(p))
		}
	}
	return c
}

func TestHonestSignaturesNeedNoLibrary(t *testing.T) {
	var sums []sum
	var want [][32]byte
	for i := range 500 {
		claim := honest(i, i)
		table, _ := knowing(claim).tables.Get(claim.Key)
		r, _ := claim.expectedR(table)
		sums, want = append(sums, r), append(want, [32]byte(claim.Signature[:32]))
	}
	for _, evaluate := range []func([]point, []sum) []point{evaluate, evaluateInTurn} {
		for first, n := 0, 1; first+n <= len(sums); first, n = first+n, n+1 {
			points := evaluate(nil, sums[first:first+n])
			normalize(points)
			for i := range n {
				if points[i].encode() != want[first+i] {
					t.Fatalf("signature %d of %d: the table gives another R", i, n)
				}
			}
		}
	}
}

func TestEveryFlippedBitIsCaught(t *testing.T) {
	claims := []Claim{honest(0, 0), honest(1, 0), honest(2, 0)}
	c := knowing(claims[:2]...)
	for i := range claims {
		for _, part := range [][]byte{claims[i].Key[:], claims[i].Digest[:], claims[i].Signature[:]} {
			for bit := range 8 * len(part) {
				part[bit/8] ^= 1 << (bit % 8)
				if c.AllHold(claims) {
					t.Fatalf("claim %d holds with bit %d flipped", i, bit)
				}
				part[bit/8] ^= 1 << (bit % 8)
			}
		}
	}
	if !c.AllHold(claims) {
		t.Fatal("honest claims do not hold")
	}
}

func TestAnSBeyondTheOrderIsRefused(t *testing.T) {
	claim := honest(0, 0)
	var order [32]byte
	_ = scalar.BASEPOINT_ORDER.ToBytes(order[:])
	carry := 0
	for i, b := range order {
		carry += int(claim.Signature[32+i]) + int(b)
		claim.Signature[32+i], carry = byte(carry), carry>>8
	}
	if knowing(claim).AllHold([]Claim{claim}) {
		t.Fatal("s plus the group's order passes for s")
	}
}

func TestOnlyGoodSignaturesEarnATable(t *testing.T) {
	c, good, bad := New(64), honest(0, 0), honest(1, 0)
	bad.Digest[0]++
	for range passesForTable {
		c.AllHold([]Claim{good})
		c.AllHold([]Claim{bad})
	}
	if _, ok := c.tables.Get(good.Key); !ok {
		t.Error("a busy key has no table")
	}
	if _, ok := c.keys.Get(bad.Key); ok {
		t.Error("a key is remembered for a bad signature")
	}
}

func FuzzTablesAgreeWithTheLibrary(f *testing.F) {
	for torsion := range uint8(64) {
		f.Add([]byte{torsion}, torsion/8, torsion%8, []byte(nil))
		f.Add([]byte(nil), torsion/8, torsion%8, append(make([]byte, 31), torsion<<7))
	}
	f.Fuzz(func(t *testing.T, seed []byte, keyTorsion, nonceTorsion uint8, damage []byte) {
		claim, other := crooked(seed, keyTorsion, nonceTorsion), honest(0, 0)
		if !claim.Holds() {
			t.Fatal("the undamaged signature is not valid")
		}
		for i, b := range damage {
			if i %= 96; i < 32 {
				claim.Key[i] ^= b
			} else {
				claim.Signature[i-32] ^= b
			}
		}
		want := claim.Holds()
		for _, c := range []*Checker{knowing(claim, other), knowing(other), knowing()} {
			if c.AllHold([]Claim{other, claim}) != want {
				t.Fatalf("the library says %v of %x, %x", want, claim.Key, *claim.Signature)
			}
		}
	})
}

func BenchmarkAllHold(b *testing.B) {
	claims := []Claim{honest(0, 0), honest(1, 0), honest(2, 0), honest(3, 0), honest(4, 0)}
	c, signers := knowing(claims...), make([]*signer, len(claims))
	for i, claim := range claims {
		expanded, _ := ed25519.NewExpandedPublicKey(claim.Key[:])
		signers[i] = &signer{expanded: expanded}
	}
	for _, n := range []int{1, 5} {
		b.Run(fmt.Sprint(n, " by the library"), func(b *testing.B) {
			for b.Loop() {
				verify(claims[:n], signers)
			}
		})
		b.Run(fmt.Sprint(n, " by tables"), func(b *testing.B) {
			for b.Loop() {
				c.AllHold(claims[:n])
			}
		})
	}
	b.Run("making a table", func(b *testing.B) {
		for b.Loop() {
			knowing(claims[0])
		}
	})
}
