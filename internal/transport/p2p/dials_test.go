package p2p

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func TestTheOldestDialMakesWayOnlyWhenThereIsNoRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, began := newDialLimiter(2), time.Now()
		var dials sync.WaitGroup
		dial := func(needs, wantEnd time.Duration, wantErr error) {
			dials.Go(func() {
				_, err := limited(t.Context(), limiter, func(ctx context.Context) (any, error) {
					select {
					case <-time.After(needs):
					case <-ctx.Done():
					}
					return nil, ctx.Err()
				})
				if ended := time.Since(began); err != wantErr || ended != wantEnd {
					t.Errorf("a dial that needs %v ended at %v with: %v", needs, ended, err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		dial(time.Hour, dialGrace, context.Canceled)
		dial(4*time.Second, 4*time.Second+time.Millisecond, nil)
		dial(time.Millisecond, dialGrace+time.Millisecond, nil)
		dials.Wait()
		if synctest.Wait(); len(limiter.places) > 0 {
			t.Error("a place was not given back")
		}
	})
}

// On a slow line every true dial takes longer than dialGrace. Those that are given up are made again, and must not end the rest in turn.
func TestSlowDialsAllSucceedInTheEndThoughThereAreMoreThanThereIsRoomFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room, needs, redial = 32, 3 * dialGrace / 2, 200 * time.Millisecond
		limiter, began := newDialLimiter(room), time.Now()
		var callers sync.WaitGroup
		var failed atomic.Int32
		for range 2 * room {
			callers.Go(func() {
				for ; time.Since(began) < 10*time.Second; time.Sleep(redial) {
					ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
					_, err := limited(ctx, limiter, func(ctx context.Context) (any, error) {
						select {
						case <-time.After(needs):
						case <-ctx.Done():
						}
						return nil, ctx.Err()
					})
					if cancel(); err == nil {
						return
					}
				}
				failed.Add(1)
			})
			time.Sleep(10 * time.Millisecond)
		}
		if callers.Wait(); failed.Load() > 0 {
			t.Errorf("%d of %d callers have no connection after ten seconds", failed.Load(), 2*room)
		}
	})
}

// Mute addresses keep twice the room in demand without a pause. Each true dial is made again for as long as a call would wait.
func TestSlowDialsSucceedThoughMuteAddressesNeverStopComing(t *testing.T) {
	if knownbug.OpenTimed(t, "transport-100", "has no connection after") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const room, needs, redial, patience = 32, 3 * dialGrace / 2, 200 * time.Millisecond, 10 * time.Second
		limiter := newDialLimiter(room)
		dial := func(needs time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
			defer cancel()
			_, err := limited(ctx, limiter, func(ctx context.Context) (any, error) {
				select {
				case <-time.After(needs):
				case <-ctx.Done():
				}
				return nil, ctx.Err()
			})
			return err
		}
		var flood sync.WaitGroup
		t.Cleanup(flood.Wait)
		for range 2 * room {
			flood.Go(func() {
				for t.Context().Err() == nil {
					_ = dial(time.Hour)
				}
			})
			time.Sleep(17 * time.Millisecond)
		}
		for call := range 100 {
			for began := time.Now(); dial(needs) != nil; time.Sleep(redial) {
				if time.Since(began) > patience {
					t.Fatalf("call %d has no connection after %v", call, patience)
				}
			}
		}
	})
}

func startHost(t *testing.T, c Config) (*Host, proof.Key) {
	c.Identity, c.MaxConnections = proof.NewSecret(), testConnections
	c.Accept = func(_ proof.Key, _ ma.Multiaddr, _ wire.Class, s Stream) { echo(s) }
	c.Bypassed, c.Counters, c.Log = func(proof.Key) {}, new(flow.Counters), slog.New(slog.DiscardHandler)
	h, err := New(c)
	must(t, err)
	t.Cleanup(func() { h.Close() })
	return h, c.Identity.Key()
}

func muteAddr(t *testing.T) string {
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { mute.Close() })
	return fmt.Sprint("/ip4/127.0.0.1/tcp/", mute.Addr().(*net.TCPAddr).Port)
}

// wantPromptDespite calls a node at false addresses, and then at its true ones.
func wantPromptDespite(t *testing.T, node proof.Contact, lies ...[]string) {
	reader, _ := startHost(t, Config{})
	for _, lie := range lies {
		go reader.Open(proof.Contact{ID: node.ID, Addrs: lie}, wire.Read)
	}
	time.Sleep(300 * time.Millisecond)
	began := time.Now()
	if err := echoes(reader, node); err != nil || time.Since(began) > dialTimeout/2 {
		t.Errorf("the call to the true address ended after %v with: %v", time.Since(began).Round(time.Millisecond), err)
	}
}

func TestAMuteRelayDoesNotHoldUpTheTrueOne(t *testing.T) {
	_, relay := startPeer(t, proof.NewSecret())
	hidden, id := startHost(t, Config{Relays: func() []proof.Contact { return []proof.Contact{relay} }})
	hidden.Reserve(nil)
	lie := circuitVia(proof.Contact{ID: proof.NewSecret().Key(), Addrs: []string{muteAddr(t)}})
	wantPromptDespite(t, proof.Contact{ID: id, Addrs: hidden.Addrs()}, []string{lie.String()})
}

// In these tests no name server answers.
func init() {
	net.DefaultResolver.PreferGo = true
	net.DefaultResolver.Dial = func(ctx context.Context, _, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
}

func TestAMuteHostNameDoesNotHoldUpTheTrueAddress(t *testing.T) {
	member, id := startHost(t, Config{Listen: []string{"/ip4/127.0.0.1/tcp/0"}})
	wantPromptDespite(t, proof.Contact{ID: id, Addrs: member.Addrs()}, []string{"/dns4/mute.example/tcp/1"})
}

func TestFalseAddressesDoNotPushTheTrueOneOutOfThePool(t *testing.T) {
	member, id := startHost(t, Config{Listen: []string{"/ip4/127.0.0.1/tcp/0"}})
	lies := make([][]string, 10)
	for i := range len(lies) * proof.MaxAddrs {
		lies[i%len(lies)] = append(lies[i%len(lies)], muteAddr(t))
	}
	wantPromptDespite(t, proof.Contact{ID: id, Addrs: append(member.Addrs(), muteAddr(t))}, lies...)
}
