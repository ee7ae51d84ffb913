package outside

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	ok       = "ok"
	degraded = "degraded"
	damaged  = "damaged"
	noAnswer = "no answer" // `status` exited with 4
)

type span struct{ Began, Ended time.Duration }

func (s span) covers(other span) bool { return s.Began <= other.Began && other.Ended <= s.Ended }

const (
	forever = time.Duration(math.MaxInt64)
	landing = 200 * time.Millisecond // for a signal to take effect
)

func (n *node) isOut() bool { return n.wasOut(span{forever, forever}) }

func (n *node) wasOut(throughout span) bool {
	return slices.ContainsFunc(n.outages, func(s span) bool { return s.covers(throughout) })
}

func (n *node) goesOut() {
	if !n.isOut() {
		n.outages = append(n.outages, span{now() + landing, forever})
	}
}

func (n *node) comesBack() {
	if n.isOut() {
		n.outages[len(n.outages)-1].Ended = now()
	}
}

// A look is one asking for the verdict, and what was true of the nodes all that while.
type look struct {
	span
	Through, State string
	Reasons        []string `json:",omitzero"`
	Said           string   `json:",omitzero"` // if no state could be made out

	StewardsOut, PeersLeft int
	// If every node ran as it began, Lull lasts from the last one's return until the next fault, if there was one.
	Lull span `json:",omitzero"`
}

func (n *network) lullAround(at time.Duration) span {
	lull := span{0, forever}
	for _, node := range n.Nodes {
		for _, outage := range node.outages {
			switch signalled := outage.Began - landing; {
			case outage.Ended <= at:
				lull.Began = max(lull.Began, outage.Ended)
			case at < signalled:
				lull.Ended = min(lull.Ended, signalled)
			default:
				return span{}
			}
		}
	}
	return lull
}

func (k look) mentions(words string) bool {
	return strings.Contains(strings.Join(k.Reasons, " "), words)
}

var (
	windows = []string{"status", "metrics", "dashboard"}

	stateInMetrics = regexp.MustCompile(`(?m)^lanternpost_network_state\{state="(\w+)"\} 1$`)
	stateOnPage    = regexp.MustCompile(`<h1>The network is (\w+)</h1>`)
)

func (n *network) look(through string) (k look) {
	k = look{span: span{Began: now()}, Through: through}
	scrape := func(path string, state *regexp.Regexp) {
		r := n.request("GET", path, nil)
		if found := state.FindAllSubmatch(r.body, -1); len(found) == 1 {
			k.State = string(found[0][1])
		} else {
			k.Said = r.String()
		}
	}
	switch through {
	case "metrics":
		scrape("/metrics", stateInMetrics)
	case "dashboard":
		scrape("/", stateOnPage)
	default:
		var s status
		if r := n.asStranger("status", "--json"); r.decode(&s) == nil {
			k.State, k.Reasons = s.State, s.Reasons
		} else if k.Said = r.String(); r.code == refused {
			k.State = noAnswer
		}
	}
	k.Ended = now()
	return k
}

// awaitVerdict waits until `status` gives a state, with a reason that has these
// words, and the metrics and the dashboard give the same.
func (n *network) awaitVerdict(state, words string) {
	n.t.Helper()
	eventually(n.t, fmt.Sprintf("the network is %s %s", state, words), func() error {
		for _, through := range windows {
			k := n.look(through)
			if k.State != state || through == "status" && !k.mentions(words) {
				return fmt.Errorf("%+v", k)
			}
		}
		return nil
	})
}

// watch records the verdict, through each window in turn, until the load ends.
func (l *load) watch() {
	l.clients.Go(func() {
		for i := 0; !l.stopped.Load(); i++ {
			k := l.net.look(windows[i%len(windows)])
			l.mu.Lock()
			l.looks = append(l.looks, k)
			l.mu.Unlock()
			time.Sleep(500 * time.Millisecond)
		}
	})
}

// endsWell wants the verdict to be ok, unless the test has left a reason why it should not be.
func (l *load) endsWell() {
	n := l.net
	n.t.Helper()
	state := ok
	running := slices.DeleteFunc(n.withRole("peer"), (*node).isOut)
	if len(running) < 7 || slices.ContainsFunc(n.withRole("steward"), (*node).isOut) {
		state = degraded
	}
	if l.bereft {
		state = damaged
	}
	mayWriteOff := l.mayWriteOff()
	eventually(n.t, "the verdict is the true one", func() error {
		k := n.look("status")
		lost := k.State == damaged && k.mentions("write-off")
		if k.State != state && !(lost && mayWriteOff) {
			return fmt.Errorf("want %s, have %+v", state, k)
		}
		return nil
	})
}

