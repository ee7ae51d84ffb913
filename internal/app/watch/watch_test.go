package watch

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

const files = 900

// A library is a collection too large for one round, with a clock.
type library struct {
	*testing.T
	dir    string
	now    time.Time
	small  bool
	entry  client.Registration
	usage  client.Usage
	orders []client.Order
	lost   string
	doubt  string
	fails  map[string]error
	checks map[string]int
}

func newLibrary(t *testing.T) *library {
	return &library{T: t, dir: t.TempDir(), now: time.Date(2030, 1, 1, 3, 0, 0, 0, time.UTC), fails: map[string]error{}, checks: map[string]int{}}
}

func (l *library) Registration(context.Context) (client.Registration, error) {
	return l.entry, l.fails["ledger"]
}
func (l *library) Usage(context.Context) (client.Usage, error)    { return l.usage, l.fails["usage"] }
func (l *library) Orders(context.Context) ([]client.Order, error) { return l.orders, l.fails["orders"] }

func (l *library) List(context.Context, client.ListOptions) (*client.Listing, error) {
	return &client.Listing{Next: map[bool]string{false: "more"}[l.small]}, nil
}

func (l *library) Check(_ context.Context, o archive.CheckOptions) (*archive.Report, error) {
	r := &archive.Report{Doubts: strings.Fields(l.doubt)}
	for i := 0; i < files && l.fails["check"] == nil; i++ {
		name := fmt.Sprint("maps/", i)
		if lot := proof.ContentRoot([]byte(name)); o.Share(lot) {
			o.Met(archive.Item{Name: name, Lot: lot})
			r.Checked++
			if l.checks[name]++; name == l.lost {
				r.Lost = append(r.Lost, name)
			}
		}
	}
	return r, l.fails["check"]
}

// round is done by a new watcher, a day after the last. It returns the alerts' kinds and names.
func (l *library) round() (alerts string, checked int) {
	l.now = l.now.Add(day)
	w := &Watcher{Source: l, Dir: l.dir, Ignore: []string{"locks/"}, Now: func() time.Time { return l.now }}
	r, err := w.Round(l.Context(), nil, func(*Report) error { return l.fails["mail"] })
	if err != l.fails["mail"] {
		l.Fatal(err)
	}
	for _, a := range r.Alerts {
		alerts += fmt.Sprintf("[%s %s]", a.Kind, a.Name)
	}
	return alerts, r.Checked
}

func (l *library) expect(want string) {
	l.Helper()
	if got, _ := l.round(); got != want {
		l.Errorf("the alerts are %q, want %q", got, want)
	}
}

func TestEveryFileIsCheckedAndLoggedOnceIn90Days(t *testing.T) {
	l := newLibrary(t)
	for end := l.now.Add(shares * day); l.now.Before(end); {
		off := len(l.checks) > files/3 && len(l.checks) < files/2
		if off { // the machine is off, and catches up
			l.now = l.now.Add(19 * day)
		}
		if alerts, checked := l.round(); alerts != "" || checked > files/shares*3 && !off {
			t.Fatalf("a round checks %d files, and gives %q", checked, alerts)
		}
	}
	logs, _ := filepath.Glob(l.dir + "/fixity/2030-*.jsonl")
	var all []byte
	for _, log := range logs {
		text, _ := os.ReadFile(log)
		all = append(all, text...)
	}
	for i := range files {
		name := fmt.Sprint("maps/", i)
		if logged := strings.Count(string(all), `"result":"sound","name":"`+name+`"`); l.checks[name] != 1 || logged != 1 {
			t.Fatalf("%s is checked %d times, and logged %d", name, l.checks[name], logged)
		}
	}
}

func TestALossIsToldEveryDayUntilItIsMended(t *testing.T) {
	l := newLibrary(t)
	l.lost, l.small = "maps/7", true
	l.expect("[lost maps/7]")
	l.small = false
	l.expect("[lost maps/7]")
	if err := os.WriteFile(l.dir+"/state.json", []byte("{"), 0o600); err != nil {
		t.Fatal(err)
	}
	l.expect("[lost maps/7][unknown ]")
	l.expect("[lost maps/7]")
	l.lost = ""
	l.expect("")
}

func TestWhatCouldNotBeFoundOutIsNeverAllIsWell(t *testing.T) {
	for _, what := range []string{"ledger", "usage", "orders", "check"} {
		l := newLibrary(t)
		l.fails[what] = client.ErrRefused
		l.expect("[unknown ]")
	}
	l := newLibrary(t)
	if err := os.WriteFile(l.dir+"/fixity", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	l.expect("[unknown ]")

	l = newLibrary(t)
	l.doubt = "gap"
	for range 3 * sharesAtOnce {
		if alerts, checked := l.round(); alerts == "" || checked > files/5 {
			t.Fatalf("in doubt a round checks %d files, and gives %q", checked, alerts)
		}
	}
	l.doubt = ""
	for _, want := range []string{"[unknown ]", "[unknown ]", ""} { // until all that was in doubt has been checked again
		l.expect(want)
	}
}

func TestAnOrderIsNewUntilItHasBeenDelivered(t *testing.T) {
	l := newLibrary(t)
	l.orders = []client.Order{{Name: "locks/1"}, {Name: "maps"}, {Name: "maps", Chunks: 3}}
	l.fails["mail"] = errors.New("no route")
	l.expect("[order maps]")
	l.fails["mail"] = nil
	l.expect("[order maps]")
	l.expect("")

	all := l.orders
	l.orders, l.fails["orders"] = nil, client.Caveat{Unconfirmed: true}
	l.expect("[unknown ]")
	l.orders, l.fails["orders"] = all, nil
	l.expect("")
	l.orders = append(slices.Clone(all), client.Order{Name: "maps", Revision: proof.Revision{Term: 1, Seq: 2}})
	l.expect("[order maps]")
}

func TestAPendingRecoveryKeyAndANearlySpentQuotaAreToldEveryDay(t *testing.T) {
	l := newLibrary(t)
	l.entry.RecoveryFrom, l.usage = l.now.Add(3*day), client.Usage{QuotaBytes: 1000, Bytes: 899}
	key := fmt.Sprintf("[recovery-key %v]", proof.Key{})
	l.expect(key)
	l.usage.Bytes++
	l.expect(key + "[quota ]")
	l.expect("[quota ]")
}
