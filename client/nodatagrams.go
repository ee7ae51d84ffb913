package client

import "os"

// noDatagramsSuffix names an empty file beside the routes, which says that the last run found UDP to be dropped. The next
// run then dials at once. It still sends probes, so a file that is out of date costs it a few handshakes, and is then removed.
const noDatagramsSuffix = ".no-udp"

func (n *Network) recallNoDatagrams() {
	if n.config.RouteCache != "" {
		_, err := os.Stat(n.config.RouteCache + noDatagramsSuffix)
		n.quorum.Peers().NoDatagrams.Store(err == nil)
	}
}

// saveNoDatagrams ignores failures, which cost only time.
func (n *Network) saveNoDatagrams() {
	switch path := n.config.RouteCache + noDatagramsSuffix; {
	case n.config.RouteCache == "":
	case n.quorum.Peers().NoDatagrams.Load():
		_ = os.WriteFile(path, nil, 0o600)
	default:
		_ = os.Remove(path)
	}
}
