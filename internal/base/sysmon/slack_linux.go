package sysmon

// Without privileges a thread can set no slack but its own, and the monitor
// runs no Go code. So it is sent a signal, whose handler is in C.

/*
#include <signal.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile unsigned long slack_ns;

static void slacken_self(int number) { prctl(PR_SET_TIMERSLACK, slack_ns); }

static void slacken(int thread, unsigned long ns) {
	struct sigaction action = {.sa_handler = slacken_self, .sa_flags = SA_ONSTACK | SA_RESTART};
	int spare = SIGRTMIN + 5;
	slack_ns = ns;
	if (sigaction(spare, &action, NULL) == 0) syscall(SYS_tgkill, getpid(), thread, spare);
}
*/
import "C"

import (
	"os"
	"strconv"
)

func slackenMonitor() {
	if thread, ok := monitorThread(); ok {
		C.slacken(C.int(thread), C.ulong(slack.Nanoseconds()))
	}
}

// monitorThread returns the first thread that the runtime started. Should that
// ever be another, some timers will be a little late, and nothing worse.
func monitorThread() (id int, ok bool) {
	tasks, err := os.Open("/proc/self/task")
	if err != nil {
		return 0, false
	}
	defer tasks.Close()
	oldest, _ := tasks.Readdirnames(2)
	if len(oldest) < 2 {
		return 0, false
	}
	id, err = strconv.Atoi(oldest[1])
	return id, err == nil
}
