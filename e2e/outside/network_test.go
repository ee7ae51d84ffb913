package outside

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// A network is one `lanternpost up`, as its network.json describes it.
type network struct {
	Genesis, Home, Collection, Gateway string
	Nodes                              []*node

	t      *testing.T
	dir    string
	up     *os.Process
	within []string // a command to start it under, if any
}

type node struct {
	Role, ID, Dir string
	PID           int
	Argv          []string

	process  *os.Process
	within   []string        // a command to start it under, if any
	outages  []span          // when it was certainly dead or paused
	replaced []time.Duration // when it was out, and no cohort was seen to need it
}

// flag returns the value of a flag on its command line, or "".
func (n *node) flag(name string) string {
	if i := slices.Index(n.Argv, name); i >= 0 {
		return n.Argv[i+1]
	}
	return ""
}

func (n *node) store() string { return filepath.Join(n.Dir, "store") }

func startNetwork(t *testing.T, peers int) *network {
	n := &network{t: t, dir: begin(t)}
	t.Cleanup(n.stop)
	n.launch("--peers", strconv.Itoa(peers))
	return n
}

func (n *network) launch(flags ...string) {
	folder := filepath.Join(n.dir, "network")
	n.launchIn(folder, append([]string{"--dir", folder, "--listen", "127.0.0.1:0"}, flags...)...)
}

// launchIn runs `up` with just these flags, and expects its network in a folder.
func (n *network) launchIn(folder string, flags ...string) {
	file := filepath.Join(folder, "network.json")
	os.Remove(file)
	n.up = n.spawn("up", slices.Concat(n.within, []string{filepath.Join(bin, "lanternpost"), "up"}, flags))
	eventually(n.t, "the network is up", func() error {
		text, err := os.ReadFile(file)
		if err == nil {
			must(n.t, json.Unmarshal(text, n))
		}
		return err
	})
	for _, node := range n.Nodes {
		node.process, _ = os.FindProcess(node.PID)
	}
}

func (n *network) spawn(name string, argv []string, files ...*os.File) *os.Process {
	log, err := os.OpenFile(filepath.Join(n.dir, name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	must(n.t, err)
	defer log.Close()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = log, log, files
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(n.t, cmd.Start())
	go cmd.Wait()
	return cmd.Process
}

func alive(p *os.Process) bool { return p != nil && p.Signal(syscall.Signal(0)) == nil }

func (n *network) awaitEnd(p *os.Process) {
	for start := time.Now(); alive(p); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > patience {
			n.t.Fatalf("process %d does not end", p.Pid)
		}
	}
}

func (n *network) stop() {
	n.kill(n.Nodes...)
	if alive(n.up) {
		n.up.Signal(syscall.SIGTERM)
		n.awaitEnd(n.up)
	}
}

func (n *network) withRole(role string) []*node {
	return slices.DeleteFunc(slices.Clone(n.Nodes), func(node *node) bool { return node.Role != role })
}

func (n *network) signal(signal syscall.Signal, nodes ...*node) {
	for _, node := range nodes {
		if signal == syscall.SIGCONT && node.process != nil {
			node.comesBack()
		}
		if node.process != nil && node.process.Signal(signal) != nil {
			n.t.Errorf("%s ended by itself", node.Dir)
		}
		if signal == syscall.SIGSTOP || signal == syscall.SIGKILL {
			node.goesOut()
		}
	}
}

// awaitStop waits for a SIGSTOP to reach every thread. On a busy machine the others can go on serving for some time.
// A thread that waits for a bad disk may never get it, so this gives up after a second.
func awaitStop(nodes []*node) {
	runs := func(node *node) bool {
		if node.process == nil {
			return false
		}
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", node.process.Pid))
		return slices.ContainsFunc(threads, func(path string) bool {
			stat, err := os.ReadFile(path)
			return err == nil && !bytes.Contains(stat, []byte(") T "))
		})
	}
	for start := time.Now(); slices.ContainsFunc(nodes, runs) && time.Since(start) < time.Second; {
		time.Sleep(time.Millisecond)
	}
}

func (n *network) kill(nodes ...*node) {
	n.signal(syscall.SIGKILL, nodes...)
	for _, node := range nodes {
		n.awaitEnd(node.process)
		node.process = nil
	}
}

func (n *network) start(nodes ...*node) {
	for _, node := range nodes {
		node.comesBack()
		node.process = n.spawn(filepath.Base(node.Dir), slices.Concat(node.within, node.Argv))
	}
}

func (n *network) wipe(nodes ...*node) {
	for _, node := range nodes {
		must(n.t, os.RemoveAll(node.store()))
	}
}

// backUp copies the stores of running peers, and returns what puts the copies back.
func (n *network) backUp(nodes ...*node) (restore func()) {
	for _, node := range nodes {
		n.signal(syscall.SIGSTOP, node)
		eventually(n.t, "a store is copied", func() error { // the signal may not have landed yet
			os.RemoveAll(node.Dir + ".old")
			return os.CopyFS(node.Dir+".old", os.DirFS(node.store()))
		})
		n.signal(syscall.SIGCONT, node)
	}
	return func() {
		n.wipe(nodes...)
		for _, node := range nodes {
			must(n.t, os.Rename(node.Dir+".old", node.store()))
		}
	}
}

// flip inverts one bit at each place that choose picks in each file of a store.
func (n *network) flip(node *node, choose func(content []byte) []int) {
	err := filepath.WalkDir(node.store(), func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		return flipFile(path, choose)
	})
	must(n.t, err)
}

