package peer

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func TestAFloodOfShortRequestsKeepsToTheLimitAndShutsOutNoNeighbour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, seconds = 100_000, 20
		stranger, neighbour, sent := proof.Key{1}, proof.Key{2}, 0
		u := newUplink(limit, func(id proof.Key) bool { return id == neighbour })
		u.handler = rpc.HandlerFunc(func(proof.Key, wire.Message) wire.Message { return new(wire.Head) })
		ask := func(from proof.Key) (answered bool) {
			if answered = u.admit(from, from) == 0; answered {
				sent += withHeaders(sizeOf(u.Handle(from, new(wire.Query))))
			}
			return answered
		}
		for tick := range 1000 * seconds {
			time.Sleep(time.Millisecond)
			for range 5 {
				ask(stranger)
			}
			if tick%100 == 0 && !ask(neighbour) {
				t.Fatal("a neighbour went unanswered")
			}
		}
		if sent > limit*seconds || sent < limit*seconds/2 {
			t.Errorf("sent %d bytes in %d seconds", sent, seconds)
		}
	})
}

func TestAFloodFromAFewAddressesShutsOutNoReaderOrWriter(t *testing.T) {
	const limit, seconds = 100_000, 60
	for name, reply := range map[string]wire.Message{
		"of short requests": new(wire.Head),
		"of long reads":     &wire.Bytes{Bytes: make([]byte, 16<<10)},
	} {
		synctest.Test(t, func(t *testing.T) {
			honest, sent := proof.Key{1}, 0
			u := newUplink(limit, func(proof.Key) bool { return false })
			u.handler = rpc.HandlerFunc(func(from proof.Key, _ wire.Message) wire.Message {
				if from == honest {
					return &wire.Bytes{Bytes: make([]byte, 1000)}
				}
				return reply
			})
			ask := func(from, account proof.Key) (served bool) {
				if u.admit(from, account) > 0 {
					return false
				}
				got := u.Handle(from, new(wire.FetchBytes))
				sent += withHeaders(sizeOf(got))
				return got != overAllowance
			}
			for tick := range 1000 * seconds {
				time.Sleep(time.Millisecond)
				identity := proof.Key{2, byte(tick), byte(tick >> 8)}
				ask(identity, proof.Key{2, byte(tick % 2)})
				ask(identity, proof.Key{}) // from a forged address
				if tick > 2000 && tick%1000 == 0 && !ask(honest, honest) {
					t.Fatalf("in a flood %s, an honest caller was refused after %d ms", name, tick)
				}
			}
			if sent > limit*(seconds+2) {
				t.Errorf("in a flood %s, %d bytes were sent in %d seconds", name, sent, seconds)
			}
		})
	}
}
