package datagram
import ("fmt";"time")
func (c *Client) Dbg() string { c.mu.Lock(); defer c.mu.Unlock()
 top:=0; for _,k := range c.calls { top=max(top,k.path.flying) }
 return fmt.Sprintf("win%d fly%d top%d tg%d wait%d qd%d MB%d", c.window.fragments(), c.window.flying, top, c.window.targets, len(c.waiting), c.window.queueing/time.Millisecond, c.window.bytes>>20) }
