package comet

import (
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"

	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// CometBFT checks the stewards' consensus votes with code of its own, alone and in batches.
func TestConsensusVotesAreJudgedByZIP215(t *testing.T) {
	digest, honest := proof.Hash{1}, prooftest.Secret("steward")
	for _, odd := range prooftest.EdgeCases() {
		key, sig := ed25519.PubKey(odd.Key[:]), odd.Sign(digest)
		alone := key.VerifySignature(digest[:], sig[:])

		otherKey, otherSig := honest.Key(), honest.Sign(digest)
		batch := ed25519.NewBatchVerifier()
		added := batch.Add(key, digest[:], sig[:]) == nil && batch.Add(ed25519.PubKey(otherKey[:]), digest[:], otherSig[:]) == nil
		together, _ := batch.Verify()
		if alone != odd.Valid || (added && together) != odd.Valid {
			t.Errorf("%s: valid alone = %t and in a batch = %t, want %t", odd.Name, alone, added && together, odd.Valid)
		}
	}
}
