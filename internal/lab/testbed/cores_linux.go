package testbed

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// splitCores returns the last n of the cores that this process may use, and the rest.
func splitCores(n int) (last, rest cores, err error) {
	if err := unix.SchedGetaffinity(0, &rest.CPUSet); err != nil {
		return last, rest, err
	}
	if rest.Count() <= n {
		return last, rest, fmt.Errorf("the peers are to have %d cores to themselves, and there are %d", n, rest.Count())
	}
	for core := 1023; last.Count() < n; core-- {
		if rest.IsSet(core) {
			last.Set(core)
			rest.Clear(core)
		}
	}
	return last, rest, nil
}

type cores struct{ unix.CPUSet }

// confine keeps a process to the cores. It goes round twice, for the threads that start meanwhile.
func (c *cores) confine(pid int) {
	for range 2 {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			_ = unix.SchedSetaffinity(id, &c.CPUSet) // it may have ended
		}
	}
}
