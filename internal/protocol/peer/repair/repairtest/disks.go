package repairtest

import (
	"cmp"

	"lanternpost.org/lanternpost/internal/storage/store/storetest"
)

// FailSector makes the place of a revision's bytes unreadable for good. No other read may be of their length.
func (p *Peer) FailSector(r Revision) {
	bad := int64(0)
	p.Disk.FailReads(func(_ string, offset int64, n int) error {
		if n == len(r.Bytes) && cmp.Or(bad, offset) == offset {
			bad = offset
			return storetest.ErrBadSector
		}
		return nil
	})
}

// WantDurable checks that a power cut would take none of p's copies.
func (p *Peer) WantDurable(revisions ...Revision) {
	p.Helper()
	disk := p.Disk.Snapshot()
	disk.Crash()
	if held, left := p.Holds(revisions...), (&Peer{Store: disk.Open()}).Holds(revisions...); left != held {
		p.Fatalf("a power cut would leave %d of %d copies", left, held)
	}
}
