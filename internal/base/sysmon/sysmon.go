// Package sysmon makes the Go runtime's monitor thread wake less often.
//
// Whenever a goroutine is running or in a system call, that thread looks round
// every 20 to 70 µs for processors to take back. A peer that sleeps between
// requests, and syncs twice for each write, spends an eighth of its CPU on that.
// Linux lets a thread's sleeps run over by its "timer slack", so we give this one more.
package sysmon

import (
	"runtime"
	"time"
)

// slack is also how late timers may be on any thread that the monitor starts.
const slack = time.Millisecond

// Calm lasts for the rest of the process's life. It does nothing except on Linux with cgo.
//
// A goroutine in a system call now keeps its processor for up to twice the slack. With
// only one processor everything else would wait that long, so then Calm does nothing either.
func Calm() {
	if runtime.GOMAXPROCS(0) > 1 {
		slackenMonitor()
	}
}
