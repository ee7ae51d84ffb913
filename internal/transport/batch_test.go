package transport

import (
	"net"
	"strconv"
	"sync"
	"testing"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func proposal(name string, size int) *wire.Propose {
	return &wire.Propose{Proposal: proof.Proposal{Bid: proof.Bid{Name: name}}, Bytes: content[:size]}
}

// stepwise answers a proposal with its name, at a stage that goes by its size.
// One named "stuck" waits until free is closed.
func stepwise(free <-chan struct{}) rpc.Starter {
	return rpc.StarterFunc(func(_ proof.Key, request wire.Message) rpc.Reply {
		r := request.(*wire.Propose)
		name := func() wire.Message { return &wire.Bytes{Bytes: []byte(r.Proposal.Name)} }
		switch {
		case r.Proposal.Name == "stuck":
			return rpc.Later(func() wire.Message { <-free; return name() })
		case len(r.Bytes)%4 == 1:
			return rpc.Now(name())
		case len(r.Bytes)%4 == 2:
			return rpc.Later(name)
		}
		return rpc.Soon(name)
	})
}

func TestWritesThatTravelTogetherEachGetTheirOwnReply(t *testing.T) {
	free := make(chan struct{})
	s, c := server(t, stepwise(free)), client(t)
	defer close(free)
	begin(c, contact(s), proposal("stuck", 0), patience) // which must hold up neither end
	var writers sync.WaitGroup
	for writer := range 3 * maxBatch {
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
	s := server(t, stepwise(nil))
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
