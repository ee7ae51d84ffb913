package peer

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

// A peer whose store has stopped starts anew, with another store, voting key and sockets, as if it had been restarted.
// If that happens again soon, it first rests: it serves what it has, and stores nothing. See journal/starting-anew.md.

// ErrStartAnew is how [Peer.Run] says that the peer should be opened again, as [Serve] does.
var ErrStartAnew = errors.New("the peer has to start anew")

// Rests double from one lease up to longestRest. Each costs two terms. They begin again once the disk has worked for that long.
const longestRest = 10 * time.Minute

// A lineage is what one start of a peer leaves to the next, in memory, since its disk may keep nothing.
type lineage struct {
	identity proof.Secret
	trail    store.Trail
	rest     time.Duration // the next; there is none after a first fault
}

func (l *lineage) follow(p *Peer) {
	if p.rest == 0 {
		l.trail = p.store.Trail()
	}
}

// Serve opens a peer and gives it to run, which must call [Peer.Run]. It does so again whenever run returns [ErrStartAnew].
// Only the first start can fail for good.
func Serve(ctx context.Context, c Config, run func(*Peer) error) error {
	c.fillDefaults()
	var l lineage
	p, err := l.open(c, 0)
	if err != nil {
		return err
	}
	for {
		began := time.Now()
		if err := run(p); !errors.Is(err, ErrStartAnew) {
			return err
		}
		l.follow(p)
		if c.Damage = nil; p.store.Fault() != nil {
			c.Damage = []string{"it has started anew, because " + p.store.Fault().Error()}
		}
		if p.rest == 0 && time.Since(began) >= longestRest {
			l.rest = 0
		}
		if p = l.next(ctx, c, p.rest > 0); p == nil {
			return ctx.Err()
		}
	}
}

// next tries a rest and a full start in turn, until one opens. It returns nil only if ctx is done.
func (l *lineage) next(ctx context.Context, c Config, rested bool) (p *Peer) {
	lease := c.Genesis.Timing.Lease.Std()
	for ; p == nil && ctx.Err() == nil; rested = !rested {
		if rested {
			p = l.reopen(c, 0)
			continue
		}
		if l.rest > 0 {
			if p = l.reopen(c, l.rest); p == nil {
				sleep(ctx, lease)
			}
		}
		l.rest = min(max(2*l.rest, lease), longestRest)
	}
	return p
}

// reopen returns nil if it fails.
func (l *lineage) reopen(c Config, rest time.Duration) *Peer {
	p, err := l.open(c, rest)
	if err != nil {
		c.Log.Error("the peer could not start anew, and will try again", "err", err)
	} else if rest > 0 {
		c.Log.Error("the disk keeps failing, so the peer only reads it for a while", "for", rest)
	}
	return p
}

// awaitEnd returns when Run should, and reports whether the peer is to start anew.
func (p *Peer) awaitEnd(asked, running context.Context) (anew bool) {
	rested := make(chan struct{}, 1)
	if p.rest > 0 {
		resting, end := context.WithTimeout(running, p.rest)
		defer end()
		context.AfterFunc(resting, func() { rested <- struct{}{} })
		go p.endOnceDiskWorks(resting, trySync, end) // which is not waited for, since the disk may hang
	}
	for {
		select {
		case <-running.Done():
			return false
		case <-asked.Done():
			p.depart(running)
			return false
		case <-p.store.Stopped():
			p.config.Log.Error("the store has stopped, and the peer will start anew", "err", p.store.Fault())
			return p.awaitDisk(asked, running)
		case <-rested:
			if running.Err() == nil && !p.leaving.Load() { // a leaver would forget what it has handed over, and needs no more writes
				p.depart(running)
				return true
			}
		}
	}
}

// endOnceDiskWorks tries a sync beside the store in each lease, and calls end when one works after one has failed.
// A fault that those never meet tells nothing, and the rest then runs its course.
func (p *Peer) endOnceDiskWorks(resting context.Context, trySync func(dir string) error, end func()) {
	for failed := false; resting.Err() == nil; sleep(resting, p.config.Genesis.Timing.Lease.Std()) {
		works := p.disks.Check() == nil && trySync(home.StorePath(p.config.Dir)) == nil
		if works && failed {
			end()
		}
		failed = !works
	}
}

// trySync is a variable so that tests can have it fail.
var trySync = func(dir string) error {
	path := filepath.Join(dir, "sync-probe")
	defer os.Remove(path)
	return durable.WriteFile(path, []byte{1}, 0o600)
}

// awaitDisk keeps the peer, which is out of service, until its disk is mounted. A new store must not begin in the bare mount point.
func (p *Peer) awaitDisk(asked, running context.Context) (back bool) {
	_ = p.store.Close() // so that the system can let go of the disk
	for warned := false; asked.Err() == nil && running.Err() == nil; warned = true {
		err := p.disks.Check()
		if err == nil {
			return true
		} else if !warned {
			p.config.Log.Error("the peer waits for its disk", "err", err)
		}
		sleep(asked, time.Second)
	}
	return false
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
