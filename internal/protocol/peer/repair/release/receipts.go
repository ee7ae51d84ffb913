package release

import (
	pool "github.com/libp2p/go-buffer-pool"
	"lukechampine.com/blake3"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// maxChallengeBytes bounds the content that one challenge makes a member read.
const maxChallengeBytes = 8 << 20

// receipt returns what only a holder of bytes can compute, and only once it has
// seen the nonce. It names the member, so that one holder's answer is of no use to another.
func receipt(nonce proof.Hash, member proof.Key, ref proof.Ref, bytes []byte) (sum proof.Hash) {
	key := proof.Digest("lanternpost/receipt", &nonce, &member, &ref)
	h := blake3.New(len(sum), key[:])
	h.Write(bytes)
	h.Sum(sum[:0])
	return sum
}

// ServeChallenge gives receipts, but only under the newest charter that we know.
func (r *Releaser) ServeChallenge(m *wire.Challenge) (*wire.Receipts, error) {
	if len(m.Holdings) == 0 {
		return nil, wire.ErrInvalid
	}
	standing, seated := r.Seats.Standing(m.Holdings[0].Ref.Block)
	if !seated {
		return nil, wire.ErrNotSeated
	}
	r.Custody.Vouch()
	receipts, read := make([]proof.Hash, len(m.Holdings)), 0
	for i, h := range m.Holdings {
		if custody, err := r.CustodyOf(h); err != nil {
			return nil, err
		} else if custody != wire.Has || read >= maxChallengeBytes {
			continue
		}
		var bytes []byte
		if h.Bytes {
			var err error
			if bytes, err = r.Bytes(h.Ref); err != nil {
				continue
			}
		}
		receipts[i], read = receipt(m.Nonce, r.Self, h.Ref, bytes), read+len(bytes)
		pool.Put(bytes)
	}
	if err := r.Store.Sync(); err != nil {
		return nil, err
	}
	// The term may have ended while we read.
	for i, h := range m.Holdings {
		if now, seated := r.Seats.Standing(h.Ref.Block); !seated || now != standing {
			receipts[i] = proof.Hash{}
		}
	}
	return &wire.Receipts{Standing: standing, Receipts: receipts}, nil
}
