package p2p

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"math/big"
	"net"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
)

// timeless gives a node a certificate that is valid whatever the other end's clock shows. By default it is
// valid from an hour before the node started, so a clock that was set back further would refuse every connection.
func timeless() libp2ptls.IdentityOption {
	return libp2ptls.WithCertTemplate(&x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: "node"},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	})
}

// A tlsSecurity is libp2p's TLS handshake with a timeless certificate, which libp2p's own transport has no way to be given.
type tlsSecurity struct {
	identity *libp2ptls.Identity
	self     peer.ID
}

func newTLSSecurity(key crypto.PrivKey) (*tlsSecurity, error) {
	identity, err := libp2ptls.NewIdentity(key, timeless())
	if err != nil {
		return nil, err
	}
	self, err := peer.IDFromPrivateKey(key)
	return &tlsSecurity{identity, self}, err
}

func (*tlsSecurity) ID() protocol.ID { return libp2ptls.ID }

func (s *tlsSecurity) SecureInbound(ctx context.Context, c net.Conn, p peer.ID) (sec.SecureConn, error) {
	return s.shakeHands(ctx, c, p, tls.Server)
}

func (s *tlsSecurity) SecureOutbound(ctx context.Context, c net.Conn, p peer.ID) (sec.SecureConn, error) {
	return s.shakeHands(ctx, c, p, tls.Client)
}

func (s *tlsSecurity) shakeHands(ctx context.Context, c net.Conn, p peer.ID, side func(net.Conn, *tls.Config) *tls.Conn) (_ sec.SecureConn, err error) {
	config, proven := s.identity.ConfigForPeer(p)
	config.NextProtos = []string{yamux.ID} // the only muxer, so agreeing on it takes no round trip
	conn := &tlsConn{Conn: side(c, config), self: s.self}
	if err = conn.HandshakeContext(ctx); err == nil {
		select {
		case conn.key = <-proven:
			conn.remote, err = peer.IDFromPublicKey(conn.key)
		default:
			err = errors.New("the other end has shown no key")
		}
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return conn, nil
}

type tlsConn struct {
	*tls.Conn
	self, remote peer.ID
	key          crypto.PubKey
}

func (c *tlsConn) LocalPeer() peer.ID             { return c.self }
func (c *tlsConn) RemotePeer() peer.ID            { return c.remote }
func (c *tlsConn) RemotePublicKey() crypto.PubKey { return c.key }

func (c *tlsConn) ConnState() network.ConnectionState {
	return network.ConnectionState{StreamMultiplexer: yamux.ID, UsedEarlyMuxerNegotiation: true}
}
