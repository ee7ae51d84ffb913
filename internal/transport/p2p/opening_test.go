package p2p

import (
	"errors"
	"io"
	"testing"
	"time"

	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"lanternpost.org/lanternpost/internal/transport/direct"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func TestADialBeginsTLSWithoutWaitingForTheOpeningAndStillChecksIt(t *testing.T) {
	listener, err := manet.Listen(ma.StringCast(loopback4))
	must(t, err)
	defer listener.Close()
	caller, _ := startHost(t, Config{})
	failure := make(chan error, 1)
	go func() {
		_, err := caller.Open(proof.Contact{ID: proof.NewSecret().Key(), Addrs: []string{listener.Multiaddr().String()}}, wire.Read)
		failure <- err
	}()
	c, err := listener.Accept()
	must(t, err)
	defer c.Close()
	c.SetDeadline(time.Now().Add(2 * dialTimeout))
	said := make([]byte, len(opening)+1)
	if _, err := io.ReadFull(c, said); string(said) != opening+string(rune(direct.FirstByte)) {
		t.Fatalf("before any answer, the caller said %q: %v", said, err)
	}
	io.WriteString(c, "\x13/multistream/1.0.0\n\x03na\n")
	if err := <-failure; !errors.Is(err, errOpening) {
		t.Errorf("the dial ended with: %v", err)
	}
}
