package quorum

const (
	// fallbackAttempt leaves bytes that are merely on their way time to arrive.
	fallbackAttempt = 4
	// maxFallbacks bounds the earlier revisions that are tried.
	maxFallbacks = 4
)

// fallBack looks for an earlier revision when nobody serves the newest. Members
// name only their newest, so one lost revision would otherwise hide all before it.
// It gives what it finds to the tally, which knows of a newer proof and so will not call that fresh.
func (r *read) fallBack() (found bool) {
	if r.Strict || r.NoBytes || !r.Revision.IsZero() || !r.tally.Served().IsZero() || !r.tally.Best().Revision().After(r.Floor) {
		return false
	}
	log, _, _ := r.Log(r.link, r.block, r.Floor)
	tried := 0
	for _, v := range log {
		if r.Floor.After(v.Revision()) || tried == maxFallbacks {
			break
		}
		if !r.tally.Best().Revision().After(v.Revision()) {
			continue
		}
		tried++
		earlier := newRead(r.call, Read{Block: r.block, Revision: v.Revision()})
		earlier.gather()
		if reading, _, err := earlier.conclude(); err == nil {
			for _, side := range earlier.tally.Proven() {
				r.tally.AddProof(side)
			}
			return r.tally.AddBytes(reading.Ref(), reading.Bytes)
		}
	}
	return false
}
