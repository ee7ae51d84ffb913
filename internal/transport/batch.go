package transport

import (
	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

// To wake a thread costs as much as to check a signature. So writes that arrive together
// go to one worker, which starts them all, waits for the disk once, and replies in one packet.

// maxBatch bounds how long the first of a batch waits for the rest to be started.
const maxBatch = 16

// A job is a request that has been admitted.
type job struct {
	header
	body    []byte
	request wire.Message
	reply   rpc.Reply
}

// A batchReader reads a session's stream, and ends its batch before a read that may wait.
type batchReader struct{ *session }

func (r batchReader) Read(b []byte) (int, error) {
	if s, ok := r.stream.(interface{ Ready() bool }); !ok || !s.Ready() {
		r.endBatch()
	}
	return r.stream.Read(b)
}

// endBatch hands the batch to a worker. The reader calls it before it waits for anything.
func (s *session) endBatch() {
	if batch := s.batch; len(batch) > 0 {
		s.batch = nil
		s.delegate(func() bool { return s.write(batch) })
	}
}

// delegate has a worker run a task, which reports whether it has left replies unattended.
func (s *session) delegate(task func() (attend bool)) {
	s.working.Add(1)
	s.node.crew.do(func() {
		attend := task()
		// With no other reply to send them with, a worker need not wake anyone to write its own.
		last := s.working.Add(-1) == 0
		if attend && last {
			s.flush()
		} else if attend {
			s.node.crew.do(s.flush)
		}
	})
}

// write answers a batch, except that a write which may take long gets a worker to itself.
func (s *session) write(batch []job) (attend bool) {
	waiting := batch[:0]
	for _, j := range batch {
		j.reply = s.node.startWrite(s.from, j.request)
		switch {
		case j.reply.Due == rpc.DueSoon || len(batch) == 1:
			waiting = append(waiting, j)
		case j.reply.Due == rpc.DueLater:
			s.delegate(func() bool { return s.finish(j) })
		case s.finish(j):
			s.node.crew.do(s.flush)
		}
	}
	for _, j := range waiting {
		attend = s.finish(j) || attend
	}
	return attend
}

// finish posts a job's reply. If it returns true, the caller must see that flush is called.
func (s *session) finish(j job) (attend bool) {
	if s.class == wire.Write { // whose bytes no handler keeps
		defer pool.Put(j.body)
	}
	defer s.window.give(j.weight())
	reply := j.reply.Wait()
	s.budget.give(s.account, load{calls: 1, bytes: j.length})
	s.judge(j.length, reply)
	return s.post(j.call, reply)
}
