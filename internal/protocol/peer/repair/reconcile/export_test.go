package reconcile

import (
	"lanternpost.org/lanternpost/proof"
)

const CatchUpEvery = catchUpEvery
const ClaimTimeout = claimTimeout
const LongestClaim = longestClaim

func (r *Reconciler) HintAhead(prefix proof.Prefix, member proof.Key) {
	r.ahead.Put(hint{prefix, member}, struct{}{})
}
