package p2p

import (
	"time"

	"github.com/libp2p/go-libp2p/core/network"
)

// FindBetter reports whether the node at the other end of a stream answers sooner on another
// connection. New streams then go on that one. The stream's own stays open, since it may only be slow. It blocks.
func (h *Host) FindBetter(s Stream) bool {
	shared, ok := s.(abruptStream)
	if !ok || len(h.swarm.ConnsToPeer(shared.Conn().RemotePeer())) < 2 {
		return false
	}
	id := keyOfID(shared.Conn().RemotePeer())
	live := h.liveConn(id)
	if live == nil || live == shared.Conn() {
		return false
	}
	h.preferred.Put(id, preference{live, time.Now().Add(preferredFor)})
	return true
}

// preferredFor outlasts the time in which a dead connection is closed. One that was only slow then gets its streams back.
const preferredFor = time.Minute

type preference struct {
	conn  network.Conn
	until time.Time
}
