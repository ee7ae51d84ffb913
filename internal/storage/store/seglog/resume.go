package seglog

import "errors"

// A second sync after one that has failed proves nothing, since the system may have dropped the bytes. And the log's user has
// applied those records, so the log cannot go on without them. It keeps them in memory, and goes on once it has written them anew.

// readTail returns the records from an offset to the end, or false if the system no longer shows every one as it was written.
func (s *segment) readTail(from uint32) (tail []byte, whole bool) {
	tail = make([]byte, s.size.Load()-from)
	if n, _ := s.ReadAt(tail, int64(from)); n < len(tail) {
		return nil, false
	}
	for r := (reader{segment: s, offset: from, start: from, window: tail}); r.offset < s.size.Load(); {
		if _, _, state := r.next(); state != sound {
			return nil, false
		}
	}
	return tail, true
}

// Resume writes and syncs what a failed sync has cut off. If that works, the log takes records again, and has lost none.
// It returns what [Log.Err] then does.
func (l *Log) Resume() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.resumable {
		return l.failure
	}
	s, from := l.last(), int64(l.Synced().Offset)
	if !s.Holds(from) || s.Truncate(from) != nil {
		return l.failure
	}
	if _, err := s.WriteAt(l.cutOff, from); err != nil || s.flush(s.end()) != nil {
		return errors.Join(l.failure, withoutPath(s.Truncate(from)))
	}
	l.synced.Store(new(s.end()))
	l.resumed.Add(1)
	l.failure, l.cutOff, l.resumable = nil, nil, false
	l.seal()
	return nil
}
