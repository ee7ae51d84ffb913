package repair

import (
	"math/rand/v2"
	"time"

	"lanternpost.org/lanternpost/proof"
)

func (r *Repairer) randomHash() (h proof.Hash) {
	r.randMu.Lock()
	defer r.randMu.Unlock()
	r.cfg.Rand.Read(h[:])
	return h
}

func (r *Repairer) randomBelow(n int) int {
	r.randMu.Lock()
	defer r.randMu.Unlock()
	return int(r.cfg.Rand.Uint64() % uint64(n))
}

func shuffle[T any](r *Repairer, list []T) {
	r.randMu.Lock()
	defer r.randMu.Unlock()
	rand.New(r.cfg.Rand).Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
}

// jitter spreads waits around d, so that peers started together drift apart.
func (r *Repairer) jitter(d time.Duration) time.Duration {
	return d * time.Duration(75+r.randomBelow(51)) / 100
}
