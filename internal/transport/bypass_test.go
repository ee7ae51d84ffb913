package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// On a long line, half a timeout is too little to open a stream.
func TestACallHasItsWholeTimeoutOnceTheLineIsFoundToDropDatagrams(t *testing.T) {
	const timeout = 4 * time.Second
	mute, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer mute.Close()
	var triedAt atomic.Pointer[time.Time]
	s := server(t, rpc.HandlerFunc(func(from proof.Key, request wire.Message) wire.Message {
		if now := time.Now(); rpc.Is[*wire.Query](request) {
			triedAt.CompareAndSwap(nil, &now)
		} else {
			<-t.Context().Done()
		}
		return library(from, request)
	}))
	ended := make(chan error, 1)
	client(t).call(contact(s), mute.LocalAddr().(*net.UDPAddr).AddrPort(), outgoing{request: &wire.Log{}, timeout: timeout, done: func(_ wire.Message, err error) { ended <- err }})
	err = <-ended
	if at := triedAt.Load(); at == nil {
		t.Errorf("no stream was tried: %v", err)
	} else if had := time.Since(*at); had < timeout {
		t.Errorf("the call had %v by stream: %v", had, err)
	}
}
