package gateway

import (
	"maps"
	"net/http"
	"testing"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/proof"
)

func TestAnAddressWithARevisionNeverGivesANamesakesBytes(t *testing.T) {
	first, a := proof.Revision{Term: 2, Seq: 1}, new(archive.Archive)
	folders, down := make(map[string]*archive.Folder), false
	g := &gateway{nameSegments: recent.New[headKey, int](8), files: recent.NewCache[fileKey, *file](1 << 20)}
	add := func(name, path, content string) {
		b := &client.Block{Revision: first, Proof: new(proof.Proof)}
		b.Proof.Proposal.Content = proof.ContentRoot([]byte(name))
		folders[name] = &archive.Folder{Name: name, Block: b}
		g.files.Put(fileKey{a, b.Proof.Proposal.Content, path}, &file{Entry: archive.Entry{Kind: archive.File}, tag: []string{content}}, 1)
	}
	expect := func(code int, content string, segments ...string) {
		t.Helper()
		present, down := maps.Clone(folders), down // a read that was begun in advance may outlast its request
		g.heads = newHeads(func(key headKey) (*archive.Folder, error) {
			if key.name == "maps/peru" && down {
				return nil, client.ErrRefused
			} else if f := present[key.name]; f != nil {
				return f, nil
			}
			return nil, client.ErrAbsent
		})
		p, err := g.locate(t.Context(), a, segments, terms{revision: first})
		if err != nil && status(err) != code || err == nil && (code != http.StatusOK || p.file.tag[0] != content) {
			t.Errorf("%q gives %+v and %v, want %d", segments, p.file, err, code)
		}
	}
	add("maps/peru", "f", "first")
	expect(200, "first", "maps", "peru", "f")
	add("maps", "peru/f", "other")
	expect(409, "", "maps", "peru", "f")
	expect(200, "first", "maps"+wideSlash+"peru", "f")
	down = true
	expect(503, "", "maps", "peru", "f")
}
