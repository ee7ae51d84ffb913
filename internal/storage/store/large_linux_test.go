package store_test

import (
	"flag"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime/debug"
	"strconv"
	"testing"
	"time"

	"lanternpost.org/lanternpost/proof"
)

var (
	largeCopies = flag.Int("large-copies", 500_000, "how many copies BenchmarkLargeStore has")
	largeDir    = flag.String("large-dir", "", "where it keeps them from one run to the next")
)

func ofThisProcess(file, field string) float64 {
	found := regexp.MustCompile(field + `:\s*(\d+)`).FindSubmatch(must(os.ReadFile("/proc/self/" + file)))
	return must(strconv.ParseFloat(string(found[1]), 64))
}

// BenchmarkLargeStore has many copies of 32 bytes. It counts the store's reads as if the system cached nothing, so that
// they can be set against what a spinning disk gives. Run it with -benchtime 1x -v.
func BenchmarkLargeStore(b *testing.B) {
	const samples = 5000
	r, c := &rig{t: b, dir: *largeDir, now: time.Now()}, newWorldOf(5, 7).commit("template", 1, 32)
	if r.dir == "" {
		r.dir = b.TempDir()
	}
	measure := func(what string, times int, f func()) {
		reads, bytes, began := ofThisProcess("io", "syscr"), ofThisProcess("io", "rchar"), time.Now()
		for range times {
			f()
		}
		n := float64(times)
		b.Logf("%s: %v, %.1f reads of %.0f KB in all; %.0f MiB in memory", what, time.Since(began)/time.Duration(times),
			(ofThisProcess("io", "syscr")-reads)/n, (ofThisProcess("io", "rchar")-bytes)/n/1e3, ofThisProcess("status", "RssAnon")/1024)
	}
	add := func(i int) {
		p := numbered(c, i)
		p.Votes = proof.Quorum{} // which spares the disk a third
		check(r.AddUnverified(p, c.data))
	}
	some := func() proof.Ref { return numbered(c, *largeCopies/2+rand.N(*largeCopies/2)).Proposal.Ref() }
	for b.Loop() {
		r.open()
		for i := int(r.Usage().Revisions); i < *largeCopies; i++ {
			add(i)
		}
		must(r.Summary(proof.Prefix{}))
		for written := 0.0; ofThisProcess("io", "wchar") > written+1e4; time.Sleep(time.Second) { // until the index has merged its files
			written = ofThisProcess("io", "wchar")
		}
		check(r.Close())
		r.Store = nil
		debug.FreeOSMemory()

		measure("open", 1, r.open)
		measure("find a newest revision, cold", samples, func() { must(r.Top(some().Block)) })
		for range 20 * samples {
			must(r.Top(some().Block))
		}
		measure("find a newest revision", samples, func() { must(r.Top(some().Block)) })
		measure("read a copy", samples, func() { ref := some(); must(r.Proof(ref)); must(r.Bytes(ref)) })
		measure("add a copy, and its fingerprint", samples, func() { add(1<<30 + rand.N(1<<29)); must(r.Summary(proof.Prefix{})) })
		var scrubbed proof.Ref
		measure("scrub 64 copies", 100, func() { _, scrubbed, _ = r.Examine(scrubbed, 64, 2<<20) })

		first := r.segments()[0]
		for i := range min(*largeCopies/2, 250_000) {
			if i%10 > 2 {
				check(r.Remove(numbered(c, i).Proposal.Ref()))
			}
		}
		steps := 0
		measure("free a segment", 1, func() {
			for ; errorOf(os.Stat(first)) == nil && steps < 10_000; steps++ {
				r.now = r.now.Add(time.Second)
				check(r.Maintain(r.now))
			}
		})
		b.Log("in", steps, "steps")
		check(r.Close())
	}
}
