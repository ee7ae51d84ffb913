package archive

import (
	"fmt"
	"maps"
	"testing"
)

func TestASieveFindsAFileInEveryRevisionOrSaysThatItCannot(t *testing.T) {
	a, m := newArchive()
	dir := t.TempDir()
	for i := range 400 {
		write(t, fmt.Sprintf("%s/many/%03d", dir, i), noise(100))
	}
	write(t, dir+"/other", noise(150_000))
	var secrets []blob
	var f *Folder
	for _, size := range []int{200_000, 3 << 20} {
		write(t, dir+"/z/secret", noise(size))
		f, _ = add(t, a, dir, "tree")
		leaf, _, err := (&lists{source: f.source(t.Context())}).leaf(contentAt(t, f, "z/secret"), int64(size-1))
		check(t, err)
		secrets = append(secrets, leaf)
	}
	other, saved := contentAt(t, f, "other"), maps.Clone(m.revisions)
	s := &Sieve{Picks: func(folder string, e Entry) bool { return folder+"/"+e.Path == "tree/z/secret" }}
	m.lose(f.root.children[len(f.root.children)-1].page)
	check(t, s.SiftFolders(t.Context(), a, func(string) bool { return true }))
	if picked, known := s.Has(secrets[1].ChunkID); !picked && known || !s.Failed() {
		t.Error("a chunk below a page that is lost passes")
	}
	m.revisions = saved
	check(t, s.SiftFolders(t.Context(), a, func(string) bool { return true }))
	for i, b := range append(secrets, other) {
		if picked, known := s.Has(b.ChunkID); picked != (b != other) || !known {
			t.Errorf("chunk %d is picked (%v), and that is known (%v)", i, picked, known)
		}
	}
}
