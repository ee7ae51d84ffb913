package watch

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
)

// A Summary is where the time of a run went. Scripts rely on its JSON form, which docs/lab.md describes.
type Summary struct {
	Machines map[string]int `json:"machines"` // by role
	Phases   []Phase        `json:"phases"`
}

// A Phase is some work that many peers, cohorts or machines each finish, or else a stretch of the load.
type Phase struct {
	Name    string  `json:"name"`
	From    float64 `json:"from_s"`  // after the first machine began
	Seconds float64 `json:"seconds"` // until nine tenths had finished, or the stretch or the records ended

	Finishes *Finishes        `json:"finishes,omitempty"`
	Usage    map[string]Usage `json:"usage"` // in those seconds, by role
	Calls    *Calls           `json:"calls,omitempty"`
}

// Finishes says when the parts of a phase were done, in seconds from its start. A time is nil if too few ever were.
type Finishes struct {
	Of         string   `json:"of"`
	Count      int      `json:"count"`
	Unfinished int      `json:"unfinished"`
	Half       *float64 `json:"half_s"`
	Ninety     *float64 `json:"ninety_s"`
	Last       *float64 `json:"last_s"`

	// The first nine tenths, the last tenth and the last hundredth of those that finished, to tell why the last were last.
	Most      Group `json:"most"`
	Tenth     Group `json:"last_tenth"`
	Hundredth Group `json:"last_hundredth"`
}

// A Group is some of the parts of a phase.
type Group struct {
	Steps       map[string]float64 `json:"steps_s,omitempty"` // the mean of each
	Busy        float64            `json:"machines_busy"`     // the mean share of its machines' cores that was not idle, through the phase
	OnOneAtMost float64            `json:"on_one_machine"`    // the largest share of it that one machine had
}

// A run is the records of all machines, in order of time.
type run struct {
	by         map[Event][]Record
	machines   map[int]*machine
	began, end Time
}

// Summarise joins the records of a run, which need not have ended.
func Summarise(records []Record) (*Summary, error) {
	slices.SortStableFunc(records, func(a, b Record) int { return cmp.Compare(a.At, b.At) })
	r := &run{by: make(map[Event][]Record), machines: make(map[int]*machine)}
	for _, record := range records {
		if r.by[record.Event] = append(r.by[record.Event], record); record.Event != Surged { // which is recorded ahead
			r.end = record.At
		}
	}
	if len(r.by[Began]) == 0 {
		return nil, errors.New("no machine has recorded its start")
	}
	s := &Summary{Machines: make(map[string]int)}
	for _, began := range r.by[Began] {
		r.machines[began.share] = &machine{role: began.Role}
		s.Machines[began.Role]++
	}
	for _, record := range records {
		if m := r.machines[record.share]; m == nil {
			return nil, fmt.Errorf("share %d has not recorded its start", record.share)
		} else if record.Event == Sampled {
			m.samples = append(m.samples, record)
		}
	}
	r.began = r.first(Began)
	s.Phases = slices.Concat(r.founding(), r.loaded())
	return s, nil
}

// first returns when something first happened, or zero.
func (r *run) first(e Event) Time {
	if len(r.by[e]) == 0 {
		return 0
	}
	return r.by[e][0].At
}

func (r *run) founding() []Phase {
	founders := r.by[Began][0].Peers
	return slices.Concat(
		r.work("enrolling", "peers", founders, r.began, r.by[Enrolled]),
		r.work("seating", "peers", founders, r.first(Seated), r.by[Seated]),
		r.work("opening", "peers", founders, r.first(Seated), r.by[Opened]),
		r.work("directory", "peers", founders, r.first(Seated), r.by[HasDirectory]),
		r.work("storing", "machines", len(r.by[Storing]), r.first(Storing), r.by[Stored]),
	)
}

// loaded returns the phases from the start of the load on. Of several deaths, it follows the first.
func (r *run) loaded() (phases []Phase) {
	ended := cmp.Or(r.first(LoadEnded), r.end)
	var surges []Time // as the first machine has them
	for _, surge := range r.by[Surged] {
		if surge.share == r.by[Surged][0].share && surge.At < ended {
			surges = append(surges, surge.At)
		}
	}
	surges = append(surges, ended)
	died := r.first(Died)
	phases = r.stretch("calm", r.first(LoadBegan), min(cmp.Or(died, ended), surges[0]))
	if died != 0 {
		noticed, handedOver, copied := r.repair(r.by[Died][0].IDs)
		start, done := ended, ended
		// A cohort that loses another member meanwhile may be refilled long before the rest.
		if i := slices.IndexFunc(noticed, func(e Record) bool { return e.At >= r.by[Died][0].Due }); i >= 0 {
			start = noticed[i].At
		}
		if len(copied) > 0 {
			done = min(copied[len(copied)-1].At, ended)
		}
		phases = slices.Concat(phases,
			r.work("noticing", "cohorts", len(noticed), died, noticed),
			r.work("handovers", "cohorts", len(noticed), start, handedOver),
			r.work("copying", "cohorts", len(noticed), start, copied),
			r.stretch("the whole repair", start, done),
			r.stretch("after it", done, surges[0]),
		)
	}
	for i := range surges[1:] {
		phases = append(phases, r.stretch(fmt.Sprint("surge ", i+1), surges[i], surges[i+1])...)
	}
	phases = append(phases, r.stretch("the whole load", r.first(LoadBegan), ended)...)
	return append(phases, r.work("the lab's check", "machines", len(r.by[Storing]), r.first(LoadEnded), r.by[Checked])...)
}

