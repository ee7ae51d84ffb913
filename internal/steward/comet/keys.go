package comet

import (
	stded25519 "crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// linkSecret returns the key with which a steward opens CometBFT's connections.
//
// That handshake signs a bare challenge of 32 bytes, which has the very shape of
// an epoch's hash, so it gets a derived key that signs nothing else of value.
// Votes must be signed by the key in the genesis. They cannot pass for a digest,
// because each is longer than one: it names the network in 50 characters.
func (c *Config) linkSecret() proof.Secret {
	seed, network := c.Identity.Seed(), c.Verifier.Genesis().Network
	derived, err := hkdf.Key(sha256.New, seed[:], network[:], "lanternpost/consensus-link", len(seed))
	if err != nil {
		panic(err) // the length is valid
	}
	return proof.SecretFromSeed([32]byte(derived))
}

func linkDigest(steward proof.Key) proof.Hash {
	return proof.Digest("lanternpost/consensus-link", &steward)
}

// linkKey returns what this steward tells the others of its linkSecret.
func (c *Config) linkKey() wire.LinkKey {
	secret := c.linkSecret()
	return wire.LinkKey{Key: secret.Key(), Signature: secret.Sign(linkDigest(c.Identity.Key()))}
}

// learnLink notes a steward's word on its key, unless the key is another's. An honest steward's key never
// changes, so only the first counts: a liar could keep a connection open under each one that it announced.
// A message that leaves the key out does not count, although under ZIP 215 its zeros can pass for a signature.
func (e *Engine) learnLink(steward proof.Key, link wire.LinkKey) {
	if e.nodeID(steward) == "" && link.Key != (proof.Key{}) && link.Key.Signed(linkDigest(steward), link.Signature) {
		e.nodeIDs.Put(steward, p2p.PubKeyToID(publicKey(link.Key)))
	}
}

// nodeID returns CometBFT's name for another steward, which is empty until that one has told us its key.
func (e *Engine) nodeID(steward proof.Key) p2p.ID {
	id, _ := e.nodeIDs.Get(steward)
	return id
}

func privateKey(s proof.Secret) ed25519.PrivKey {
	seed := s.Seed()
	return ed25519.PrivKey(stded25519.NewKeyFromSeed(seed[:]))
}

func publicKey(k proof.Key) ed25519.PubKey { return k[:] }