func flipFile(path string, choose func(content []byte) []int) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || len(content) == 0 {
		return nil
	}
	places := choose(content)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) { // a running peer has just renamed or removed it
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for _, at := range places {
		if _, err := file.WriteAt([]byte{content[at] ^ 1<<(at%8)}, int64(at)); err != nil {
			return err
		}
	}
	return nil
}

// anywhere picks so many places, leaving out the zeros that a file may end in.
func anywhere(random *rand.Rand, count int) func([]byte) []int {
	return func(content []byte) (places []int) {
		end := len(content)
		for end > 1 && content[end-1] == 0 {
			end--
		}
		for range count {
			places = append(places, random.IntN(end))
		}
		return places
	}
}

// newHome returns an empty home, and the flags that make it a reader of the network.
func (n *network) newHome() (string, []string) {
	home, err := os.MkdirTemp(n.dir, "home")
	must(n.t, err)
	return home, []string{"--genesis", n.Genesis, "--collection", n.Collection}
}

// asStranger runs a command as a reader that has seen nothing.
func (n *network) asStranger(args ...string) result {
	home, flags := n.newHome()
	defer os.RemoveAll(home)
	return lanternpost(home, nil, append(args, flags...)...)
}

// awaitStamp waits until a block's newest revision that has bytes is served with a stamp.
func (n *network) awaitStamp(name string) {
	n.t.Helper()
	type entry struct {
		Revision string
		Size     int
	}
	file := filepath.Join(n.t.TempDir(), "proof")
	eventually(n.t, name+" is stamped", func() error {
		var history []entry
		if r := n.asStranger("log", name, "--json", "--timeout", "2s"); r.decode(&history) != nil {
			return errors.New(r.String())
		}
		newest := slices.IndexFunc(history, func(e entry) bool { return e.Size > 0 })
		if newest < 0 {
			return nil
		}
		if r := n.asStranger("get", name, "--revision", history[newest].Revision, "--proof", file, "--allow-unconfirmed", "--timeout", "2s"); r.code != done {
			return errors.New(r.String())
		}
		var checked struct{ Verdict string }
		if r := lanternpost(n.Home, nil, "verify", file, "--json"); r.decode(&checked) != nil || checked.Verdict != "anchored" {
			return errors.New(r.String())
		}
		return nil
	})
}

// whole waits until every seat shows a block's newest revision, and returns those peers.
func (n *network) whole(name string) (holders []*node) {
	n.t.Helper()
	eventually(n.t, "every seat holds "+name, func() error {
		var where struct{ Cohort, Holders []string }
		r := n.asStranger("where", name, "--json", "--timeout", "3s")
		if r.decode(&where) != nil || len(where.Cohort) != 7 {
			return errors.New(r.String())
		}
		holders = slices.DeleteFunc(n.withRole("peer"), func(peer *node) bool {
			return !slices.Contains(where.Holders, peer.ID) || !slices.Contains(where.Cohort, peer.ID)
		})
		if len(holders) != 7 {
			return errors.New(r.stdout)
		}
		return nil
	})
	return holders
}

func (n *network) blockID(name string) string {
	var where struct{ Block string }
	eventually(n.t, name+" is found", func() error { return n.asStranger("where", name, "--json").decode(&where) })
	return where.Block
}

type finding struct {
	Kind, Peer, Block, Detail  string
	Collection, Name, Revision string
	Count                      int
	Ledger, Resolved           bool
	Acknowledged               bool
}

// findings waits until every live peer has answered, and returns what they report.
func (n *network) findings() (findings []finding) {
	n.t.Helper()
	eventually(n.t, "everybody answers", func() error {
		r := n.asStranger("findings", "--json")
		var silent, asked int // peers that have left are still asked
		fmt.Sscanf(r.stderr, "lanternpost: %d of %d peers did not answer", &silent, &asked)
		running := slices.DeleteFunc(n.withRole("peer"), func(peer *node) bool { return peer.process == nil })
		if r.stderr != "" && asked-silent != len(running) {
			return errors.New(r.stderr)
		}
		return r.decode(&findings)
	})
	return findings
}

// reported waits for a finding that matches.
func (n *network) reported(what string, match func(finding) bool) {
	n.t.Helper()
	eventually(n.t, what+" is reported", func() error {
		var findings []finding
		if err := n.asStranger("findings", "--json", "--timeout", "3s").decode(&findings); err != nil {
			return err
		}
		if !slices.ContainsFunc(findings, match) {
			return fmt.Errorf("the findings are %.2000s", fmt.Sprint(findings))
		}
		return nil
	})
}

type status struct {
	State        string
	Reasons      []string
	Epoch, Peers int
	Cohorts      int
	Deferred     int `json:"repair_deferred"`
	Backlog      int `json:"repair_backlog"`
	Evicted      int `json:"evicted_peers"`
	Stewards     int `json:"stewards_answering"`
	Incomplete   int `json:"cohorts_incomplete"`
	InHandover   int `json:"cohorts_in_handover"`
	WriteOffs    int `json:"write_offs"`
}

func (n *network) awaitStatus(what string, good func(status) bool) {
	n.t.Helper()
	eventually(n.t, what, func() error {
		var s status
		r := n.asStranger("status", "--json", "--timeout", "3s")
		if r.decode(&s) != nil {
			return errors.New(r.String())
		}
		if n.noteReplaced(s); !good(s) {
			return errors.New(r.String())
		}
		return nil
	})
}
