package disk

import (
	"errors"
	"math"
	"os"
	"syscall"
)

// FreeFiles returns how many more files the file system can make, or a huge number if it does not say.
func (f *Folder) FreeFiles() int64 {
	var fs syscall.Statfs_t
	if syscall.Statfs(f.dir, &fs) != nil || fs.Files == 0 {
		return math.MaxInt64
	} else if fs.Ffree > 0 {
		return int64(min(fs.Ffree, math.MaxInt64))
	}
	// Some file systems make these numbers up, and a false zero would cost the peer its seats.
	path := f.path("inode-probe")
	if err := os.WriteFile(path, nil, 0o600); errors.Is(err, syscall.ENOSPC) {
		return 0
	}
	_ = os.Remove(path) // one that stays means nothing
	return math.MaxInt64
}
