package quorum

const (
	// salvageAttempt leaves bytes that are merely on their way time to arrive.
	salvageAttempt = 4
	// maxSalvaged bounds the earlier revisions that are tried.
	maxSalvaged = 4
)

// salvage looks for an earlier revision when nobody serves the newest. Members
// name only their newest, so one lost revision would otherwise hide all before it.
// What it finds is never fresh.
func (r *read) salvage() (Reading, bool) {
	if r.Strict || r.NoBytes || !r.Revision.IsZero() || !r.served.IsZero() || !r.best.Revision().After(r.Floor) {
		return Reading{}, false
	}
	log, _ := r.Log(r.link, r.block, r.Floor)
	tried := 0
	for _, v := range log {
		if r.Floor.After(v.Revision()) || tried == maxSalvaged {
			break
		}
		if !r.best.Revision().After(v.Revision()) {
			continue
		}
		tried++
		earlier := &read{call: r.call, Read: Read{Block: r.block, Revision: v.Revision()}}
		earlier.gather()
		if reading, _, err := earlier.conclude(); err == nil {
			reading.Fresh = false
			return reading, true
		}
	}
	return Reading{}, false
}
