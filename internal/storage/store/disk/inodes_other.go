//go:build !linux

package disk

import "math"

// FreeFiles returns a huge number, since only Linux is asked.
func (*Folder) FreeFiles() int64 { return math.MaxInt64 }
