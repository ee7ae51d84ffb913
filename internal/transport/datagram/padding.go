package datagram

import (
	"net/netip"
	"sync/atomic"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/transport/site"
)

// A caller with neither cookie nor pass can pay for a first flight in advance, with packets of padding.
// That needs no trust: the server still sends at most three times what it has had from the address.

// paddingPackets pays for a piece with its hashes and its parity.
const paddingPackets = 21

// prepay returns the padding that goes ahead of a request, and then its packet.
func (c *Client) prepay(p *path, packet []byte) []byte {
	packets := pool.Get((paddingPackets + 1) * packetBytes)[:0]
	for range paddingPackets {
		packets = c.keys.appendAsk(packets, p.pair, ask{}, true)
	}
	defer pool.Put(packet)
	return append(packets, packet...)
}

// paid returns the packets that an address may still be sent for its padding.
func (o *passOffice) paid(at netip.Addr) *atomic.Int64 {
	return &o.prepaid.Memo(site.Account(at), func() *loan { return new(loan) }).packets
}

// draw reports whether an address has paid for so many packets, and takes them from its account if so.
func (o *passOffice) draw(at netip.Addr, packets int) bool {
	paid := o.paid(at)
	if paid.Add(-int64(packets)) >= 0 {
		return true
	}
	paid.Add(int64(packets))
	return false
}
