package store

import (
	"lanternpost.org/lanternpost/internal/base/codec"
)

// Handovers and orders to prune may each take a full store headroomBytes further. A note keeps how much they have had, or each restart would grant it anew.
const (
	allowancesNote = "store/allowances"
	// unnotedBytes is how much they may write before upkeep has noted it.
	unnotedBytes = 64 << 10
)

type allowances struct{ carried, relieved uint64 }

func (a *allowances) Code(c *codec.Coder) {
	codec.Uint(c, &a.carried)
	codec.Uint(c, &a.relieved)
}

func (s *Store) loadAllowances() {
	if w, note := &s.writer, s.note(allowancesNote).value; codec.Decode(note, &w.noted) == nil {
		w.carried, w.relieved = int64(w.noted.carried), int64(w.noted.relieved)
	}
}

// noteAllowances brings the note up to date if either figure has fallen, or has risen by more than some bytes.
func (s *Store) noteAllowances(slack uint64) {
	w := &s.writer
	var used allowances
	if !w.hasRoom() {
		used = allowances{uint64(w.carried), uint64(w.relieved)}
	}
	differs := func(now, noted uint64) bool { return now < noted || now > noted+slack }
	if (differs(used.carried, w.noted.carried) || differs(used.relieved, w.noted.relieved)) &&
		s.commit(&noteRecord{allowancesNote, s.encode(&used)}, nil, 0) == nil {
		w.noted = used
	}
}
