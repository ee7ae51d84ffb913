package direct

import (
	"errors"
	"io"
	"net"
	"testing"

	"lanternpost.org/lanternpost/proof"
)

// meet returns both ends of a connection made to answerer by a caller who expects the given key there.
func meet(t *testing.T, caller, answerer *Identity, expected proof.Key, purpose string) (near, far *Conn, err error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	answered := make(chan error)
	go func() {
		c, err := l.Accept()
		if err == nil {
			t.Cleanup(func() { c.Close() })
			far, err = answerer.Answer(c, "write")
		}
		answered <- err
	}()
	c, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	if near, err = caller.Call(c, expected, purpose); err == nil {
		_, err = near.Write([]byte("early")) // right behind the handshake
	}
	err = errors.Join(err, <-answered)
	return near, far, err
}

func newIdentity(t *testing.T) (*Identity, proof.Key) {
	secret := proof.NewSecret()
	id, err := NewIdentity(secret)
	if err != nil {
		t.Fatal(err)
	}
	return id, secret.Key()
}

func TestEachEndKnowsTheOtherAndHearsIt(t *testing.T) {
	a, keyA := newIdentity(t)
	b, keyB := newIdentity(t)
	near, far, err := meet(t, a, b, keyB, "write")
	if err != nil {
		t.Fatal(err)
	}
	if near.Remote != keyB || far.Remote != keyA {
		t.Errorf("the ends see %s and %s, want %s and %s", near.Remote, far.Remote, keyB, keyA)
	}
	echo := make([]byte, len("early"))
	_, copying := io.CopyN(far, far, int64(len(echo)))
	if _, err := io.ReadFull(near, echo); copying != nil || err != nil || string(echo) != "early" {
		t.Errorf("echo %q: %v, %v", echo, copying, err)
	}
}

func TestHandshakeFails(t *testing.T) {
	a, _ := newIdentity(t)
	b, keyB := newIdentity(t)
	stranger, _ := newIdentity(t)
	impostor := *stranger
	impostor.certificate.Certificate = b.certificate.Certificate
	for name, c := range map[string]struct {
		caller, answerer *Identity
		purpose          string
	}{
		"with another node":                {a, stranger, "write"},
		"with a borrowed certificate":      {a, &impostor, "write"},
		"for a caller who has borrowed it": {&impostor, b, "write"},
		"for another purpose":              {a, b, "read"},
	} {
		if _, _, err := meet(t, c.caller, c.answerer, keyB, c.purpose); err == nil {
			t.Errorf("it succeeded %s", name)
		}
	}
}
