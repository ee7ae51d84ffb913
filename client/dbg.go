package client
import "fmt"
func (n *Network) Dbg() string { s:=n.Setbacks(); return n.reads.Dbg()+" "+n.node.Dbg()+fmt.Sprintf(" h%d b%d r%d t%d u%d x%d o%d s%d", s["hedged"],s["told_busy"],s["retried"],s["throttled"],s["unreachable"],s["retransmitted"],s["over_budget"],s["streamed"]) }
