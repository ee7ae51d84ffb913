package localnet

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/base/system"
	"lanternpost.org/lanternpost/internal/storage/home"
)

// A Process is one run of a node.
type Process struct {
	*os.Process
	exited  chan struct{}
	err     error
	stopped atomic.Bool
}

// Environ returns the environment for a node on a machine with so many peers,
// which gives it a few times its share of the cores. A hundred peers that each
// took every core for their own would spend it on spinning.
func Environ(role Role, peers int) []string {
	cores, threads := runtime.GOMAXPROCS(0), 4
	if role == Peer {
		threads = max(2, 2*cores/max(peers, 1))
	}
	return append([]string{fmt.Sprint("GOMAXPROCS=", min(cores, threads))}, os.Environ()...) // the last setting wins
}

// Start starts cmd with its output appended to the file logPath, except where
// cmd sends it elsewhere. On Linux it is told to stop if this process dies.
func Start(cmd *exec.Cmd, logPath string) (*Process, error) {
	if err := durable.MakeDir(filepath.Dir(logPath)); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	if cmd.Stdout == nil {
		cmd.Stdout = log
	}
	if cmd.Stderr == nil {
		cmd.Stderr = log
	}
	cmd.SysProcAttr = childAttributes()
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Process{Process: cmd.Process, exited: make(chan struct{})}
	go func() {
		p.err = cmd.Wait()
		close(p.exited)
	}()
	return p, nil
}

// Exited is closed once the process has ended.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Stopped reports whether Stop has been called.
func (p *Process) Stopped() bool { return p.stopped.Load() }

// Wait waits for the process to end, and returns how it did.
func (p *Process) Wait() error {
	<-p.exited
	return p.err
}

// Stop asks the process to end, even if it is paused, kills it if it has not
// after grace, and waits for it.
func (p *Process) Stop(grace time.Duration) {
	p.stopped.Store(true)
	select {
	case <-p.exited: // its id may be another's by now
		return
	default:
		_ = system.Stop.Send(p.Pid)
	}
	select {
	case <-p.exited:
	case <-time.After(grace):
		p.Kill()
		<-p.exited
	}
}

// stopHolder stops the daemon that runs from dir, though it is not our child.
func stopHolder(dir string, grace time.Duration) {
	wait := func() {
		for until := time.Now().Add(grace); home.Holder(dir) != 0 && time.Now().Before(until); {
			time.Sleep(20 * time.Millisecond)
		}
	}
	if pid := home.Holder(dir); pid != 0 {
		_ = system.Stop.Send(pid)
	}
	wait()
	if pid := home.Holder(dir); pid != 0 {
		if p, err := os.FindProcess(pid); err == nil {
			_ = p.Kill()
		}
	}
	wait()
}
