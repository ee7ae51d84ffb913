//go:build !linux

package mounts

// isMountRoot is false where only its device tells a mount point.
func isMountRoot(string) bool { return false }

// stackAt names no mounts where the system does not list them.
func stackAt(string) []string { return nil }
