package watch

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/storage/sampled"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

const (
	day = 24 * time.Hour
	// A collection is checked in so many shares, one a day.
	shares = 90
	// sharesAtOnce bounds the memory of one pass, when many are due.
	sharesAtOnce = 8
	// A collection of at most fewBlocks, and so of at most 1 GiB, is checked whole in every round.
	fewBlocks = 1000
)

func shareOf(lot proof.Hash) int { return int(binary.BigEndian.Uint64(lot[:]) % shares) }

// check goes through the shares that are due, and those that have been troubled for longest.
func (w *Watcher) check(ctx context.Context, r *Report) error {
	now, s := w.Now(), &w.state
	if s.Due.IsZero() || s.Due.After(now.Add(2*day)) { // the clock has been put back
		s.Due = now
	} else if earliest := now.Add(-(shares - 1) * day); s.Due.Before(earliest) {
		s.Due = earliest
	}
	var turns []int
	for n := 0; n < shares && s.Due.Add(time.Duration(n)*day).Before(now.Add(day/2)); n++ { // a daily round may come a little early
		turns = append(turns, (s.Next+n)%shares)
	}
	again := without(s.Troubled, turns)
	later := again[min(len(again), sharesAtOnce):] // or a lasting doubt would have the members read everything every day
	passes := slices.Collect(slices.Chunk(slices.Concat(turns, without(again, later)), sharesAtOnce))
	if page, err := w.Source.List(ctx, client.ListOptions{Limit: fewBlocks}); err == nil && page.Next == "" {
		passes, later = [][]int{nil}, nil
		for n := range shares {
			passes[0] = append(passes[0], n)
		}
	} else if len(passes) == 0 {
		passes = [][]int{nil} // for the manifests and indexes
	}
	if len(later) > 0 {
		r.alert(Unknown, "", "something was lost or unknown in %d more of the collection's %d shares, which later rounds will check again", len(later), shares)
	}
	told := make(map[Alert]bool) // every pass meets the same indexes
	for _, pass := range passes {
		found, troubled, err := w.pass(ctx, pass)
		if err != nil {
			return err
		}
		r.Checked += found.Checked
		for _, a := range alertsOf(found) {
			if !told[a] {
				told[a], r.Alerts = true, append(r.Alerts, a)
			}
		}
		for ; len(turns) > 0 && slices.Contains(pass, turns[0]); turns = turns[1:] {
			s.Next, s.Due = (turns[0]+1)%shares, s.Due.Add(day)
		}
		s.Troubled = append(without(without(s.Troubled, pass), troubled), troubled...)
		if err := w.save(); err != nil {
			return err
		}
	}
	return nil
}

func without(all, some []int) []int {
	return slices.DeleteFunc(slices.Clone(all), func(n int) bool { return slices.Contains(some, n) })
}

func alertsOf(found *archive.Report) (alerts []Alert) {
	for _, name := range found.Lost {
		alerts = append(alerts, Alert{Lost, shelf.Shown(name), `no member has it; if you have a copy, run "lanternpost check --repair-from"`})
	}
	for _, name := range found.Unknown {
		alerts = append(alerts, Alert{Unknown, shelf.Shown(name), "it was not found, and some member was not heard"})
	}
	for _, doubt := range found.Doubts {
		alerts = append(alerts, Alert{Unknown, "", doubt})
	}
	return alerts
}

// An entry is one line of the log of fixity.
type entry struct {
	Time     time.Time      `json:"time"`
	Result   string         `json:"result"`
	Name     string         `json:"name"`
	Exact    []byte         `json:"name_base64,omitempty"` // if JSON cannot spell it
	Revision proof.Revision `json:"revision,omitzero"`
	Size     int64          `json:"size"`
	SHA256   archive.Digest `json:"sha256,omitzero"`
}

// pass checks some shares, and logs the result for each file. It also returns the shares that must be checked again.
func (w *Watcher) pass(ctx context.Context, some []int) (_ *archive.Report, troubled []int, _ error) {
	done, err := sampled.Open(filepath.Join(w.Dir, "check.unfinished"))
	if err != nil {
		return nil, nil, err
	}
	defer done.Close()
	var mu sync.Mutex
	met := make(map[string]archive.Item)
	found, err := w.Source.Check(ctx, archive.CheckOptions{
		Sampled: done,
		Share:   func(lot proof.Hash) bool { return slices.Contains(some, shareOf(lot)) },
		Met: func(item archive.Item) {
			mu.Lock()
			defer mu.Unlock()
			met[item.Name] = item
		},
	})
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, nil, err
	}
	results := make(map[string]string)
	for name := range met {
		results[name] = "sound"
	}
	for _, name := range found.AtRisk {
		results[name] = "short"
	}
	for kind, names := range map[Kind][]string{Lost: found.Lost, Unknown: found.Unknown} {
		for _, name := range names {
			if item, ok := met[name]; ok {
				troubled = append(troubled, shareOf(item.Lot))
			} else { // it is an index, and may hide files of any share
				troubled = append(without(troubled, some), some...)
			}
			results[name] = string(kind)
		}
	}
	if len(found.Doubts) > 0 {
		troubled = append(troubled, some...)
	}
	slices.Sort(troubled)
	if err := w.log(met, results); err != nil {
		return nil, nil, fmt.Errorf("write the log of fixity: %w", err)
	}
	return found, slices.Compact(troubled), done.Remove()
}

// log durably adds to the file of the day.
func (w *Watcher) log(met map[string]archive.Item, results map[string]string) error {
	dir, now := filepath.Join(w.Dir, "fixity"), w.Now().UTC().Truncate(time.Second)
	if err := durable.MakeDir(dir); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(dir, now.Format(time.DateOnly)+".jsonl"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	out, last := bufio.NewWriter(file), []byte{'\n'}
	if info, err := file.Stat(); err == nil && info.Size() > 0 {
		if _, _ = file.ReadAt(last, info.Size()-1); last[0] != '\n' { // a crash has cut a line short
			out.WriteByte('\n')
		}
	}
	lines := json.NewEncoder(out)
	lines.SetEscapeHTML(false)
	for _, name := range slices.Sorted(maps.Keys(results)) {
		e := entry{Time: now, Result: results[name], Name: shelf.Shown(name), Revision: met[name].Revision, Size: met[name].Size, SHA256: met[name].SHA256}
		if !utf8.ValidString(name) {
			e.Exact = []byte(name)
		}
		if err := lines.Encode(e); err != nil {
			return err
		}
	}
	return errors.Join(out.Flush(), file.Sync(), durable.SyncDir(dir))
}
