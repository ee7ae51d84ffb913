package p2p

import (
	"context"
	"net"
	"testing"
	"testing/synctest"

	"github.com/libp2p/go-libp2p/core/crypto"
)

func TestNodesShakeHandsAfterTheirClocksAreSetBackByYears(t *testing.T) {
	var ends [2]*tlsSecurity
	for i := range ends {
		key, _, err := crypto.GenerateEd25519Key(nil)
		if err == nil {
			ends[i], err = newTLSSecurity(key)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	synctest.Test(t, func(t *testing.T) { // in which the year is 2000
		near, far := net.Pipe()
		defer near.Close()
		go ends[0].SecureOutbound(context.Background(), near, ends[1].self)
		if c, err := ends[1].SecureInbound(context.Background(), far, ""); err != nil || c.RemotePeer() != ends[0].self {
			t.Errorf("the handshake failed, or named the wrong node: %v", err)
		}
	})
}
