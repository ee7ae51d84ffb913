//go:build !linux

package archive

import (
	"io/fs"
	"os"
	"time"
)

// Here a write through a mapping need not move a file's times, so no file is stamped.

func (*stamps) stateOf(*os.Root, fs.FileInfo) string { return "" }
func (*watch) willShowChanges(time.Duration) bool    { return false }
