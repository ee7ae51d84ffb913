package core

import (
	"math/rand/v2"
	"time"

	"lanternpost.org/lanternpost/proof"
)

func (r *Core) RandomHash() (h proof.Hash) {
	r.randMu.Lock()
	defer r.randMu.Unlock()
	r.Rand.Read(h[:])
	return h
}

func (r *Core) RandomBelow(n int) int {
	r.randMu.Lock()
	defer r.randMu.Unlock()
	return int(r.Rand.Uint64() % uint64(n))
}

func Shuffle[T any](r *Core, list []T) {
	r.randMu.Lock()
	defer r.randMu.Unlock()
	rand.New(r.Rand).Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
}

// Jitter spreads waits around d, so that peers started together drift apart.
func (r *Core) Jitter(d time.Duration) time.Duration {
	return d * time.Duration(75+r.RandomBelow(51)) / 100
}
