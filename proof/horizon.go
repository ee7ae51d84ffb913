package proof

import "lanternpost.org/lanternpost/internal/base/codec"

// A Horizon is the stewards' word, in one epoch, on which terms could still be stamped for some blocks.
// The terms before From are closed: later members have taken over from them, and have had all that they took stamped.
//
// An epoch that stamps anything has exactly one horizon for each block, and a block's horizon never goes back.
type Horizon struct {
	Prefix Prefix
	From   Term
	Path   Path // from Leaf to the root of the epoch
}

func (h *Horizon) Code(c *codec.Coder) {
	(*horizonLeaf)(h).Code(c)
	h.Path.Code(c)
}

type horizonLeaf Horizon

func (h *horizonLeaf) Code(c *codec.Coder) {
	h.Prefix.Code(c)
	codec.Uint(c, &h.From)
}

// Leaf returns the leaf of h in its epoch. What peers have stamped is behind the label of [BatchLeaf], so they cannot plant one.
func (h *Horizon) Leaf() Hash { return Digest("lanternpost/horizon", (*horizonLeaf)(h)) }

// In reports whether h leads to the root of e.
func (h *Horizon) In(e *Epoch) bool { return h.Path.Root(h.Leaf()) == e.Root }

// InTime reports whether s came in time for a proof under ch. It does not verify s.
func (s *Stamp) InTime(ch *Charter) bool {
	if ch.Closes {
		return ch.Term >= s.Horizon.From
	}
	return s.Anchor.Epoch.Time < ch.Expires
}

// Under returns v with the verdict that it has for a caller who holds it now, and has just learned its block's horizon.
// That settles an undated proof as a stamp would, but for that caller alone. No other verdict changes.
func (v Verified) Under(horizon Term) Verified {
	switch {
	case v.verdict != Undated:
	case v.ref.Revision.Term >= horizon:
		v.verdict = Anchored
	default:
		v.verdict = Unanchored
	}
	return v
}
