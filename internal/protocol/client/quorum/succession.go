package quorum

import (
	"slices"

	"lanternpost.org/lanternpost/proof"
)

// misjudged reports whether a proof in the tally has another verdict by stewards that the
// client has learned of during the read. It knew of so many changes of stewards at the start.
func (r *read) misjudged(successions int) bool {
	return len(r.verifier.Successions()) > successions && slices.ContainsFunc(r.tally.Proven(), func(v proof.Verified) bool {
		again, _ := r.verifier.Verify(v.Proof(), r.now())
		return again.Verdict() != v.Verdict()
	})
}
