package transport

import "sync"

const maxIdleWorkers = 128

// A workerPool runs tasks concurrently, on goroutines that it keeps for reuse:
// growing a new stack through libp2p's layers is a tenth of the cost of a call.
// The last to rest is the first to work, so the collector shrinks only the stacks that are spare.
type workerPool struct {
	running sync.WaitGroup

	mu      sync.Mutex
	idle    []chan func()
	stopped bool
}

// do starts task at once, and reports false if the pool has been stopped.
func (p *workerPool) do(task func()) bool {
	p.mu.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		defer p.mu.Unlock()
		if !p.stopped {
			p.running.Go(func() { p.work(task) })
		}
		return !p.stopped
	}
	worker := p.idle[last]
	p.idle = p.idle[:last]
	p.mu.Unlock()
	worker <- task
	return true
}

func (p *workerPool) work(task func()) {
	for next := make(chan func(), 1); task != nil; task = <-next {
		task()
		if !p.rest(next) {
			return
		}
	}
}

// rest reports whether a worker is to wait for another task.
func (p *workerPool) rest(worker chan func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped || len(p.idle) == maxIdleWorkers {
		return false
	}
	p.idle = append(p.idle, worker)
	return true
}

// stop refuses further tasks and waits for those that are running.
func (p *workerPool) stop() {
	p.mu.Lock()
	for _, worker := range p.idle {
		close(worker)
	}
	p.idle, p.stopped = nil, true
	p.mu.Unlock()
	p.running.Wait()
}
