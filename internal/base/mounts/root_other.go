//go:build !linux

package mounts

// isMountRoot is false where only its device tells a mount point.
func isMountRoot(string) bool { return false }
