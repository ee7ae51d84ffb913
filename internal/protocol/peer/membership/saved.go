package membership

import (
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

const (
	beatsPerSave = 3
	// savedPerSecond is how many bytes of writing the directory may cause. One of 4 MB is saved about once an hour.
	savedPerSecond = 1 << 10
)

// A saver knows what a restart would find. Its lock is held while the disk is written, so a heartbeat must never take it.
type saver struct {
	mu      sync.Mutex
	onDisk  knowledge
	due     time.Duration // the Uptime from which the directory is worth another write
	failing bool
}

// knowledge is enough to tell whether anything that the peer saves has changed.
type knowledge struct {
	routes      []*wire.Route
	successions int
	writes      uint64 // to the directory
}

func (a *Agent) knowledge() knowledge {
	return knowledge{a.Member.Routes(), len(a.verifier.Successions()), a.Directory.Writes()}
}

func (k knowledge) sameRoutes(other knowledge) bool {
	return k.successions == other.successions &&
		slices.EqualFunc(k.routes, other.routes, func(x, y *wire.Route) bool { return x == y || gist(*x) == gist(*y) })
}

// keepSaved saves what has changed every few heartbeats, and at the end. The first directory waits only until it is due.
func (a *Agent) keepSaved(task rpc.Task) {
	every := beatsPerSave * a.genesis.Timing.Heartbeat.Std()
	for task.Err() == nil {
		if next := a.Member.Uptime() + every; task.Sleep(every, &a.copied) {
			a.saver.mu.Lock()
			next = min(next, a.saver.due)
			a.saver.mu.Unlock()
			task.Sleep(next-a.Member.Uptime(), nil)
		}
		a.save(task.Err() != nil)
	}
}

// save returns once the routes that the peer knew at the call are on disk, or the disk has refused them, in which case
// the next call tries again. Callers who come together share a write. The directory is saved too if it is due, or the peer is stopping.
func (a *Agent) save(stopping bool) {
	s := &a.saver
	s.mu.Lock()
	defer s.mu.Unlock()
	known, now := a.knowledge(), a.Member.Uptime()
	var table *directory.Saved
	if known.writes != s.onDisk.writes && (now >= s.due || stopping) {
		s.due, table = now+a.directoryCost(), a.Directory.Save()
	} else if known.writes = s.onDisk.writes; known.sameRoutes(s.onDisk) {
		return
	}
	var routes []wire.Route
	for _, r := range known.routes {
		routes = append(routes, *r)
	}
	err := a.SaveRoutes(routes, table)
	if err == nil {
		s.onDisk = known
	} else if !s.failing {
		a.Log.Warn("routes were not saved", "err", err)
	}
	s.failing = err != nil
}

// directoryCost is how long the peer takes to earn one write of its directory.
func (a *Agent) directoryCost() time.Duration {
	return time.Duration(a.Directory.Table().Edition().Bytes/savedPerSecond) * time.Second
}

// Restore takes up what the peer saved in an earlier life. Whatever does not verify is left out. It must come before Run.
func (a *Agent) Restore(routes []wire.Route, saved *directory.Saved) {
	for i := range routes {
		_ = a.Member.Learn(&routes[i])
	}
	a.Directory.Restore(saved)
	a.saver.onDisk, a.saver.due = a.knowledge(), a.Member.Uptime()+a.directoryCost()
}
