package node

import (
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A callerLog learns which address each identity calls from. A handler is not told that, so it
// watches the machine's packets, as a liar could: a datagram names its caller in the clear. That needs root.
type callerLog struct {
	once sync.Once
	ips  sync.Map // by proof.Key
}

func (l *callerLog) listen(log *slog.Logger) {
	l.once.Do(func() {
		conn, err := net.ListenPacket("ip4:udp", "0.0.0.0")
		if err != nil {
			log.Warn("this liar knows its callers only by their ids", "err", err)
			return
		}
		go func() {
			const idAt = 8 + 1 // after UDP's header, and the byte for the version
			for packet := make([]byte, 2048); ; {
				n, from, err := conn.ReadFrom(packet)
				if err != nil {
					return
				} else if n >= idAt+len(proof.Key{}) && packet[idAt-1]&0xf == 1 {
					l.ips.Store(proof.Key(packet[idAt:]), from.String())
				}
			}
		}()
	})
}

// knows reports whether a caller has the id or the address of a neighbour or a steward.
// Loopback addresses tell nothing, since everybody has the same.
func (h *hooks) knows(caller proof.Key) bool {
	ip, seen := h.callers.ips.Load(caller)
	if !seen {
		time.Sleep(20 * time.Millisecond) // the handler may have had the packet first
		ip, seen = h.callers.ips.Load(caller)
	}
	at := func(addr string) bool {
		return seen && ip != "127.0.0.1" && strings.Contains(addr, "/"+ip.(string)+"/")
	}
	var known []proof.Contact
	for _, steward := range h.stewards {
		known = append(known, steward.Contact)
	}
	for _, route := range h.routes() {
		known = append(known, route.Contacts()...)
	}
	return slices.ContainsFunc(known, func(c proof.Contact) bool { return c.ID == caller || slices.ContainsFunc(c.Addrs, at) })
}

// routes returns those of the peer's seats.
func (h *hooks) routes() (routes []*wire.Route) {
	honest, self := h.honest.Load(), h.emulator.Self
	if honest == nil {
		return nil
	}
	if status, ok := (*honest).Handle(self, &wire.AskStatus{}).(*wire.Status); ok {
		for _, seat := range status.Seats {
			if located, ok := (*honest).Handle(self, &wire.Locate{Block: seat.Prefix.First()}).(*wire.Located); ok && located.Route != nil {
				routes = append(routes, located.Route)
			}
		}
	}
	return routes
}
