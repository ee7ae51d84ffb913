package sim

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
)

// A Game plays one seed, and tells the story to trace unless that is nil.
type Game func(seed uint64, trace io.Writer) Result

// Run plays count seeds from first on, on every core. It tells each, unless
// that is nil, of every seed's result, in the order of the seeds.
func Run(play Game, first uint64, count int, each func(seed uint64, one Result)) Result {
	defer debug.SetGCPercent(debug.SetGCPercent(1600)) // a run's heap is tiny and short-lived
	cores := runtime.GOMAXPROCS(0)
	busy := make(chan struct{}, cores)
	results := make(chan chan Result, 64*cores) // room to get ahead of a slow seed
	go func() {
		defer close(results)
		for i := range count {
			result := make(chan Result, 1)
			results <- result
			busy <- struct{}{}
			go func() {
				result <- attempt(play, first+uint64(i))
				<-busy
			}()
		}
	}()

	total := Result{Events: make(map[string]int)}
	for result := range results {
		one := <-result
		if each != nil {
			each(first+uint64(total.Runs), one)
		}
		total.Runs++
		total.Violations = append(total.Violations, one.Violations...)
		for event, n := range one.Events {
			total.Events[event] += n
		}
	}
	return total
}

// attempt makes a violation of a panic, which would otherwise end the run and name no seed.
func attempt(play Game, seed uint64) (one Result) {
	defer func() {
		if cause := recover(); cause != nil {
			one = Result{Runs: 1, Violations: []Violation{{seed, fmt.Sprint("panic: ", cause)}}}
		}
	}()
	return play(seed, nil)
}
