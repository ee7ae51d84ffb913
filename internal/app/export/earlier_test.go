package export

import (
	"context"
	"os"
	"testing"

	"lanternpost.org/lanternpost/client"
)

// The network has been restored from a backup, and its members vouch that they never had the revision.
func TestALaterExportStillOwesWhatTheNetworkHasLost(t *testing.T) {
	for _, hadBytes := range []bool{false, true} {
		for _, since := range []string{"nobody lists it", "one member lists it", "its proof has rotted", "the index is gone"} {
			s, content := newShelf(t), []byte("a week of work")
			draft, newer := s.verified(s.cohort.Commit("thesis", 1, nil)), s.verified(s.cohort.Commit("thesis", 2, content))
			e := s.export(draft, newer)
			if hadBytes {
				s.must(e.Keep(t.Context(), e.Blocks[0][1], func(context.Context, *client.Remnant) ([]byte, error) { return content, nil }))
				s.must(e.Seal())
			}
			listed := []*client.Remnant{{Verified: draft}}
			switch since {
			case "one member lists it":
				listed = append(listed, &client.Remnant{Verified: newer, Unsaved: true})
			case "its proof has rotted":
				s.must(os.Truncate(e.path(e.Blocks[0][1], ".proof"), 10))
			case "the index is gone":
				s.must(os.Remove(e.Dir + "/" + indexName))
			}
			for run := range 2 {
				later, err := Write(t.Context(), s.dir, s.net.Owner, s.net.Genesis, s.net.Owner.Key(), &client.Salvage{Blocks: [][]*client.Remnant{listed}})
				s.must(err)
				s.must(later.Seal())
				if owed := len(later.Lost) == 1 || len(later.Blocks[0]) == 2 && !later.Blocks[0][1].Unsaved; owed != hadBytes {
					t.Errorf("if %s, and the folder has its bytes (%v), export %d owes it: %v", since, hadBytes, run, owed)
				}
			}
		}
	}
}
