package export

import (
	"context"
	"os"
	"testing"

	"lanternpost.org/lanternpost/client"
)

func TestNoLaterExportForgetsALossOfWhatOnlyTheFolderHad(t *testing.T) {
	for rotted, content := range map[string][]byte{".bytes": []byte("a week of work"), ".proof": nil} {
		s := newShelf(t)
		draft, newer := s.verified(s.cohort.Commit("thesis", 1, nil)), s.verified(s.cohort.Commit("thesis", 2, content))
		e := s.export(draft, newer)
		s.must(e.Keep(t.Context(), e.Blocks[0][1], func(context.Context, *client.Remnant) ([]byte, error) { return content, nil }))
		s.must(e.Seal())
		s.must(os.Truncate(e.path(e.Blocks[0][1], rotted), 10))
		for run := range 3 {
			later, err := Write(t.Context(), s.dir, s.net.Owner, s.net.Genesis, s.net.Owner.Key(), &client.Salvage{Blocks: [][]*client.Remnant{{{Verified: draft}}}})
			s.must(err)
			for _, r := range later.Blocks[0][1:] {
				_ = later.Keep(t.Context(), r, func(context.Context, *client.Remnant) ([]byte, error) { return nil, client.ErrRefused })
			}
			s.must(later.Seal())
			if owed := len(later.Lost) == 1 || len(later.Blocks[0]) == 2 && !later.Blocks[0][1].Unsaved; !owed {
				t.Errorf("once its %s file has rotted, export %d no longer owes it", rotted, run)
			}
		}
	}
}
