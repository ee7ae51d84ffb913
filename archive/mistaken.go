package archive

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"

	"lanternpost.org/lanternpost/client"
)

// This file refuses two trees that their owner cannot have meant to publish. See journal/bugs/archive-3202.md and archive-3204.md.

// checkRemoved refuses a path to remove that has lost nothing, and has files that would be stored. It was then meant to be excluded.
// Nobody means to exclude the top.
func (t *diskTree) checkRemoved(remove []string) error {
	idle := slices.DeleteFunc(slices.Clone(remove), func(dir string) bool { return dir == "" || slices.Contains(t.bereft, dir) })
	if len(idle) == 0 {
		return nil
	}
	return t.walk(func(_ *os.Root, info fs.FileInfo, at string) error {
		if i := slices.IndexFunc(idle, func(dir string) bool { return isBelow(at, dir) }); i >= 0 && !info.IsDir() {
			return fmt.Errorf("%w: %q is said to be removed, but %q is there and would be published; to leave it out, exclude it", client.ErrBadInput, idle[i], at)
		}
		return nil
	})
}

// noteDraft remembers which file a restore's draft is for.
func (t *diskTree) noteDraft(at string) {
	if name := path.Base(at); draftPattern.MatchString(name) {
		if t.drafts == nil {
			t.drafts = make(map[string]string)
		}
		t.drafts[path.Join(path.Dir(at), name[:draftStemBytes])] = at
	}
}

// checkRestored refuses a tree that has a draft of one of the last revision's files, which it lacks as it was.
// A restore has stopped there, so what else is missing or older was not changed on purpose.
func (t *diskTree) checkRestored(lacking Entry) error {
	if len(t.drafts) == 0 {
		return nil
	} else if draft, ok := t.drafts[draftStem(lacking.Path)]; ok {
		return fmt.Errorf("%w: a restore into this tree has not finished %q; run it to its end, or delete %q", ErrWouldReplace, lacking.Path, draft)
	}
	return nil
}
