package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/proof"
)

// A Keyring holds the keys that one node shares with the others whom it met lately.
type Keyring struct {
	network proof.Hash
	self    proof.Key
	scalar  []byte
	limit   int
	pairs   keyCache

	// A pair's key outlives the process, so nonces count up from a point drawn
	// afresh among 2^96. Two runs clash only if their ranges overlap.
	noncePrefix [4]byte
	nonce       atomic.Uint64
}

// A keyCache keeps the keys of admitted callers apart, so that no number of strangers can push them out.
type keyCache struct {
	admitted, others *recent.Map[proof.Key, cipher.AEAD]
}

func (c keyCache) Get(id proof.Key) (cipher.AEAD, bool) {
	if pair, ok := c.admitted.Get(id); ok {
		return pair, true
	}
	return c.others.Get(id)
}

// Keep is Put for an admitted caller.
func (c keyCache) Keep(id proof.Key, pair cipher.AEAD) { c.admitted.Put(id, pair) }

func (c keyCache) Put(id proof.Key, pair cipher.AEAD) {
	if _, kept := c.admitted.Get(id); !kept {
		c.others.Put(id, pair)
	}
}

func (c keyCache) Delete(id proof.Key) {
	c.admitted.Delete(id)
	c.others.Delete(id)
}

// NewKeyring returns a keyring that remembers at least limit admitted callers, and at most limit others.
// Its keys are for one network, so no packet can be replayed to the same node in another.
func NewKeyring(network proof.Hash, identity proof.Secret, limit int) *Keyring {
	seed := identity.Seed()
	k := &Keyring{
		network: network,
		self:    identity.Key(),
		scalar:  x25519.EdPrivateKeyToX25519(ed25519.NewKeyFromSeed(seed[:])),
		limit:   limit,
		pairs:   keyCache{recent.New[proof.Key, cipher.AEAD](2 * limit), recent.New[proof.Key, cipher.AEAD](limit)},
	}
	rand.Read(k.noncePrefix[:])
	k.nonce.Store(randomUint64())
	return k
}

func randomUint64() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return be.Uint64(b[:])
}

func (k *Keyring) appendNonce(b []byte) []byte {
	return be.AppendUint64(append(b, k.noncePrefix[:]...), k.nonce.Add(1))
}

// derive computes the key shared with other. It costs as much as some fifty packets.
func (k *Keyring) derive(other proof.Key) (cipher.AEAD, error) {
	point, ok := x25519.EdPublicKeyToX25519(other[:])
	if !ok {
		return nil, errors.New("the identity is not an Ed25519 key")
	}
	// This refuses points of low order, whose secret anybody could compute.
	shared, err := x25519.X25519(k.scalar, point)
	if err != nil {
		return nil, err
	}
	low, high := k.self, other
	if low.Compare(high) > 0 {
		low, high = high, low
	}
	key := sha256.Sum256(slices.Concat([]byte("lanternpost/datagram/2\x00"), k.network[:], shared, low[:], high[:]))
	block, err := aes.NewCipher(key[:16])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}