// repair returns, for each cohort that has replaced one of the dead: when the first member heard of that, when enough
// were ready to open a term, and when a new member had all the bytes. A cohort in which nobody ever got ready is not seen.
func (r *run) repair(dead []string) (noticed, handedOver, copied []Record) {
	isDead, replacing := make(map[string]bool), make(map[string]uint64)
	for _, id := range dead {
		isDead[id] = true
	}
	for _, e := range r.by[TookOver] {
		if replacing[e.Cohort] == 0 && slices.ContainsFunc(e.IDs, func(id string) bool { return isDead[id] }) {
			replacing[e.Cohort] = e.Term
		}
	}
	concerns := func(e Record) bool { return replacing[e.Cohort] != 0 && e.Term >= replacing[e.Cohort] }
	heard := make(map[string]Record)
	for _, e := range r.by[TookOver] {
		if at, first := cmp.Or(e.Heard, e.At), heard[e.Cohort].At; concerns(e) && (first == 0 || at < first) {
			heard[e.Cohort] = Record{At: at, share: e.share}
		}
	}
	type term struct {
		cohort string
		number uint64
	}
	ready, readyAt, open, whole := make(map[term]int), make(map[term]Time), make(map[string]bool), make(map[string]bool)
	for _, e := range r.by[TookOver] {
		if !concerns(e) {
			continue
		}
		t := term{e.Cohort, e.Term}
		if e.IDs == nil {
			readyAt[t] = cmp.Or(readyAt[t], e.At)
		}
		if ready[t]++; ready[t] == r.by[Began][0].Threshold && !open[e.Cohort] {
			if e.Steps != nil {
				e.Steps = maps.Clone(e.Steps)
				e.Steps["until the cohort's turn"] = heard[e.Cohort].At.since(r.first(Died))
				e.Steps["hearing of it"] = e.Heard.since(heard[e.Cohort].At)
			}
			open[e.Cohort], handedOver = true, append(handedOver, e)
		}
	}
	for _, e := range r.by[Copied] {
		if concerns(e) && !whole[e.Cohort] {
			at := cmp.Or(readyAt[term{e.Cohort, e.Term}], e.At)
			e.Steps = map[string]float64{"its handover": at.since(heard[e.Cohort].At), "fetching bytes": e.At.since(at)}
			whole[e.Cohort], copied = true, append(copied, e)
		}
	}
	return slices.SortedFunc(maps.Values(heard), func(a, b Record) int { return cmp.Compare(a.At, b.At) }), handedOver, copied
}

// stretch returns a phase between two times, or none if nothing lies between them.
func (r *run) stretch(name string, from, to Time) []Phase {
	if from == 0 || to <= from {
		return nil
	}
	return []Phase{{Name: name, From: from.since(r.began), Seconds: to.since(from), Usage: r.usage(from, to), Calls: r.calls(from, to)}}
}

// work returns a phase of so many parts, of which those that are done come in order of time. It returns none if that never began.
func (r *run) work(name, of string, count int, from Time, done []Record) []Phase {
	if from == 0 || count == 0 {
		return nil
	}
	count = max(count, len(done))
	reached := func(share float64) (*float64, Time) {
		if rank := int(math.Ceil(share * float64(count))); rank <= len(done) {
			return new(done[rank-1].At.since(from)), done[rank-1].At
		}
		return nil, r.end
	}
	f := &Finishes{Of: of, Count: count, Unfinished: count - len(done)}
	var ninety, last Time
	f.Half, _ = reached(0.5)
	f.Ninety, ninety = reached(0.9)
	f.Last, last = reached(1)
	tenth, hundredth := len(done)*9/10, len(done)*99/100
	f.Most, f.Tenth, f.Hundredth = r.group(done[:tenth], from, last), r.group(done[tenth:], from, last), r.group(done[hundredth:], from, last)
	phase := r.stretch(name, from, max(ninety, from+1))
	phase[0].Finishes = f
	return phase
}

func (r *run) group(parts []Record, from, to Time) Group {
	g, on, timed := Group{Steps: make(map[string]float64)}, make(map[int]float64), 0.0
	for _, part := range parts {
		on[part.share] += 1 / float64(len(parts))
		for name, seconds := range part.Steps {
			g.Steps[name] += seconds
		}
		if part.Steps != nil {
			timed++
		}
	}
	for name := range g.Steps {
		g.Steps[name] = rounded(g.Steps[name] / timed)
	}
	for share, weight := range on {
		g.Busy += weight * busy(r.machines[share].rates(from, to))
		g.OnOneAtMost = max(g.OnOneAtMost, rounded(weight))
	}
	g.Busy = rounded(g.Busy)
	return g
}

func rounded(x float64) float64 { return math.Round(1000*x) / 1000 }
