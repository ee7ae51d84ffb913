package proof

import (
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"lanternpost.org/lanternpost/internal/base/recent"
)

// zip215 selects the rules by which every signature is judged. Ed25519 libraries
// disagree about keys and nonces of small order, and about unusual encodings.
// ZIP 215 settles each such case, and in a way that makes a batch agree with
// single checks. Otherwise a writer could make a proof that only some peers accept.
var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Signed reports whether sig is k's signature on digest.
func (k Key) Signed(digest Hash, sig Signature) bool {
	return ed25519.VerifyWithOptions(k[:], digest[:], sig[:], zip215)
}

// A signing is one signature that is waiting to be checked.
type signing struct {
	key       Key
	digest    Hash
	signature *Signature
}

// A keyCache keeps public keys in the decoded form that the library checks
// fastest. A key gets in only with a batch that passed, so junk cannot push out
// the keys of honest signers.
type keyCache struct {
	decoded *recent.Map[Key, *ed25519.ExpandedPublicKey]
}

func newKeyCache(size int) keyCache {
	return keyCache{recent.New[Key, *ed25519.ExpandedPublicKey](size)}
}

// allSigned reports whether every signature in the batch is good.
func (c keyCache) allSigned(batch []signing) bool {
	if len(batch) == 0 {
		return true
	}
	keys := make([]*ed25519.ExpandedPublicKey, len(batch))
	for i := range batch {
		var known bool
		if keys[i], known = c.decoded.Get(batch[i].key); !known {
			var err error
			if keys[i], err = ed25519.NewExpandedPublicKey(batch[i].key[:]); err != nil {
				return false
			}
		}
	}
	if !verifyBatch(batch, keys) {
		return false
	}
	for i, key := range keys {
		c.decoded.Put(batch[i].key, key)
	}
	return true
}

func verifyBatch(batch []signing, keys []*ed25519.ExpandedPublicKey) bool {
	if len(batch) == 1 { // a batch of one is slower than a single check
		return ed25519.VerifyExpandedWithOptions(keys[0], batch[0].digest[:], batch[0].signature[:], zip215)
	}
	verifier := ed25519.NewBatchVerifierWithCapacity(len(batch))
	for i, key := range keys {
		verifier.AddExpandedWithOptions(key, batch[i].digest[:], batch[i].signature[:], zip215)
	}
	return verifier.VerifyBatchOnly(nil)
}
