package proof

import (
	"fmt"

	"lanternpost.org/lanternpost/internal/base/codec"
)

// MaxProofBytes bounds an encoded proof with every limit reached at once.
// With the default cohort, a stamped proof is 2 to 4 KB.
const MaxProofBytes = 14 << 10

var fileFormat = codec.Format{Name: "proof file", Magic: "LPP", Version: 1}

// A Proof shows that a proposal was committed.
type Proof struct {
	Proposal Proposal
	Votes    Quorum
	Charter  SignedCharter
	Stamp    *Stamp // nil until a holder has had the proof stamped
}

func (p *Proof) Code(c *codec.Coder) {
	p.Proposal.Code(c)
	p.Votes.Code(c)
	p.Charter.Code(c)
	codec.Optional(c, &p.Stamp)
	if p.Stamp != nil && p.Charter.Closes {
		p.Stamp.Horizon.Code(c)
	}
}

// StampLeaf returns the leaf that a stamp dates. It covers the votes, since
// they are what a retired cohort could add later.
func (p *Proof) StampLeaf() Hash { return Digest("lanternpost/commit", &p.Proposal, &p.Votes) }

// MarshalBinary returns p as a proof file.
func (p *Proof) MarshalBinary() ([]byte, error) {
	return fileFormat.Encode(p), nil
}

// UnmarshalBinary parses a proof file, without verifying it.
// Its errors wrap [ErrInvalid].
func (p *Proof) UnmarshalBinary(file []byte) error {
	if len(file) > MaxProofBytes {
		return fmt.Errorf("%w: longer than %d bytes", ErrInvalid, MaxProofBytes)
	}
	*p = Proof{}
	if err := fileFormat.Decode(file, p); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

// A Stamp shows that a proof already existed at the time of an epoch.
type Stamp struct {
	Path   Path   // from the proof's StampLeaf to the root of a batch
	Anchor Anchor // from the batch's BatchLeaf

	// Horizon is that of the proof's block in the anchor's epoch. Only a proof whose charter Closes has one.
	Horizon Horizon
}

// Code leaves out the horizon, since whether there is one is up to the proof.
func (s *Stamp) Code(c *codec.Coder) {
	s.Path.Code(c)
	s.Anchor.Code(c)
}

// BatchLeaf returns the epoch leaf for a batch of stamped proofs. Peers choose
// what is under root; the label keeps them from hiding a charter there.
func BatchLeaf(root Hash) Hash { return Digest("lanternpost/stamps", &root) }

// DoubleSigners returns the members who voted in both a and b, if those are
// a fork: different proposals at one revision of one block.
func DoubleSigners(a, b Verified) []Key {
	if a.ref.Block != b.ref.Block || a.ref.Revision != b.ref.Revision || a.ref.Hash == b.ref.Hash {
		return nil
	}
	var both []Key
	for i, m := range a.proof.Charter.Members {
		if j := b.proof.Charter.Seat(m.ID); a.proof.Votes.Has(i) && j >= 0 && b.proof.Votes.Has(j) {
			both = append(both, m.ID)
		}
	}
	return both
}

// Epochs returns those that p rests on: its charter's, and its stamp's if it has one.
func (p *Proof) Epochs() []*SignedEpoch {
	if p.Stamp == nil {
		return []*SignedEpoch{&p.Charter.Anchor.Epoch}
	}
	return []*SignedEpoch{&p.Charter.Anchor.Epoch, &p.Stamp.Anchor.Epoch}
}
