package archive

import (
	"hash/maphash"
	"path"
)

// A rollCall shows whether a walk has met every file that the first one did. One that has gone in between may be
// on a disk that was unmounted, or have moved to where the walk had already been. Both walks go in the same order, so it keeps only a hash of each path.
type rollCall struct {
	seed  maphash.Seed
	files []uint64
	dirs  []rolledDir
	next  int // in files
}

type rolledDir struct {
	path  string
	first int // in files
}

func (r *rollCall) enter(at string) {
	if len(r.files) == 0 {
		r.seed = maphash.MakeSeed()
	}
	if n := len(r.dirs); n == 0 || r.dirs[n-1].path != parent(at) {
		r.dirs = append(r.dirs, rolledDir{parent(at), len(r.files)})
	}
	r.files = append(r.files, maphash.String(r.seed, at))
}

func (r *rollCall) call(at string) {
	if r.next < len(r.files) && r.files[r.next] == maphash.String(r.seed, at) {
		r.next++
	}
}

// end fails if a file below top has not been called.
func (r *rollCall) end(top string) (err error) {
	for _, dir := range r.dirs {
		if dir.first <= r.next && r.next < len(r.files) {
			err = errVanished("a file in " + path.Join(top, dir.path))
		}
	}
	return err
}
