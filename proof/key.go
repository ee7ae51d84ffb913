package proof

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/bits"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"lanternpost.org/lanternpost/internal/base/codec"
)

// A Hash is a SHA-256 digest or, for content, a BLAKE3 one.
type Hash [32]byte

func (h *Hash) Code(c *codec.Coder)          { c.Fixed(h[:]) }
func (h Hash) String() string                { return hex.EncodeToString(h[:]) }
func (h Hash) Compare(o Hash) int            { return bytes.Compare(h[:], o[:]) }
func (h Hash) MarshalText() ([]byte, error)  { return hex.AppendEncode(nil, h[:]), nil }
func (h *Hash) UnmarshalText(b []byte) error { return unhex(h[:], b) }

var scratch = sync.Pool{New: func() any { return new([]byte) }}

// Digest hashes values under a label that says what they mean, so that a hash
// or signature made for one purpose is useless for any other.
func Digest(label string, values ...codec.Value) Hash {
	buf := scratch.Get().(*[]byte)
	defer scratch.Put(buf)
	*buf = append(append((*buf)[:0], label...), 0)
	for _, v := range values {
		*buf = codec.Append(*buf, v)
	}
	return sha256.Sum256(*buf)
}

// A Key is an Ed25519 public key. It names a peer, a steward, a writer or,
// through its owner, a collection.
type Key [32]byte

func (k *Key) Code(c *codec.Coder)          { c.Fixed(k[:]) }
func (k Key) String() string                { return hex.EncodeToString(k[:]) }
func (k Key) Compare(o Key) int             { return bytes.Compare(k[:], o[:]) }
func (k Key) MarshalText() ([]byte, error)  { return hex.AppendEncode(nil, k[:]), nil }
func (k *Key) UnmarshalText(b []byte) error { return unhex(k[:], b) }

// Short abbreviates k for people.
func (k Key) Short() string { return hex.EncodeToString(k[:4]) }

// A Secret is an Ed25519 private key.
type Secret struct{ private ed25519.PrivateKey }

// NewSecret returns a random secret.
func NewSecret() Secret {
	var seed [32]byte
	rand.Read(seed[:])
	return SecretFromSeed(seed)
}

// SecretFromSeed returns the secret with the given RFC 8032 seed.
func SecretFromSeed(seed [32]byte) Secret { return Secret{ed25519.NewKeyFromSeed(seed[:])} }

// Seed returns the bytes from which s can be made again.
func (s Secret) Seed() [32]byte { return [32]byte(s.private[:32]) }

// Key returns the public half of s.
func (s Secret) Key() Key { return Key(s.private[32:]) }

// IsZero reports whether s holds no key.
func (s Secret) IsZero() bool { return s.private == nil }

// Sign signs a digest.
func (s Secret) Sign(digest Hash) Signature { return Signature(ed25519.Sign(s.private, digest[:])) }

// A Signature is an Ed25519 signature.
type Signature [64]byte

func (s *Signature) Code(c *codec.Coder)          { c.Fixed(s[:]) }
func (s Signature) MarshalText() ([]byte, error)  { return hex.AppendEncode(nil, s[:]), nil }
func (s *Signature) UnmarshalText(b []byte) error { return unhex(s[:], b) }

// MaxSigners bounds a cohort and a council, and so the cost of any proof.
const MaxSigners = 16

// A Quorum is signatures by some of a roster: a charter's members or a
// council's stewards. A bitmap has no way to name a signer twice.
type Quorum struct {
	Signers    uint16      `json:"signers"`    // bit i is set if the roster's i'th signed
	Signatures []Signature `json:"signatures"` // in roster order
}

func (q *Quorum) Code(c *codec.Coder) {
	codec.Uint(c, &q.Signers)
	codec.List(c, &q.Signatures, MaxSigners)
}

// Has reports whether the roster's i'th signed.
func (q *Quorum) Has(i int) bool { return q.Signers>>i&1 == 1 }

// Add records the signature of the roster's i'th, unless it has one.
func (q *Quorum) Add(i int, sig Signature) {
	if q.Has(i) {
		return
	}
	at := bits.OnesCount16(q.Signers & (1<<i - 1))
	q.Signatures = append(q.Signatures, sig)
	copy(q.Signatures[at+1:], q.Signatures[at:])
	q.Signatures[at] = sig
	q.Signers |= 1 << i
}

// checkShape insists on exactly need signers out of a roster of size.
func (q *Quorum) checkShape(need, size int) error {
	if len(q.Signatures) != need || bits.OnesCount16(q.Signers) != need || bits.Len16(q.Signers) > size {
		return fmt.Errorf("want exactly %d distinct signers of %d, have %d signatures for the bitmap %b",
			need, size, len(q.Signatures), q.Signers)
	}
	return nil
}

func unhex(dst, text []byte) error {
	if len(text) != 2*len(dst) {
		return fmt.Errorf("want %d hex digits, have %d characters", 2*len(dst), len(text))
	}
	_, err := hex.Decode(dst, text)
	return err
}
