package p2p

import (
	"context"
	"io"
	"net"

	"github.com/libp2p/go-libp2p/core/crypto"
	manet "github.com/multiformats/go-multiaddr/net"

	"lanternpost.org/lanternpost/proof"
)

// CheckKey returns nil if whoever listens at a TCP host:port proves that it has a key. It goes no
// further than the handshake, which is the same in every release. If ctx ends first, it returns ctx's error.
func CheckKey(ctx context.Context, hostport string, key proof.Key) (err error) {
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = ctx.Err()
		}
	}()
	own, _, err := crypto.GenerateKeyPair(crypto.Ed25519, 0)
	if err != nil {
		return err
	}
	security, err := newTLSSecurity(own)
	if err != nil {
		return err
	}
	c, err := new(net.Dialer).DialContext(ctx, "tcp", hostport)
	if err != nil {
		return err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	if _, err := io.WriteString(c, opening); err != nil {
		return err
	}
	wrapped, err := manet.WrapNetConn(c)
	if err != nil {
		return err
	}
	if _, err := io.CopyN(io.Discard, &strictConn{wrapped, opening}, int64(len(opening))); err != nil {
		return err
	}
	_, err = security.SecureOutbound(ctx, c, peerID(key))
	return err
}
