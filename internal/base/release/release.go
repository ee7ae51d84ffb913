// Package release names the release that is running.
package release

import (
	"runtime/debug"
	"sync"
)

// stamp is set by the linker when a release is built. See .goreleaser.yaml.
var stamp string

// Name returns the release's version, or else the one that the go command gave this build: its tag, or its commit.
var Name = sync.OnceValue(func() string {
	if stamp != "" {
		return stamp
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(unknown)"
})
