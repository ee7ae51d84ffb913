// Package watch says where the time of a whole run went: when each of its phases ended, and what the machines did meanwhile.
//
// Each machine appends to one file as the run goes, so a run that fails or is stopped has figures too.
// The lab's process writes its steps and [Machine]'s counters there, and each peer its own steps, through a [Follower].
// [Summarise] joins the files by their wall clocks.
package watch

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"lanternpost.org/lanternpost/internal/lab/latency"
)

// FileName is the name of a share's file, by its number.
const FileName = "share-%d.watch"

// An Event is what a record tells of.
type Event string

// These come from the lab's process.
const (
	Began     Event = "began"   // with Role, Cores, Peers and Threshold
	Sampled   Event = "sampled" // with Counters and Levels, and the calls that have ended since the last
	Storing   Event = "storing"
	Stored    Event = "stored"
	LoadBegan Event = "load began"
	Surged    Event = "surged"
	Died      Event = "died" // with IDs and Due
	LoadEnded Event = "load ended"
	Checked   Event = "checked" // every copy has been counted and read back
)

// These come from peers. All but the last two come once, and only from founders.
const (
	Enrolled     Event = "enrolled"
	Seated       Event = "seated"        // a steward has listed its seats
	Opened       Event = "opened"        // it is ready in all of them
	HasDirectory Event = "has directory" // it has been sent the last cell of its first copy
	TookOver     Event = "took over"     // with Cohort, Term, Heard and the IDs of those who left
	Copied       Event = "copied"        // with Cohort and Term: a new member lacks no bytes there
)

// A Time is a wall clock's reading, in Unix milliseconds.
type Time int64

// At converts t.
func At(t time.Time) Time { return Time(t.UnixMilli()) }

func (t Time) since(earlier Time) (seconds float64) { return float64(t-earlier) / 1000 }

// A Record is one line of a file.
type Record struct {
	At    Time  `json:"at"`
	Event Event `json:"event"`

	Role      string `json:"role,omitempty"` // of the machine
	Cores     int    `json:"cores,omitempty"`
	Peers     int    `json:"peers,omitempty"` // founders, on all machines
	Threshold int    `json:"threshold,omitempty"`

	Counters map[string]float64 `json:"counters,omitempty"` // which only grow
	Levels   map[string]float64 `json:"levels,omitempty"`
	Tally
	Apart map[string]Tally `json:"apart,omitempty"` // some of those calls again, by kind

	Cohort string             `json:"cohort,omitempty"`
	Term   uint64             `json:"term,omitempty"`
	Heard  Time               `json:"heard,omitempty"` // when a steward first listed that term
	Due    Time               `json:"due,omitempty"`   // from when the ledger may give up on the dead
	IDs    []string           `json:"ids,omitempty"`
	Steps  map[string]float64 `json:"steps,omitempty"` // the seconds that led up to this

	share int
}

// A Tally counts calls.
type Tally struct {
	Reads       latency.Histogram `json:"reads,omitzero"`
	Writes      latency.Histogram `json:"writes,omitzero"`
	Unconfirmed uint64            `json:"unconfirmed,omitempty"`
}

// Count adds some calls to the record, and to each of the kinds that they are of.
func (r *Record) Count(calls Tally, kinds ...string) {
	r.Tally.merge(calls)
	for _, kind := range kinds {
		r.countApart(kind, calls)
	}
}

func (r *Record) countApart(kind string, calls Tally) {
	if r.Apart == nil {
		r.Apart = make(map[string]Tally)
	}
	sum := r.Apart[kind]
	sum.merge(calls)
	r.Apart[kind] = sum
}

func (t *Tally) merge(o Tally) {
	t.Reads.Merge(o.Reads)
	t.Writes.Merge(o.Writes)
	t.Unconfirmed += o.Unconfirmed
}

// A Log appends to a file that other processes append to as well. A nil Log records nothing.
type Log struct{ file *os.File }

// Open returns the log at path.
func Open(path string) (*Log, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	return &Log{file}, nil
}

// Add appends a record, of the present if it has no time. One that cannot be written shows as work that did not finish.
func (l *Log) Add(r Record) {
	if l == nil {
		return
	}
	if r.At == 0 {
		r.At = At(time.Now())
	}
	_ = json.NewEncoder(l.file).Encode(r) // in one write, so that lines do not mix
}

// Note records that something has just happened.
func (l *Log) Note(e Event) { l.Add(Record{Event: e}) }

// Close closes the file.
func (l *Log) Close() error { return l.file.Close() }

// Load returns the records of all the shares in and below some folders.
func Load(dirs ...string) (all []Record, err error) {
	found := make(map[int]bool)
	visit := func(path string, entry fs.DirEntry, err error) error {
		var share int
		if err != nil {
			return err
		}
		if _, err := fmt.Sscanf(entry.Name()+"\n", FileName+"\n", &share); err != nil {
			return nil
		}
		if found[share] {
			return fmt.Errorf("%s: a second share %d; keep runs in separate folders", path, share)
		}
		found[share] = true
		records, err := load(path, share)
		all = append(all, records...)
		return err
	}
	for _, dir := range dirs {
		if err := filepath.WalkDir(dir, visit); err != nil {
			return nil, err
		}
	}
	if len(all) == 0 {
		return nil, fmt.Errorf("no run with --watch in %v", dirs)
	}
	return all, nil
}

func load(path string, share int) (records []Record, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for lines := bufio.NewReader(file); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil { // a run that is going on may have half a line
			return records, nil
		}
		r := Record{share: share}
		if err := json.Unmarshal(line, &r); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, len(records)+1, err)
		}
		records = append(records, r)
	}
}
