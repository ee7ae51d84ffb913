package fetch

import (
	"lanternpost.org/lanternpost/proof"
)

const BusyWaits = busyWaits
const FirstPause = firstPause
const LongestRound = longestRound
const LongestVouching = longestVouching
const MaxMissed = maxMissed
const Patience = patience
const Pleaded = pleaded
const Vouched = vouched

func (r *Fetcher) HasWaited(ref proof.Ref) bool { return r.hasWaited(ref) }
func (r *Fetcher) LoadMisses()                  { r.loadMisses() }
func (r *Fetcher) NoteMissed(s *sweep, ref proof.Ref, e excuse) (lost bool) {
	return r.noteMissed(s, ref, e)
}

type Excuse = excuse
type Sweep = sweep

func (r *Fetcher) Timed() int      { return len(r.state.misses) }
func (r *Fetcher) Unfinished() int { return len(r.unfinished.kept) }
