package seglog

import "slices"

// inspectedAtOnce bounds the files that one inspection looks for. At one every five seconds, a terabyte takes 21 minutes.
const inspectedAtOnce = 64

func (s *segment) vanished() bool { return !s.Holds(int64(s.size.Load())) }

// Intact reports whether every segment is still in the folder.
func (l *Log) Intact() bool { return !slices.ContainsFunc(l.all(), (*segment).vanished) }

// Inspect is Intact at a cost that does not grow with the log. It looks for the last segment, for the one
// of which a read has last failed, and for the next few of the others in turn.
func (l *Log) Inspect() (intact bool) {
	all := l.all()
	if suspect := l.segment(l.suspect.Swap(0)); suspect != nil && suspect.vanished() || len(all) > 0 && all[len(all)-1].vanished() {
		return false
	}
	for range min(len(all), inspectedAtOnce) {
		if all[l.inspected.Add(1)%uint64(len(all))].vanished() {
			return false
		}
	}
	return true
}
