package outside

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// clockHook is added to Go's package time. It maps the file that $CLOCK names, which holds an offset in seconds.
const clockHook = `package time

import ("syscall"; "unsafe")

var clockOffset = func() *int64 {
	name, _ := syscall.Getenv("CLOCK")
	fd, _ := syscall.Open(name, syscall.O_RDONLY, 0)
	page, err := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*int64)(unsafe.Pointer(&page[0]))
}()

// ClockOffset is how far the wall clock has been set.
func ClockOffset() Duration { return Duration(*clockOffset) * Second }
`

// buildWithSettableClock builds the product against a time.Now that adds an offset
// to the wall clock and leaves the monotonic one alone, as setting a real clock does. The
// kernel's timestamps on packets would move with a real one, so the same is added to those as they are read.
func buildWithSettableClock(s script) (program string) {
	out, err := exec.Command("go", "env", "GOROOT").Output()
	must(s.T, err)
	root := filepath.Join(strings.TrimSpace(string(out)), "src")
	files := map[string]string{filepath.Join(root, "time", "hook.go"): s.file("hook.go", []byte(clockHook))}
	insert := func(file, after, line string) {
		source := s.read(file)
		if !bytes.Contains(source, []byte(after)) || strings.Contains(root, "toolchain@") {
			s.Skipf("this Go's %s cannot be overlaid", file)
		}
		files[file] = s.file(filepath.Base(file), bytes.Replace(source, []byte(after), []byte(after+line+"\n"), 1))
	}
	insert(filepath.Join(root, "time", "time.go"), "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n", "sec += *clockOffset")
	socket, err := filepath.Abs("../../internal/transport/datagram/socket_linux.go")
	must(s.T, err)
	const stamped = "int64(binary.NativeEndian.Uint64(c.value[8:])))\n"
	if !bytes.Contains(s.read(socket), []byte(stamped)) {
		s.Fatalf("%s no longer reads timestamps as this test expects", socket)
	}
	insert(socket, stamped, "d.arrived = d.arrived.Add(time.ClockOffset())")
	overlay, _ := json.Marshal(map[string]any{"Replace": files})
	program = filepath.Join(s.net.dir, "lanternpost")
	if out, err := exec.Command("go", "build", "-overlay", s.file("overlay.json", overlay), "-o", program, "../../cmd/lanternpost").CombinedOutput(); err != nil {
		s.Fatalf("%v: %s", err, out)
	}
	return program
}

// After each step three peers restart, so that nothing can be written until the ledger has issued new terms.
func TestClocksThatStepCostOnlyTime(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	s := script{t, n, n.Home}
	n.kill(n.Nodes...)
	program := buildWithSettableClock(s)
	for _, node := range n.Nodes {
		clock := s.file(node.ID+".clock", make([]byte, 8))
		node.Argv = slices.Concat([]string{"env", "CLOCK=" + clock, program}, node.Argv[1:])
	}
	n.start(n.Nodes...)
	l := n.startLoad()
	stewards, peers := n.withRole("steward"), n.withRole("peer")
	const year = 365 * 24 * time.Hour
	for _, step := range []struct {
		what           string
		offset         time.Duration
		nodes, restart []*node
	}{
		{"all an hour behind", -time.Hour, n.Nodes, peers[:3]},
		{"all two hours behind, and a power cut", -2 * time.Hour, n.Nodes, n.Nodes},
		{"all right again", 0, n.Nodes, peers[:3]},
		{"one steward a year ahead", year, stewards[:1], peers[4:]},
		{"the peers a year behind", -year, peers, peers[:3]},
		{"all an hour ahead", time.Hour, n.Nodes, peers[4:]},
		{"all right in the end", 0, n.Nodes, slices.Concat(stewards, peers[:3])},
	} {
		for _, node := range step.nodes {
			clock, err := os.OpenFile(filepath.Join(n.dir, node.ID+".clock"), os.O_WRONLY, 0)
			must(t, err)
			must(t, binary.Write(clock, binary.NativeEndian, int64(step.offset.Seconds())))
			clock.Close()
		}
		l.works("with " + step.what)
		n.kill(step.restart...)
		n.start(step.restart...)
		l.works("in new terms, with " + step.what)
		n.awaitVerdict(ok, "")
	}
	l.finish(0)

	// The stewards' clocks have been an hour ahead.
	home, _ := n.newHome()
	late, register := script{t, n, home}, []string{"register", strings.TrimSpace(n.asOwner("invite", "collection", "--quota", "1MB", "--expires", "30m"))}
	if r := late.exits(badInput, register...); !strings.Contains(r.stderr, "accept-clocks") {
		t.Errorf("the refusal names no remedy: %v", r)
	}
	n.vote(func() {}, "accept-clocks")
	late.exits(done, register...)

	for _, f := range n.findings() {
		if f.Kind != "incomplete-handover" && f.Kind != "omission" {
			t.Errorf("the clocks led to %+v", f)
		}
	}
}