// mayWriteOff reports whether the faults have earned a write-off.
func (l *load) mayWriteOff() bool { return l.faults != withinF || l.net.hadLongAbsence() }

// noteReplaced is told of each status. Once that shows whole cohorts of running peers alone, no term needs those that are out.
func (n *network) noteReplaced(s status) {
	running := slices.DeleteFunc(n.withRole("peer"), (*node).isOut)
	if s.Peers != len(running) || s.InHandover+s.Incomplete+s.WriteOffs > 0 || s.Backlog > s.Deferred {
		return
	}
	for _, peer := range n.withRole("peer") {
		if peer.isOut() {
			peer.replaced = append(peer.replaced, now())
		}
	}
}

// wasMissed reports whether a peer was out throughout a span, and had not been replaced by its end.
func (n *node) wasMissed(throughout span) bool {
	return slices.ContainsFunc(n.outages, func(s span) bool {
		return s.covers(throughout) && !slices.ContainsFunc(n.replaced, func(at time.Duration) bool { return s.Began <= at && at < throughout.Ended })
	})
}

// hadLongAbsence reports whether more than f peers were ever missed together for as long as `up` lets a term be incomplete.
func (n *network) hadLongAbsence() bool {
	const writeOff = 25 * time.Second
	for _, first := range n.withRole("peer") {
		for _, outage := range first.outages {
			away := span{outage.Began + landing, outage.Began + writeOff}
			others := slices.DeleteFunc(n.withRole("peer"), func(peer *node) bool { return !peer.wasMissed(away) })
			if away.Ended < now() && len(others) > 2 {
				return true
			}
		}
	}
	return false
}

// Each of these says whether a look broke a promise, given the calls that were made meanwhile.
var lookRules = map[string]func(k look, record []*call) bool{
	"a documented verdict": func(k look, _ []*call) bool {
		if k.Through == "status" && k.State != noAnswer && (k.State == ok) != (len(k.Reasons) == 0) {
			return true
		}
		return !slices.Contains([]string{ok, degraded, damaged, noAnswer}, k.State)
	},
	"not ok with a steward out": func(k look, _ []*call) bool { return k.State == ok && k.StewardsOut > 0 },
	"not ok with a seat empty":  func(k look, _ []*call) bool { return k.State == ok && k.PeersLeft < 7 },
	"not ok after a write-off": func(k look, record []*call) bool {
		return k.State == ok && slices.ContainsFunc(record, func(c *call) bool { return c.Code == absent && c.Gap && c.Ended < k.Began })
	},
	"not ok amid a gap": func(k look, record []*call) bool {
		return k.State == ok && amid(k, record, func(c *call) bool { return c.Op == get && c.Want == none }, func(c *call) bool { return c.Gap })
	},
	"not ok while writes are refused": func(k look, record []*call) bool {
		return k.State == ok && amid(k, record, (*call).isWrite, func(c *call) bool { return c.Code == refused })
	},
}

// amid reports whether, among one block's calls of some kind, a bad one ended before a
// look, another began after it, and all that ran from the one to the other were bad too.
// Two calls that have a whole lull between them met different faults, and say nothing of the time between.
func amid(k look, record []*call, kind, bad func(*call) bool) bool {
	for _, block := range busy {
		calls := slices.DeleteFunc(slices.Clone(record), func(c *call) bool { return c.Block != block || !kind(c) })
		before, after := &call{Began: -1}, &call{Ended: forever}
		for _, c := range calls {
			if c.Ended < k.Began && before.Ended < c.Ended {
				before = c
			} else if k.Ended < c.Began && c.Ended < after.Ended {
				after = c
			}
		}
		spoils := func(c *call) bool { return before.Began <= c.Ended && c.Began <= after.Ended && !bad(c) }
		apart := before.Began < k.Lull.Began && k.Lull.Ended < after.Ended
		if before.Began >= 0 && after.Ended != forever && !apart && !slices.ContainsFunc(calls, spoils) {
			return true
		}
	}
	return false
}

