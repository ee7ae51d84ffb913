package fleet

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// notice is how long after the last machine is ready the load starts. Every other must hear of it by then.
	notice      = 6 * time.Second
	dialTimeout = 5 * time.Second
	maxSilences = 12 // before a machine is taken for dead
)

// A Beacon tells whoever connects since when this machine has been ready. While
// it is open, the machine still needs the others' nodes.
type Beacon struct {
	fleet    Fleet
	listener net.Listener // nil for a machine that runs alone
	readyAt  atomic.Int64 // Unix milliseconds; zero until then
}

// Open starts this machine's beacon.
func (f Fleet) Open() (*Beacon, error) {
	b := &Beacon{fleet: f}
	if len(f.Hosts) == 0 {
		return b, nil
	}
	addr, err := f.addr(f.I, beaconSlot)
	if err != nil {
		return nil, err
	}
	if b.listener, err = net.Listen("tcp", Everywhere(addr)); err != nil {
		return nil, err
	}
	go func() {
		for conn, err := b.listener.Accept(); err == nil; conn, err = b.listener.Accept() {
			fmt.Fprintln(conn, b.readyAt.Load())
			conn.Close()
		}
	}()
	return b, nil
}

// Agree marks this machine ready, and waits for the rest. All get the same time
// for the start, which is not before earliest.
func (b *Beacon) Agree(ctx context.Context, earliest time.Time) (time.Time, error) {
	b.readyAt.Store(time.Now().UnixMilli())
	// All are asked at once, since a round trip to each of many in turn would outlast the notice.
	due := make([]time.Time, len(b.fleet.Hosts))
	asking, ctx := errgroup.WithContext(ctx)
	for share, host := range b.fleet.Hosts {
		asking.Go(func() error {
			ready, err := b.awaitReady(ctx, share)
			if err != nil {
				return fmt.Errorf("share %d, on %s, has stopped: %w", share, host, err)
			}
			due[share] = ready.Add(notice)
			return nil
		})
	}
	err := asking.Wait()
	return slices.MaxFunc(append(due, earliest), time.Time.Compare), err
}

// awaitReady returns the time at which a share became ready.
func (b *Beacon) awaitReady(ctx context.Context, share int) (time.Time, error) {
	pause := min(time.Second/2+time.Duration(b.fleet.N)*10*time.Millisecond, notice/3) // since every machine asks every other
	for silences := 0; ; time.Sleep(pause) {
		switch at, err := b.read(ctx, share); {
		case at != 0:
			return time.UnixMilli(at), nil
		case err == nil:
			silences = 0
		case silences == maxSilences:
			return time.Time{}, err
		default:
			silences++
		}
	}
}

// Finish closes the beacon, and returns once every other is closed too.
func (b *Beacon) Finish(ctx context.Context) {
	b.Close()
	for share := range b.fleet.Hosts {
		for silences := 0; silences < maxSilences && ctx.Err() == nil; time.Sleep(time.Second) {
			if _, err := b.read(ctx, share); err == nil {
				silences = 0
			} else if os.IsTimeout(err) {
				silences++
			} else {
				break // it has closed
			}
		}
	}
}

// Close may be called more than once.
func (b *Beacon) Close() {
	if b.listener != nil {
		b.listener.Close()
	}
}

func (b *Beacon) read(ctx context.Context, share int) (readyAt int64, err error) {
	addr, _ := b.fleet.addr(share, beaconSlot) // the lowest port, so Open has checked it
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(dialTimeout))
	_, err = fmt.Fscanln(conn, &readyAt)
	return readyAt, err
}
