package hot

// Kept returns how many pieces, cut revisions and rings the node has in memory.
func (n *Node) Kept() int {
	return len(n.cached.Values(maxCached)) + len(n.cut.Values(maxCut)) + len(n.rings.Values(maxRings))
}
