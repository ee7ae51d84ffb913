package repair

import (
	"slices"
	"sync"

	"lanternpost.org/lanternpost/proof"
)

const maxFormerHolders = 256

// formerHolders are the members of earlier terms that handovers have met, who may have bytes that no
// present member has. They need not be remembered across a restart, because they also offer what they have.
type formerHolders struct {
	mu   sync.Mutex
	list []seat // oldest first
}

func (f *formerHolders) remember(s seat) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.list = slices.DeleteFunc(f.list, func(o seat) bool { return o.prefix == s.prefix && o.member.ID == s.member.ID })
	f.list = append(f.list[max(len(f.list)-maxFormerHolders+1, 0):], s)
}

// after returns the members of a cohort, followed by its latest former holders.
func (f *formerHolders) after(members []proof.Contact, prefix proof.Prefix) []proof.Contact {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range slices.Backward(f.list) {
		known := slices.ContainsFunc(members, func(c proof.Contact) bool { return c.ID == s.member.ID })
		if s.prefix.Overlaps(prefix) && !known && len(members) < 2*proof.MaxSigners {
			members = append(members, s.member)
		}
	}
	return members
}
