package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A beacon is the ledger's randomness.
//
// A hash of a block would not do: its proposer could try millions. Each seed
// instead comes from the stewards' shares, of which each can make just one.
// A round that ended with the first quorum would let a proposer choose which quorum,
// so it waits a heartbeat for the rest. All that is left to a liar is to keep its own share back.
type beacon struct {
	seed       proof.Hash
	round      uint64
	renewed    proof.Time
	spent      bool // a newcomer is waiting for a new seed
	collecting bool
	closesAt   proof.Time                   // zero until a quorum has given its shares
	shares     [proof.MaxSigners]proof.Hash // by seat; zero if not given
}

type (
	vrfProof = [ecvrf.ProofSize]byte

	// A call is for one steward's share of one round.
	call struct {
		steward proof.Key
		seed    proof.Hash
	}
	proven struct {
		call
		proof vrfProof
	}
)

// A share is owed again after every block until one takes it, and is judged by both
// Check and Apply. These remember the work, by its whole input and only if it held.
var (
	proofs  = recent.New[call, vrfProof](1 << 13)
	outputs = recent.New[proven, proof.Hash](1 << 13)
)

// unforeseen returns the first round of whose seed nobody can know anything yet.
// Once a round is open, its shares may have been seen.
func (b *beacon) unforeseen() uint64 {
	if b.collecting {
		return b.round + 2
	}
	return b.round + 1
}

// open starts a round if one is wanted, but at most one in a heartbeat.
func (b *beacon) open(now proof.Time, t *proof.Timing) {
	if b.spent && b.renewed.Add(t.Heartbeat) <= now {
		b.collecting = true
	}
}

func (b *beacon) wants(seat int) bool { return b.collecting && b.shares[seat] == proof.Hash{} }

func (b *beacon) prove(steward proof.Secret) *record.Share {
	return &record.Share{Proof: proofs.Memo(call{steward.Key(), b.seed}, func() vrfProof {
		seed := steward.Seed()
		// RFC 9381 makes its nonce as Ed25519 does, from the key and 32 bytes, and one nonce
		// used in both would give the key away. This label is hashed into the proof's alone.
		label := proof.Digest("lanternpost/beacon-nonce")
		p, err := ecvrf.ProveWithAddedRandomness(bytes.NewReader(label[:]), ed25519.NewKeyFromSeed(seed[:]), b.seed[:])
		if err != nil {
			panic(err) // the key is sound, and the label is long enough
		}
		return vrfProof(p)
	})}
}

// output returns the randomness in a share, if the share is the one for c.
func (c call) output(p vrfProof) (proof.Hash, bool) {
	if known, ok := outputs.Get(proven{c, p}); ok {
		return known, true
	}
	ok, output := ecvrf.Verify(c.steward[:], p[:], c.seed[:])
	if !ok {
		return proof.Hash{}, false
	}
	hash := sha256.Sum256(output)
	outputs.Put(proven{c, p}, hash)
	return hash, true
}

func (s *State) share(seat int, b *record.Share) (change, error) {
	if !s.beacon.wants(seat) {
		return nil, ErrStale
	}
	output, ok := call{s.Council()[seat].ID, s.beacon.seed}.output(b.Proof)
	if !ok {
		return nil, fmt.Errorf("%w: not a share of this round", ErrEvidence)
	}
	return func() { s.beacon.shares[seat] = output }, nil
}

// close makes the next seed once every steward has given its share, or a heartbeat after a quorum had.
func (b *beacon) close(now proof.Time, t *proof.Timing, council proof.Council) {
	var given []codec.Value
	for i := range b.shares {
		if b.shares[i] != (proof.Hash{}) {
			given = append(given, &b.shares[i])
		}
	}
	if len(given) < council.Quorum() {
		return
	}
	b.closesAt = cmp.Or(b.closesAt, now.Add(t.Heartbeat))
	if len(given) == len(council) || b.closesAt <= now {
		*b = beacon{seed: proof.Digest("lanternpost/seed", given...), round: b.round + 1, renewed: now}
	}
}
