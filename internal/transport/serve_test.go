package transport

import (
	"errors"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func proposal(name string, size int) *wire.Propose {
	return &wire.Propose{Proposal: proof.Proposal{Bid: proof.Bid{Name: name}}, Bytes: content[:size]}
}

// byName answers a proposal with its name. One named "stuck" waits until free is closed.
func byName(free <-chan struct{}) rpc.Handler {
	return rpc.HandlerFunc(func(_ proof.Key, request wire.Message) wire.Message {
		name := request.(*wire.Propose).Proposal.Name
		if name == "stuck" {
			<-free
		}
		return &wire.Bytes{Bytes: []byte(name)}
	})
}

func TestWritesThatTravelTogetherEachGetTheirOwnReply(t *testing.T) {
	free := make(chan struct{})
	s, c := server(t, byName(free)), client(t)
	defer close(free)
	begin(c, contact(s), proposal("stuck", 0), patience) // which must hold up neither end
	var writers sync.WaitGroup
	for writer := range 48 {
		writers.Go(func() {
			for i := range 8 {
				name := strconv.Itoa(writer*100 + i)
				reply, err := rpc.As[*wire.Bytes](<-begin(c, contact(s), proposal(name, writer*i*i*31), patience))
				if err != nil || string(reply.Bytes) != name {
					t.Errorf("%s got %v, %v", name, reply, err)
				}
			}
		})
	}
	writers.Wait()
}

func TestAWriteIsAnsweredWhileTheNextIsStillOnItsWay(t *testing.T) {
	s := server(t, byName(nil))
	near, far := net.Pipe()
	defer near.Close()
	s.accept(proof.Key{1}, nil, wire.Write, far)
	frame, err := newFrame(proposal("first", 0))
	must(t, err)
	_, err = near.Write(append(frame, frame[:len(frame)/2]...))
	must(t, err)
	_, err = near.Read(make([]byte, headerBytes))
	must(t, err)
}

// A node listens before its owner has been put together, and writers do not wait for that.
func TestAWriteThatComesBeforeTheHandlerIsShownToNobody(t *testing.T) {
	s := start(t, Config{Listen: []string{anyTCP}, Redundant: func(wire.Message) bool {
		t.Error("the owner was asked about a write before it served")
		return false
	}}, nil)
	if a := <-begin(client(t), contact(s), proposal("early", 10), time.Minute); !errors.Is(a.Err, starting.Reason) {
		t.Errorf("got %v", a.Err)
	}
}
