package transport

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A job is a request that has arrived, by stream or by datagram.
type job struct {
	from    proof.Key
	account flow.Account
	class   wire.Class
	request wire.Message
	err     error // of decoding the request
	length  int   // of its encoding
	arrived time.Time
	memory  flow.Hold

	trusted   bool // it is a write or an offer that was read before its sender had forged anything
	redundant bool // see [Config.Redundant]

	priority flow.Priority
	expected int                // bytes for which the uplink has been charged in advance
	metered  bool               // its reply takes turns at the uplink, and is charged for each
	turn     func(granted bool) // is set, in place of a request, if the job is only a further part of a reply
	onHold   func()             // tells a caller by datagram that its reply must wait; nil on a stream

	// finish sends the reply, and returns its length. It does not block.
	finish func(reply wire.Message) (length int)
	// after, if set, follows finish once the job has given up its turn. It may block.
	after func()
	// putOff says that the handler sends the reply later, and that only it may now look at after.
	putOff bool
}

// A scheduler starts jobs in the order of a fair queue, as processors come free.
//
// It needs no count of workers. While jobs are waiting, exactly one goroutine is ready to take
// the next, and it runs when Go has a processor for it: at once if one is idle, and otherwise when a
// handler ends or blocks. So the backlog stays in the queue, where it can be reordered and refused.
type scheduler struct {
	node   *Node
	queued atomic.Int32

	mu     sync.Mutex
	queue  *flow.Queue[*job]
	called bool // a goroutine is on its way to take the next job
}

func newScheduler(n *Node) *scheduler {
	return &scheduler{node: n, queue: flow.NewRequestQueue[*job]()}
}

// submit sees that a job is answered. It never waits for the caller to read.
func (s *scheduler) submit(j *job) {
	now := time.Now()
	if s.queued.Load() == 0 && (j.err != nil || s.node.answersInline(j.request)) && now.Sub(j.arrived) < inlineBacklog {
		s.serve(j, false, now)
		s.followUp(j)
		return
	}
	s.mu.Lock()
	loser, refused := s.queue.Push(now, flow.RequestItem(j.arrived, j, j.account, j.class, j.request, j.length))
	s.callAndUnlock()
	if refused {
		s.refuse(loser.Work, flow.QueueFull, flow.QueueRefusal)
	}
}

// callAndUnlock sees that a goroutine is on its way if there is a job for it.
func (s *scheduler) callAndUnlock() {
	call := !s.called && s.queue.Ready(nil)
	s.called = s.called || call
	s.queued.Store(int32(s.queue.Len()))
	s.mu.Unlock()
	if call {
		s.node.workers.do(s.next)
	}
}

// Aside is for a handler that must wait for something other than the disk. It lets another request run until wait returns.
func (n *Node) Aside(wait func()) {
	sleeping := func(change int) {
		n.scheduler.mu.Lock()
		n.scheduler.queue.Sleeping(change)
		n.scheduler.callAndUnlock()
	}
	sleeping(1)
	defer sleeping(-1)
	wait()
}

// next refuses the jobs that have waited too long, answers quick queries, and then serves one job that may block.
func (s *scheduler) next() {
	if s.queued.Load() > 1 {
		runtime.Gosched() // so that the sockets are read first, and more urgent jobs are in the queue
	}
	s.mu.Lock()
	now := time.Now()
	it, verdict := s.queue.Pop(now, nil)
	for ; verdict == flow.Shed || verdict == flow.Serve && s.staysFor(it.Work); it, verdict = s.queue.Pop(now, nil) {
		s.mu.Unlock()
		if verdict == flow.Shed {
			s.refuse(it.Work, flow.QueueDelay, flow.QueueRefusal)
			s.mu.Lock()
		} else {
			sent := s.serve(it.Work, it.Warned, now)
			s.followUp(it.Work)
			s.mu.Lock()
			s.queue.Done(it, sent)
		}
		now = time.Now()
	}
	s.called = false
	s.callAndUnlock()
	if verdict != flow.Serve {
		return
	}
	sent := s.serve(it.Work, it.Warned, now)
	s.mu.Lock()
	s.queue.Done(it, sent)
	s.callAndUnlock()
	if j := it.Work; !j.putOff && j.after != nil {
		j.after()
	}
}

