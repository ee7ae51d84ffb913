package run

import (
	"cmp"
	"errors"
	"io"
	"regexp"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/lab/figures"
	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/load"
	"lanternpost.org/lanternpost/proof"
)

// A recorder keeps the history and the figures of one machine.
//
// Times count from the start of the load, which is not known while the first
// blocks are being stored. So it holds back what happens before then.
type recorder struct {
	header history.Header
	nameOf func(proof.Key) string

	calls, misses atomic.Uint64
	whole         atomic.Bool // the census has nothing left to see

	mu          sync.Mutex
	origin      time.Time
	part        *figures.Part
	early       []history.Record
	out         *history.Writer
	charters    map[charterKey]bool
	lastBacklog time.Duration
}

type charterKey struct {
	prefix proof.Prefix
	term   proof.Term
}

func newRecorder(r *runner) *recorder {
	return &recorder{header: r.header(), nameOf: r.nameOf, origin: time.Now(), part: r.part, charters: make(map[charterKey]bool)}
}

// startClock fixes the start of the load, and begins the history.
func (r *runner) startClock(file io.Writer) {
	rec := r.recorder
	runtime.GC() // now, and not in the first second of the load
	if len(r.Fleet.Hosts) == 0 && time.Until(r.Start) < time.Second {
		r.Start = time.Now().Add(time.Second)
	}
	rec.header.Start = r.Start.UTC()
	r.Start = time.Now().Add(time.Until(r.Start)) // from here on, deaf to changes of the wall clock
	rec.mu.Lock()
	defer rec.mu.Unlock()
	shift := rec.origin.Sub(r.Start)
	rec.out, rec.origin, r.driver.Origin = history.NewWriter(file, rec.header), r.Start, r.Start
	for _, record := range rec.early {
		switch e := record.(type) {
		case history.Call:
			e.Due, e.Start, e.End = e.Due+shift, e.Start+shift, e.End+shift
			rec.out.Add(e)
		case history.Cohort:
			e.At += shift
			rec.out.Add(e)
		}
	}
	rec.early = nil
}

func (rec *recorder) now() time.Duration { return time.Since(rec.origin) }

// add records something that happened after the clock was started.
func (rec *recorder) add(record history.Record) { rec.out.Add(record) }

func (rec *recorder) addLocked(record history.Record) {
	if rec.out == nil {
		rec.early = append(rec.early, record)
	} else {
		rec.out.Add(record)
	}
}

var (
	// particulars are what makes two errors of one sort read differently.
	particulars = regexp.MustCompile(`[0-9a-f]*\d[0-9a-f.]*`)
	// sorts spares an overloaded machine a search of each refusal.
	sorts = recent.New[string, string](256)
)

// sortOf returns a client's error without the name of its call, or other particulars.
func sortOf(err error) string {
	text := cmp.Or(errors.Unwrap(err), err).Error()
	return sorts.Memo(text, func() string { return particulars.ReplaceAllString(text, "#") })
}

func (rec *recorder) call(r *load.Result) {
	missed, kept := r.Missed() && !r.Aside, rec.header.Keeps(r.Block)
	rec.calls.Add(1)
	var message string
	if missed {
		rec.misses.Add(1)
		if r.Err != nil {
			message = r.Op.String() + ": " + sortOf(r.Err)
		}
	}
	rec.mu.Lock()
	defer rec.mu.Unlock()
	if rec.out != nil {
		rec.part.Calls.Add(&r.Call, missed)
		if message != "" {
			rec.part.CountError(message[:min(len(message), 160)], 1)
		}
	}
	if !kept {
		answered := r.Outcome == history.OK
		if answered && !r.Verified || r.BelowFloor || r.Op == history.Final && (!answered || r.Revision != r.Want) {
			rec.part.Violations++
		}
		return
	}
	rec.addLocked(r.Call)
	if r.Proof != nil && (r.Op.IsWrite() || rec.header.SampleOneIn <= 1) {
		rec.charter(&r.Proof.Charter.Charter)
	}
}

// seated records a charter that the census came across. With a sample, only the
// charters under which its blocks were written are worth their room.
func (rec *recorder) seated(ch *proof.Charter) {
	if rec.header.SampleOneIn <= 1 {
		rec.mu.Lock()
		defer rec.mu.Unlock()
		rec.charter(ch)
	}
}

func (rec *recorder) charter(ch *proof.Charter) {
	key := charterKey{ch.Prefix, ch.Term}
	if rec.charters[key] {
		return
	}
	rec.charters[key] = true
	cohort := history.Cohort{At: rec.now(), Prefix: history.Block(ch.Prefix.Bits), Bits: int(ch.Prefix.Len), Term: uint64(ch.Term)}
	for _, m := range ch.Members {
		cohort.Members = append(cohort.Members, rec.nameOf(m.ID))
	}
	rec.addLocked(cohort)
}

// backlog records the state of the census, at most once a second.
func (rec *recorder) backlog(left uint64, whole bool) {
	changed := rec.whole.Swap(whole) != whole
	if now := rec.now(); changed || now-rec.lastBacklog >= time.Second {
		rec.lastBacklog = now
		rec.add(history.Backlog{At: now, Copies: left})
	}
}

func (rec *recorder) close() error { return rec.out.Close(rec.now()) }
