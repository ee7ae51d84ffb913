// Package direct secures a TCP connection that carries a single stream.
//
// TLS 1.3 authenticates both ends by their Ed25519 identities, agrees on what
// the stream is for, and carries its bytes.
package direct

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"sync"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/proof"
)

// FirstByte is what a caller sends first: the type of TLS's handshake records.
const FirstByte = 0x16

// A Conn is a connection whose handshake is done.
type Conn struct {
	*tls.Conn
	Remote proof.Key
}

// Write sends all the records that b takes in one system call, where TLS would make one for every 16 KB.
// Only one goroutine may write at a time.
func (c *Conn) Write(b []byte) (int, error) {
	raw := c.NetConn().(*corkedConn)
	buffer := pool.Get(len(b) + len(b)/32 + 64) // with room for the records' headers and tags
	defer pool.Put(buffer)
	raw.cork(buffer[:0])
	n, err := c.Conn.Write(b)
	if flushErr := raw.uncork(); flushErr != nil {
		return 0, flushErr
	}
	return n, err
}

// A corkedConn can hold back what is written to it.
type corkedConn struct {
	net.Conn
	mu   sync.Mutex // TLS may also write while it reads
	held []byte     // nil unless it is corked
}

func (c *corkedConn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return c.Conn.Write(b)
	}
	c.held = append(c.held, b...)
	return len(b), nil
}

func (c *corkedConn) cork(buffer []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = buffer
}

func (c *corkedConn) uncork() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.Conn.Write(c.held)
	c.held = nil
	return err
}

// Close abandons the connection. Unlike TLS's own, it sends nothing, and so never waits.
func (c *Conn) Close() error { return c.NetConn().Close() }

// An Identity is one node's means of shaking hands. It is safe for concurrent use.
type Identity struct{ certificate tls.Certificate }

// NewIdentity returns the identity that secret stands for.
func NewIdentity(secret proof.Secret) (*Identity, error) {
	seed := secret.Seed()
	key, blank := ed25519.NewKeyFromSeed(seed[:]), new(x509.Certificate)
	der, err := x509.CreateCertificate(rand.Reader, blank, blank, key.Public(), key)
	return &Identity{tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}}, err
}

// Call shakes hands with the node that has the given key, over a connection made to it.
// Like Answer, it waits until the connection's deadline, and never closes it.
func (id *Identity) Call(c net.Conn, to proof.Key, purpose string) (*Conn, error) {
	config := id.config(purpose)
	config.VerifyConnection = func(s tls.ConnectionState) error {
		key, err := keyOf(s)
		if err == nil && key != to {
			err = fmt.Errorf("the node there is %s", key.Short())
		}
		return err
	}
	return shakeHands(tls.Client(&corkedConn{Conn: c}, config))
}

// Answer shakes hands with whoever has made a connection for that purpose.
func (id *Identity) Answer(c net.Conn, purpose string) (*Conn, error) {
	return shakeHands(tls.Server(&corkedConn{Conn: c}, id.config(purpose)))
}

func (id *Identity) config(purpose string) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{id.certificate},
		NextProtos:   []string{purpose},
		// Blocks are public, so hiding them from a future quantum computer is not worth a third of a handshake.
		CurvePreferences: []tls.CurveID{tls.X25519},
		// A certificate only wraps a key, which the handshake shows that its sender has.
		InsecureSkipVerify:     true,
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
	}
}

func shakeHands(session *tls.Conn) (*Conn, error) {
	if err := session.Handshake(); err != nil {
		return nil, err
	}
	state := session.ConnectionState()
	if state.NegotiatedProtocol == "" {
		return nil, errors.New("the other end has named no purpose")
	}
	remote, err := keyOf(state)
	if err != nil {
		return nil, err
	}
	return &Conn{session, remote}, nil
}

func keyOf(s tls.ConnectionState) (proof.Key, error) {
	if len(s.PeerCertificates) == 1 {
		if key, ok := s.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			return proof.Key(key), nil
		}
	}
	return proof.Key{}, errors.New("the identity is not an Ed25519 key")
}