// heartbeatBacklog is about 10 ms of the heartbeats of 100,000 peers.
const heartbeatBacklog = 256

// staysFor reports whether next serves a job without calling another goroutine. To call one takes longer than a heartbeat
// does, so a steward could otherwise never work off a backlog. A heartbeat waits for nothing but a block. The caller holds mu.
func (s *scheduler) staysFor(j *job) bool {
	return s.node.answersInline(j.request) || s.queue.Len() > heartbeatBacklog && rpc.Is[*wire.Heartbeat](j.request)
}

func (s *scheduler) serve(j *job, warned bool, now time.Time) (sent int) {
	n, waited := s.node, now.Sub(j.arrived)
	if waited >= inlineBacklog {
		n.counters.Count(flow.QueueWait)
	}
	if n.waited != nil && (j.class == wire.Read || j.class == wire.Write) {
		n.waited(waited)
	}
	if j.trusted && n.credit[j.class].Window(j.from) < 0 { // one forgery is enough to check
		n.counters.Count(flow.NoCredit)
		return s.finish(j, noCredit)
	}
	if !n.hasTurn(now, j) {
		return s.finish(j, notPassedOn)
	}
	if warned = warned || n.uplink.warns(now, j.account); warned {
		n.counters.Count(flow.QueueWarning)
	}
	j.redundant = j.class == wire.Write && n.redundant != nil && n.handler.Load() != nil && n.redundant(j.request)
	if h := n.soonHandler(j); h != nil {
		reply := h.HandleSoon(j.from, j.request, func(reply wire.Message) {
			s.finish(j, n.uplink.afford(j, reply))
			s.followUp(j)
		})
		if j.putOff = reply == nil; j.putOff {
			return 0
		}
		return s.finish(j, n.uplink.afford(j, reply))
	}
	return s.finish(j, n.uplink.afford(j, n.handle(j.from, j.class, j.request, j.err, warned)))
}

// soonHandler returns the node's handler if the job is a heartbeat, and the handler may put its reply off.
func (n *Node) soonHandler(j *job) (soon rpc.SoonHandler) {
	if h := n.handler.Load(); h != nil && j.err == nil && j.class == wire.Control && rpc.Is[*wire.Heartbeat](j.request) {
		soon, _ = (*h).(rpc.SoonHandler)
	}
	return soon
}

func (s *scheduler) finish(j *job, reply wire.Message) (sent int) {
	s.node.memory[j.class].Release(&j.memory)
	sent = j.finish(reply)
	s.node.uplink.settle(j, sent)
	return sent
}

func (s *scheduler) refuse(j *job, cause flow.Cause, refusal *wire.Failure) {
	if s.node.counters.Count(cause); j.account.Known && s.node.shed != nil {
		s.node.shed(j.from, j.request)
	}
	s.finish(j, refusal)
	s.followUp(j)
}

// followUp leaves the rest of a job to another goroutine, since this one must not block.
func (s *scheduler) followUp(j *job) {
	if j.after != nil {
		s.node.workers.do(j.after)
	}
}

const (
	// slowQuery is longer than any query takes that waits for nothing.
	slowQuery = time.Millisecond
	// Slow queries may hold up the goroutines that read requests for one part in inlineRest of the time.
	inlineRest = 8
	// A query that has waited inlineBacklog to be read has others behind it, so it goes through the fair queue.
	inlineBacklog = 5 * time.Millisecond
)

// answersInline reports whether a request needs no goroutine of its own. A query usually takes
// less time to answer than to hand over, but not while the disk or the processor is slow.
func (n *Node) answersInline(request wire.Message) bool {
	return (wantsHead(request) || rpc.Is[*wire.Query](request)) && time.Since(n.started) > time.Duration(n.inlineFrom.Load())
}

// timeQuery takes note of a query that was handled from began until now.
func (n *Node) timeQuery(began time.Duration) {
	if now := time.Since(n.started); now-began > slowQuery {
		n.inlineFrom.Store(int64(now + inlineRest*(now-began)))
	}
}
