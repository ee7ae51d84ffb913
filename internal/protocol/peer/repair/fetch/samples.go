package fetch

import (
	"bytes"
	"math"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// ServeSample vouches for a revision's bytes only after it has read and hashed them all. Damage that it finds is repaired as any other.
func (r *Fetcher) ServeSample(m *wire.AskSample) (*wire.Sample, error) {
	proposal, err := r.Store.Proposal(m.Ref)
	var content []byte
	if err == nil {
		content, err = r.Bytes(m.Ref)
	}
	if err == nil {
		defer pool.Put(content)
		if sample := piece.Sample(content, m.Leaf); piece.SampleMatches(sample, proposal, m.Leaf) {
			sample.Bytes = bytes.Clone(sample.Bytes)
			return sample, nil
		}
		return new(wire.Sample), r.scrubber.Recheck(store.Entry{Ref: m.Ref, Held: true})
	} else if !core.Gone(err) {
		return nil, err
	}
	// A copy that has rotted here shows that the handover had brought it, so the peer is not merely behind.
	rotted, err := r.Store.HasBytesAside(m.Ref)
	fetching := r.Wants(m.Ref) && !rotted && !r.hasWaited(m.Ref)
	return &wire.Sample{Fetching: fetching, Former: r.departedFrom(m.Ref.Block, fetching)}, err
}

// isShown reports whether the first member that claims the i'th revision of the page gives a true sample of its bytes.
// One that fails is asked for no other.
func (d *download) isShown(i int, ref proof.Ref) bool {
	proposal, err := d.r.Store.Proposal(ref)
	if err != nil {
		return false
	}
	for _, h := range d.holders {
		if h.failed || !h.claims(&want{index: i}) {
			continue
		}
		request := &wire.AskSample{Ref: ref, Leaf: uint32(d.r.RandomBelow(math.MaxInt32))}
		sample, err := rpc.Call[*wire.Sample](d.link, h.Contact, request, patience)
		h.failed = err != nil || !piece.SampleMatches(sample, proposal, request.Leaf)
		return !h.failed
	}
	return false
}
