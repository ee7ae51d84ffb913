// Package release names the release that is running.
package release

import (
	"runtime/debug"
	"sync"
)

// Name returns the version that the go command gave this build: its tag, or else its commit.
var Name = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(unknown)"
})