func (l *load) judgeLooks() {
	if len(l.looks) == 0 {
		return
	}
	t, states := l.net.t, map[string]int{}
	for i := range l.looks {
		k := &l.looks[i]
		states[k.State]++
		k.Lull = l.net.lullAround(k.Began)
		for _, node := range l.net.Nodes {
			if out := node.wasOut(k.span); out && node.Role == "steward" {
				k.StewardsOut++
			} else if !out && node.Role == "peer" {
				k.PeersLeft++
			}
		}
	}
	text, _ := json.MarshalIndent(l.looks, "", " ")
	must(t, os.WriteFile(filepath.Join(l.net.dir, "looks.json"), text, 0o644))
	t.Logf("%d looks; by state %v", len(l.looks), states)
	tallied.count("looks at the verdict", len(l.looks))
	for name, broken := range lookRules {
		bad := slices.DeleteFunc(slices.Clone(l.looks), func(k look) bool { return !broken(k, l.record) })
		if tallied.add(name, len(l.looks), len(bad)); len(bad) > 0 {
			t.Errorf("%d looks broke %q, first %+v", len(bad), name, bad[0])
		}
	}
}

func TestRefusalsInTwoOutagesSayNothingOfTheLullBetween(t *testing.T) {
	const s = time.Second
	record := []*call{{Block: busy[0], Op: put, Code: refused, Began: 10 * s, Ended: 20 * s}, {Block: busy[0], Op: put, Code: refused, Began: 50 * s, Ended: 60 * s}}
	for name, tc := range map[string]struct {
		outages []span
		broken  bool
	}{
		"no fault":                          {nil, true},
		"one outage throughout":             {[]span{{5 * s, 70 * s}}, true},
		"one that has ended":                {[]span{{5 * s, 25 * s}}, true},
		"one that is yet to come":           {[]span{{45 * s, 70 * s}}, true},
		"a first that neither call has met": {[]span{{2 * s, 5 * s}, {45 * s, 70 * s}}, true},
		"a last that neither call has met":  {[]span{{5 * s, 25 * s}, {65 * s, 70 * s}}, true},
		"one for each call":                 {[]span{{5 * s, 25 * s}, {45 * s, 70 * s}}, false},
	} {
		n := &network{}
		n.Nodes = []*node{{outages: tc.outages}}
		k := look{span: span{30 * s, 40 * s}, State: ok, Lull: n.lullAround(30 * s)}
		if got := lookRules["not ok while writes are refused"](k, record); got != tc.broken {
			t.Errorf("with %s, the rule is broken: %v", name, got)
		}
	}
}

func TestEachRuleOfTheVerdictCatchesItsViolation(t *testing.T) {
	around := func(c call) []*call {
		before, after := c, c
		before.Block, before.Began, before.Ended = busy[0], 1, 2
		after.Block, after.Began, after.Ended = busy[0], 5, 6
		return []*call{&before, &after}
	}
	for name, tc := range map[string]struct {
		change func(*look)
		record []*call
	}{
		"a documented verdict":            {change: func(k *look) { k.State = degraded }},
		"not ok with a steward out":       {change: func(k *look) { k.StewardsOut = 1 }},
		"not ok with a seat empty":        {change: func(k *look) { k.PeersLeft = 6 }},
		"not ok after a write-off":        {record: around(call{Op: get, Code: absent, Gap: true})},
		"not ok amid a gap":               {record: around(call{Op: get, Gap: true})},
		"not ok while writes are refused": {record: around(call{Op: put, Code: refused})},
	} {
		k := look{span: span{3, 4}, Through: "status", State: ok, PeersLeft: 7}
		if lookRules[name](k, append(around(call{Op: put}), around(call{Op: get})...)) {
			t.Errorf("a sound look breaks %q", name)
		}
		if tc.change != nil {
			tc.change(&k)
		}
		if !lookRules[name](k, tc.record) {
			t.Errorf("%q catches nothing", name)
		}
	}
}

func TestOnlyALongAbsenceOfManyEarnsAWriteOff(t *testing.T) {
	const s = time.Second
	past := now() - time.Hour
	out := func(began, ended time.Duration, replaced ...time.Duration) *node {
		peer := &node{Role: "peer", outages: []span{{past + began, past + ended}}}
		for _, at := range replaced {
			peer.replaced = append(peer.replaced, past+at)
		}
		return peer
	}
	for name, tc := range map[string]struct {
		third  *node
		earned bool
	}{
		"three for long":               {out(10*s, 40*s), true},
		"one of them briefly":          {out(10*s, 30*s), false},
		"one after the others":         {out(50*s, 90*s), false},
		"one had been replaced before": {out(-20*s, 90*s, -10*s), false},
		"one was replaced too late":    {out(-20*s, 90*s, 50*s), true},
	} {
		l := &load{net: &network{Nodes: []*node{out(0, 60*s), out(0, 60*s), tc.third}}}
		if l.mayWriteOff() != tc.earned {
			t.Errorf("%s: want %v", name, tc.earned)
		}
	}
}
