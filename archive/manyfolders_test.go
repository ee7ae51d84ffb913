package archive

import (
	"context"
	"fmt"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/wire/shelf"
)

// unshelved lists labels wherever they lie, since it takes minutes to find thousands of names that fall on their shelf.
type unshelved struct{ *memory }

func (u unshelved) List(ctx context.Context, o client.ListOptions) (*client.Listing, error) {
	if o.Prefix == shelf.Labels {
		o.Within = nil
	}
	return u.memory.List(ctx, o)
}

// The blocks of the deleted folders are planted with no proofs of their own, which would take long to sign.
func TestDeletedFoldersDoNotKeepTheOthersFromBeingListed(t *testing.T) {
	if knownbug.Open(t, "archive-7408", "after 21000 deleted folders: .*the names of the folders take over") {
		return
	}
	for _, deleted := range []int{300, 21_000} {
		a, m := newArchive()
		kept, _ := add(t, a, t.TempDir(), "kept")
		for i := range deleted {
			name := fmt.Sprintf("%0*d", shownBytes, i)
			label, tombstone := *kept.Block, *kept.Block
			label.Data, label.Size = []byte(name), len(name)
			tombstone.Data, tombstone.Size, tombstone.Deleted = nil, 0, true
			m.revisions[shelf.Labels+name+" #0"], m.revisions[name] = []client.Block{label}, []client.Block{tombstone}
		}
		a.blocks = unshelved{m}
		if l, err := a.List(t.Context(), false); err != nil || len(l.Folders) != 1 {
			t.Fatalf("after %d deleted folders: %v", deleted, err)
		}
	}
}
