package survey

import (
	"slices"

	"lanternpost.org/lanternpost/proof"
)

// A member's word on itself is all that a survey hears of its seat. These are the reasons not to take it.

// noteOmission takes a peer's open report of an omission.
func (m *merger) noteOmission(reporter, accused proof.Key) {
	if m.accusers == nil {
		m.accusers = make(map[proof.Key][]proof.Key)
	}
	m.accusers[accused] = append(m.accusers[accused], reporter)
}

// withholds reports whether more of a cohort's members than can be lying say that a peer does not serve what it should.
func (m *merger) withholds(peer proof.Key, members []proof.Key) bool {
	accusers := 0
	for _, id := range members {
		accusers += count(slices.Contains(m.accusers[peer], id))
	}
	return accusers > m.faults
}

// isEvicted reports whether the ledger has evicted a peer. It keeps its seats until there is somebody to take them.
func (m *merger) isEvicted(peer proof.Key) bool { return m.evicted[peer] }
