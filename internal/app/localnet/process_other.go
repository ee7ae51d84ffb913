//go:build !linux

package localnet

import "syscall"

// Only Linux can tie a child to its parent. Elsewhere, resuming stops the orphans.
func childAttributes() *syscall.SysProcAttr { return nil }
