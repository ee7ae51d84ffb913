//go:build !linux

package archive

// isMountRoot is false where only its device tells a mount point.
func isMountRoot(string) bool { return false }
