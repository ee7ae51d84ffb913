package membership

import (
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
)

// Level returns the highest level that an honest steward has announced, or the genesis's until one has.
//
// Peers learn of a raise at different moments. So a peer goes by this in what it sends and in
// how it writes its store, and answers whatever its program knows, at any level.
func (a *Agent) Level() record.Level {
	return max(record.Level(a.level.Load()), record.FirstLevel(a.genesis))
}

// heedLevel reports whether this program can go on serving. More stewards must have replied than can lie.
func (a *Agent) heedLevel(b *beat) bool {
	level := attested(b, func(l *wire.Lease) record.Level { return l.Level })
	if err := level.Supported(); err != nil {
		a.refusal.Store(&err)
		a.Nudge()
		return false
	}
	if level > a.Level() {
		a.level.Store(int64(level))
		a.Log.Info("the network is at a higher level than it began at", "level", level)
	}
	if next := attested(b, func(l *wire.Lease) record.Level { return l.NextLevel }); next > record.NewestLevel && !a.warnedOfLevel {
		a.warnedOfLevel = true
		a.Log.Warn("the stewards have agreed on a level that this program does not support; install a newer release, or this peer will stop when it begins",
			"level", next, "supported", record.NewestLevel)
	}
	return true
}
