package survey

import (
	"slices"

	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// A member's word on itself is all that a survey hears of its seat. These are the reasons not to take it.

// noteOmission takes a peer's open report of an omission.
func (m *merger) noteOmission(reporter proof.Key, f findings.Finding) {
	if m.accusers == nil {
		m.accusers, m.omitted = make(map[proof.Key][]proof.Key), make(map[proof.Key][]findings.Subject)
	}
	m.accusers[f.Peer] = append(m.accusers[f.Peer], reporter)
	m.omitted[reporter] = append(m.omitted[reporter], findings.Subject{Peer: f.Peer, Ref: f.Ref})
}

// leads returns, for each member of a cohort that has one, a revision which it says that a withholder there has not served.
func (m *merger) leads(cohort proof.Prefix) (refs []proof.Ref) {
	withholders := m.withholders(m.seats[cohort])
	for _, id := range m.seats[cohort] {
		for _, omission := range m.omitted[id] {
			if !omission.Ref.IsZero() && cohort.Contains(omission.Ref.Block) && slices.Contains(withholders, omission.Peer) {
				refs = append(refs, omission.Ref)
				break
			}
		}
	}
	return refs
}

// withholders returns the members of a cohort of whom more than can be lying say that they do not serve what they should.
//
// It returns none while the cohort can bear them all. A report outlasts the fault by some rounds of audits, and the
// stewards, who try an accused member at once, have by then evicted it or found that it serves.
func (m *merger) withholders(members []proof.Key) []proof.Key {
	accused := slices.DeleteFunc(slices.Clone(members), func(peer proof.Key) bool {
		accusers := 0
		for _, id := range members {
			accusers += count(slices.Contains(m.accusers[peer], id))
		}
		return accusers <= m.faults
	})
	if len(accused) <= m.faults {
		return nil
	}
	return accused
}

// isEvicted reports whether the ledger has evicted a peer. It keeps its seats until there is somebody to take them.
func (m *merger) isEvicted(peer proof.Key) bool { return m.evicted[peer] }
