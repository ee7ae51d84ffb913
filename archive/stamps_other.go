//go:build !linux

package archive

import (
	"io/fs"
	"time"
)

// Here a write through a mapping need not move a file's times, so no file is stamped.

func stateOf(fs.FileInfo) string                  { return "" }
func (*watch) willShowChanges(time.Duration) bool { return false }
