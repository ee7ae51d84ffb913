package transport
func (n *Node) Dbg() string { return n.datagrams.Dbg() }
