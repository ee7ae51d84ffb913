package gateway

import (
	"strings"
	"testing"

	"lanternpost.org/lanternpost/archive"
)

func TestEachFolderComesRightBeforeItsContents(t *testing.T) {
	for walked, want := range map[string]string{
		"":                    "",
		"a/ b/ z a/f b/g":     "z a/ a/f b/ b/g",
		"a/ b/ c/ b/g":        "a/ b/ b/g c/",
		"a/ a-b/ a/x/ a-b/f":  "a/ a/x/ a-b/ a-b/f",
		"a/ a/x/ a/x/f a/y z": "a/ a/x/ a/x/f a/y z", // as the first format has them
		"a/ b/ a/x/ a/y/ a/z a/x/d/ a/x/d/f b/x/ b/x/g": "a/ a/z a/x/ a/x/d/ a/x/d/f a/y/ b/ b/x/ b/x/g",
	} {
		var got []string
		err := nested(func(visit func(archive.Entry) error) error {
			for _, at := range strings.Fields(walked) {
				e := archive.Entry{Path: strings.TrimSuffix(at, "/"), Perm: 0o555}
				if e.Path != at {
					e.Kind = archive.Dir
				}
				if err := visit(e); err != nil {
					return err
				}
			}
			return nil
		}, func(e archive.Entry) error {
			if e.Kind == archive.Dir && e.Perm == 0o555 {
				e.Path += "/"
			}
			got = append(got, e.Path)
			return nil
		})
		if err != nil || strings.Join(got, " ") != want {
			t.Errorf("%q comes as %q, want %q: %v", walked, got, want, err)
		}
	}
}
