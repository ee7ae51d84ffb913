package gateway

import (
	"maps"
	"testing"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/proof"
)

// A writer gives the second folder the number that the first has, which looks like a clock's reading.
func TestAnAddressWithAHighRevisionNeverGivesANamesakesBytes(t *testing.T) {
	if knownbug.Open(t, "archive-7411", `gave "first", and now gives "other"`) {
		return
	}
	shared, a := proof.Revision{Term: 2, Seq: 1 << 30}, new(archive.Archive)
	folders := make(map[string]*archive.Folder)
	g := &gateway{nameSegments: recent.New[headKey, int](8), files: recent.NewCache[fileKey, *file](1 << 20)}
	addAndAsk := func(name, path, content string) (string, error) {
		b := &client.Block{Revision: shared, Proof: new(proof.Proof)}
		b.Proof.Proposal.Content = proof.ContentRoot([]byte(name))
		folders[name] = &archive.Folder{Name: name, Block: b}
		g.files.Put(fileKey{a, b.Proof.Proposal.Content, path}, &file{Entry: archive.Entry{Kind: archive.File}, tag: []string{content}}, 1)
		present := maps.Clone(folders) // a read that was begun in advance may outlast its request
		g.heads = newHeads(func(key headKey) (*archive.Folder, error) {
			if f := present[key.name]; f != nil {
				return f, nil
			}
			return nil, client.ErrAbsent
		})
		p, err := g.locate(t.Context(), a, []string{"maps", "peru", "f"}, terms{revision: shared})
		if err != nil {
			return "", err
		}
		return p.file.tag[0], nil
	}
	before, err := addAndAsk("maps/peru", "f", "first")
	if err != nil {
		t.Fatal(err)
	}
	if after, err := addAndAsk("maps", "peru/f", "other"); err == nil && after != before {
		t.Errorf("the address gave %q, and now gives %q", before, after)
	}
}
