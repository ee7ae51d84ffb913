package p2p

import (
	"context"
	"errors"
	"io"
	"strings"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/transport"
	manet "github.com/multiformats/go-multiaddr/net"
)

// opening is what both ends of a connection say before their TLS handshake. libp2p
// would turn down any number of other proposals, each with a packet that nothing counts.
const opening = "\x13/multistream/1.0.0\n\x0b/tls/1.0.0\n"

var errOpening = errors.New("the other end does not offer TLS")

// A strictUpgrader ends any connection that has another opening.
type strictUpgrader struct{ transport.Upgrader }

func (u strictUpgrader) Upgrade(ctx context.Context, t transport.Transport, c manet.Conn, dir network.Direction, id peer.ID, scope network.ConnManagementScope) (transport.CapableConn, error) {
	strict := &strictConn{c, opening}
	if dir == network.DirOutbound {
		return u.Upgrader.Upgrade(ctx, t, &hastyConn{strict, strings.NewReader(opening)}, dir, id, scope)
	}
	return u.Upgrader.Upgrade(ctx, t, strict, dir, id, scope)
}

func (u strictUpgrader) UpgradeGatedMaListener(t transport.Transport, l transport.GatedMaListener) transport.Listener {
	return u.Upgrader.UpgradeGatedMaListener(t, strictListener{l})
}

type strictListener struct{ transport.GatedMaListener }

func (l strictListener) Accept() (manet.Conn, network.ConnManagementScope, error) {
	c, scope, err := l.GatedMaListener.Accept()
	if err != nil {
		return nil, nil, err
	}
	return &strictConn{c, opening}, scope, nil
}

type strictConn struct {
	manet.Conn
	due string // the rest of the opening
}

func (c *strictConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	rest, ok := strings.CutPrefix(c.due, string(b[:min(n, len(c.due))]))
	if !ok {
		return 0, errOpening
	}
	c.due = rest
	return n, err
}

// A hastyConn takes the other end's opening as read, since there is only one. So TLS begins a round trip sooner.
type hastyConn struct {
	*strictConn
	assumed *strings.Reader
}

func (c *hastyConn) Read(b []byte) (int, error) {
	if c.assumed.Len() > 0 {
		return c.assumed.Read(b)
	}
	if _, err := io.ReadFull(c.strictConn, make([]byte, len(c.due))); err != nil {
		return 0, err
	}
	return c.Conn.Read(b)
}

// Stat passes on that a connection is relayed, and so is limited.
func (c *strictConn) Stat() network.ConnStats {
	if inner, ok := c.Conn.(network.ConnStat); ok {
		return inner.Stat()
	}
	return network.ConnStats{}
}
