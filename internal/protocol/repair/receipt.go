package repair

import (
	"sync"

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

// custody keeps a peer from dropping a copy that it has just vouched for, when
// it regains a seat between deciding on a release and carrying it out.
type custody struct {
	mu      sync.Mutex
	vouches uint64
}

// vouch must come before the look at the store that others will rely on.
func (c *custody) vouch() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.vouches++
}

// drop calls remove if unseated holds, and the peer has vouched for nothing since it did.
func (c *custody) drop(unseated func() bool, remove func() error) error {
	c.mu.Lock()
	vouches := c.vouches
	c.mu.Unlock()
	if !unseated() {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.vouches != vouches {
		return nil
	}
	return remove()
}

// serveChallenge gives receipts, but only under the newest charter that we know.
func (r *Repairer) serveChallenge(m *wire.Challenge) (*wire.Receipts, error) {
	if len(m.Holdings) == 0 {
		return nil, wire.ErrInvalid
	}
	standing, seated := r.cfg.Seats.Standing(m.Holdings[0].Ref.Block)
	if !seated {
		return nil, wire.ErrNotSeated
	}
	r.custody.vouch()
	receipts, read := make([]proof.Hash, len(m.Holdings)), 0
	for i, h := range m.Holdings {
		if custody, err := r.custodyOf(h); err != nil {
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
		receipts[i], read = receipt(m.Nonce, r.cfg.Self, h.Ref, bytes), read+len(bytes)
		pool.Put(bytes)
	}
	if err := r.cfg.Store.Sync(); err != nil {
		return nil, err
	}
	// The term may have ended while we read.
	for i, h := range m.Holdings {
		if now, seated := r.cfg.Seats.Standing(h.Ref.Block); !seated || now != standing {
			receipts[i] = proof.Hash{}
		}
	}
	return &wire.Receipts{Standing: standing, Receipts: receipts}, nil
}
