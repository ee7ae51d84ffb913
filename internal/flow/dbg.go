package flow
import ("fmt";"time")
func (l *Limit) Dbg() string { l.mu.Lock(); defer l.mu.Unlock()
 return fmt.Sprintf("lim%.0f run%d q%d st%d us%d", l.limit, l.running.Len(), l.queue.Len(), l.stalled, l.usual/time.Millisecond) }
var V int
