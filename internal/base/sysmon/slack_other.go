//go:build !linux || !cgo

package sysmon

func slackenMonitor() {}
