package outside

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// A town is a network in a namespace of its own, with clients in others. Real packets pass
// between them, through routers with token bucket filters. It needs root, ip and tc.
type town struct {
	*network
	name  string
	lines int
}

// towns counts those that have been started, since tests that run side by side each need a name of their own.
var towns atomic.Int32

func startTown(t *testing.T) *town {
	w := &town{network: &network{t: t, dir: begin(t)}, name: fmt.Sprintf("lanternpost-%d-%d", os.Getpid(), towns.Add(1))}
	if _, err := exec.LookPath("tc"); err != nil {
		t.Skip(err)
	}
	w.addNamespace(w.name)
	// A bridge with no address of its own would change it as lines are added.
	w.sh(`ip -n $N link add br0 address 02:00:00:00:00:01 type bridge; ip -n $N addr add 10.9.0.1/24 dev br0; ip -n $N link set br0 up`)
	w.within = []string{"ip", "netns", "exec", w.name}
	t.Cleanup(w.stop)
	w.launch("--peers", "8")
	return w
}

// addNamespace makes one whose packets for 127.0.0.1, where the nodes listen, may cross a wire.
func (w *town) addNamespace(name string) {
	if out, err := exec.Command("ip", "netns", "add", name).CombinedOutput(); strings.Contains(string(out), "exists") {
		w.t.Fatalf("the name is taken: %s", out)
	} else if err != nil {
		w.t.Skipf("no network namespaces: %v: %s", err, out)
	}
	w.t.Cleanup(func() { exec.Command("ip", "netns", "del", name).Run() })
	w.sh(`ip -n %[1]s link set lo up; ip netns exec %[1]s sh -c 'echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet'`, name)
}

func (w *town) sh(format string, args ...any) {
	script := fmt.Sprintf(format, args...)
	if out, err := exec.Command("sh", "-ec", "N="+w.name+"; "+script).CombinedOutput(); err != nil {
		w.t.Errorf("%s: %v: %s", script, err, out)
	}
}

// A line is one client's way to the town, with a home that owns the town's collection. Its TCP is CUBIC, which fills any queue.
type line struct {
	*town
	name, home, dir string
}

func (w *town) addLine(rate, queue string) *line {
	w.lines++
	l := &line{town: w, name: fmt.Sprintf("%s-%d", w.name, w.lines), dir: filepath.Join(w.dir, fmt.Sprint("line-", w.lines))}
	l.home = filepath.Join(l.dir, "home")
	must(w.t, os.CopyFS(l.home, os.DirFS(w.Home)))
	w.addNamespace(l.name)
	w.addNamespace(l.name + "r")
	w.sh(`C=%[1]s R=%[1]sr
		ip link add wire netns $C type veth peer name back netns $R
		ip link add out netns $R type veth peer name line%[2]d netns $N
		ip -n $R link add br0 type bridge; ip -n $R link set br0 up
		ip -n $R link set back master br0 up; ip -n $R link set out master br0 up; ip -n $N link set line%[2]d master br0 up
		ip -n $C addr del 127.0.0.1/8 dev lo; ip -n $C addr add 127.0.0.2/32 dev lo
		ip -n $C addr add 10.9.0.%[3]d/24 dev wire; ip -n $C link set wire up; ip -n $C route add 127.0.0.1 via 10.9.0.1 congctl cubic`,
		l.name, w.lines, w.lines+1)
	l.shape(rate, queue)
	return l
}

func (l *line) shape(rate, queue string) {
	l.sh(`for d in out back; do tc -n %sr qdisc replace dev $d root tbf rate %s burst 64kb latency %s; done`, l.name, rate, queue)
}

// run runs the product in a namespace, which is the line's for a slow call and the town's for a quick one.
func (l *line) run(namespace string, args ...string) result {
	ctx, cancel := context.WithTimeout(context.Background(), 3*patience)
	defer cancel()
	var stdout, stderr strings.Builder
	cmd := exec.CommandContext(ctx, "ip", slices.Concat([]string{"netns", "exec", namespace, filepath.Join(bin, "lanternpost"), "--home", l.home}, args)...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	cmd.Run()
	return delivered(args, result{code: cmd.ProcessState.ExitCode(), stdout: stdout.String(), stderr: stderr.String()})
}

func (l *line) succeed(namespace string, args ...string) result {
	began := time.Now()
	r := l.run(namespace, args...)
	if r.code != done {
		l.t.Errorf("%s: %v: %v", l.name, args, r)
	}
	if namespace == l.name {
		l.t.Logf("%s: %s took %.1f s", l.name, args[0], time.Since(began).Seconds())
	}
	return r
}

func noiseOf(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

// file returns the path and the content of a new file.
func (l *line) file(size int) (string, []byte) {
	data, path := noiseOf(size), filepath.Join(l.dir, "data")
	if err := os.WriteFile(path, data, 0o644); err != nil {
		l.t.Error(err)
	}
	return path, data
}

func (l *line) wantFile(path string, want []byte) {
	if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
		l.t.Errorf("%s is not what was stored: %v", path, err)
	}
}

func (l *line) putAndGet(size int) {
	path, data := l.file(size)
	l.succeed(l.name, "put", l.name, path)
	l.succeed(l.name, "get", l.name, "-o", path+".back")
	l.wantFile(path+".back", data)
}

// where wants every member to be seen to hold a block, however long their copies take to come.
func (l *line) where(size int) {
	path, _ := l.file(size)
	l.succeed(l.town.name, "put", l.name, path)
	time.Sleep(marked)
	var where struct{ Holders []string }
	if r := l.succeed(l.name, "where", l.name, "--json"); r.decode(&where) == nil && len(where.Holders) != 7 {
		l.t.Errorf("%s: members are blamed for a slow line: %v", l.name, r)
	}
}

// addAndRestore also wants the progress that is shown to move. A transfer of up to two chunks has no other steps.
func (l *line) addAndRestore(addFrom string, size int) {
	path, data := l.file(size)
	for _, r := range []result{l.succeed(addFrom, "add", path, l.name+"/folder"), l.succeed(l.name, "restore", l.name+"/folder", path+".folder")} {
		if shown := regexp.MustCompile(`\d+%`).FindAllString(r.stderr, 2); len(shown) == 2 && shown[1] == "0%" {
			l.t.Errorf("%s: no progress was shown for ten seconds: %v", l.name, r)
		}
	}
	l.wantFile(filepath.Join(path+".folder", "data"), data)
}

// dial connects from inside the line's namespace. The thread must come back from there
// and not end, since the processes that it has ever started would be killed with it.
func (l *line) dial(_ context.Context, network, addr string) (net.Conn, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	outside, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return nil, err
	}
	defer outside.Close()
	inside, err := os.Open("/run/netns/" + l.name)
	if err != nil {
		return nil, err
	}
	defer inside.Close()
	if err := unix.Setns(int(inside.Fd()), unix.CLONE_NEWNET); err != nil {
		return nil, err
	}
	defer unix.Setns(int(outside.Fd()), unix.CLONE_NEWNET)
	return net.Dial(network, addr)
}

// throughGateway has a gateway at the far end of the line write and read many blocks at once.
func (l *line) throughGateway(blocks, size int) {
	const url = "http://127.0.0.2:8640"
	gateway := l.spawn(l.name, []string{"ip", "netns", "exec", l.name, filepath.Join(bin, "lanternpost"), "--home", l.home, "gateway", "--listen", "127.0.0.2:8640"})
	defer gateway.Kill()
	web := http.Client{Transport: &http.Transport{DialContext: l.dial}, Timeout: 3 * patience}
	for began := time.Now(); time.Since(began) < patience; time.Sleep(100 * time.Millisecond) {
		if reply, err := web.Get(url + "/metrics"); err == nil {
			reply.Body.Close()
			break
		}
	}
	token, _ := os.ReadFile(filepath.Join(l.home, "gateway.token"))
	var calls sync.WaitGroup
	for i := range blocks {
		calls.Go(func() {
			data := noiseOf(size)
			for _, method := range []string{http.MethodPut, http.MethodGet} {
				request, _ := http.NewRequest(method, fmt.Sprintf("%s/v1/blocks/%s/%s-%d", url, l.Collection, l.name, i), bytes.NewReader(data))
				request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
				began := time.Now()
				reply, err := web.Do(request)
				if err != nil {
					l.t.Error(err)
					return
				}
				body, err := io.ReadAll(reply.Body)
				if reply.Body.Close(); reply.StatusCode != http.StatusOK || method == http.MethodGet && !bytes.Equal(body, data) {
					l.t.Errorf("%s: %s: %s after %v, with %d bytes (error: %v; the start of what was put: %t): %.300q",
						l.name, method, reply.Status, time.Since(began).Round(time.Millisecond), len(body), err, bytes.HasPrefix(data, body), body)
				}
			}
		})
	}
	calls.Wait()
	if reply, err := web.Get(url + "/metrics"); err != nil {
		l.t.Error(err)
	} else if body, _ := io.ReadAll(reply.Body); !regexp.MustCompile(`client_setbacks_total\{cause="queued"\} [1-9]`).Match(body) {
		l.t.Errorf("%s: the metrics show no call that waited for its turn", l.name)
	}
}

// failingPut wants a put of a mebibyte to end by itself with an unknown outcome, long before it could have been sent.
func (l *line) failingPut(meanwhile func(), flags ...string) {
	path, _ := l.file(1 << 20)
	defer time.AfterFunc(3*time.Second, meanwhile).Stop()
	began := time.Now()
	if r := l.run(l.name, append(flags, "put", l.name, path)...); r.code != unknown && r.code != refused || time.Since(began) > 40*time.Second {
		l.t.Errorf("%s: after %v: %v", l.name, time.Since(began), r)
	}
	l.t.Logf("%s: the put failed after %.1f s", l.name, time.Since(began).Seconds())
}

// Each transfer here takes longer than the ten seconds that a call may go without progress.
func TestNoCallFailsWhileItsBytesAreMovingAndAllOthersDo(t *testing.T) {
	slow.Test(t)
	const shallow, deep, kib, mib = "100ms", "10s", 1 << 10, 1 << 20
	w := startTown(t)
	var all sync.WaitGroup
	on := func(rate, queue string, f func(*line)) {
		l := w.addLine(rate, queue)
		t.Logf("%s: %s with a queue of %s", l.name, rate, queue)
		all.Go(func() { f(l) })
	}
	on("1mbit", shallow, func(l *line) { l.putAndGet(300 * kib) })
	on("1mbit", deep, func(l *line) { l.addAndRestore(l.name, 300*kib) })
	on("1mbit", shallow, func(l *line) { l.addAndRestore(w.name, 2*mib) })
	on("1mbit", deep, func(l *line) { l.addAndRestore(w.name, 2*mib) })
	on("5mbit", shallow, func(l *line) {
		path, _ := l.file(mib)
		l.succeed(w.name, "put", l.name, path)
		if r := l.succeed(l.name, "where", l.name); strings.Contains(r.stdout, "does not answer") {
			t.Errorf("a healthy block: %v", r)
		}
	})
	on("5mbit", shallow, func(l *line) { l.throughGateway(12, 128*kib) })
	on("20mbit", shallow, func(l *line) { l.addAndRestore(l.name, 6*mib) })

	on("1mbit", shallow, func(l *line) { l.failingPut(func() {}, "--timeout", "4s") })
	on("1mbit", shallow, func(l *line) { l.failingPut(func() { l.sh("ip -n %sr link set br0 down", l.name) }) })
	on("1mbit", shallow, func(l *line) { l.failingPut(func() { l.shape("4kbit", shallow) }) })

	if *long {
		on("1mbit", shallow, func(l *line) { l.where(mib) })
	}
	for _, mbit := range []int{1, 5, 20, 50} {
		for _, queue := range []string{"20ms", deep} {
			if rate := fmt.Sprint(mbit, "mbit"); *long {
				on(rate, queue, func(l *line) { l.putAndGet(mib); l.addAndRestore(w.name, mbit*6*mib/4) })
				on(rate, queue, func(l *line) { l.addAndRestore(l.name, mbit*mib+mib/2) })
				on(rate, queue, func(l *line) { l.throughGateway(8*mbit, 200*kib) })
			}
		}
	}
	all.Wait()
}

// The test above has one such line, and so would show a fault only now and then.
func TestManyGatewaysOnDeepSlowLinesRefuseNoWrite(t *testing.T) {
	slow.Test(t)
	w := startTown(t)
	var all sync.WaitGroup
	for range 30 {
		l := w.addLine("1mbit", "10s")
		all.Go(func() { l.throughGateway(8, 200<<10) })
	}
	all.Wait()
}

var askers = flag.Int("askers", 8, "how many slow lines ask where at once")

// Each asker has a line of 1 Mbit/s to itself, and a healthy block of its own. The members' lines are fast.
func TestWhereOnSeveralSlowLinesSeesEveryCopy(t *testing.T) {
	slow.Test(t)
	w := startTown(t)
	var all sync.WaitGroup
	for range *askers {
		l := w.addLine("1mbit", "100ms")
		all.Go(func() {
			path, _ := l.file(1 << 20)
			l.succeed(w.name, "put", l.name, path)
			time.Sleep(marked)
			var where struct {
				Holders []string
				Missing []struct{ Reason string }
			}
			if r := l.succeed(l.name, "where", l.name, "--json"); r.decode(&where) == nil && len(where.Holders) != 7 {
				carried, _ := exec.Command("tc", "-n", l.name+"r", "-s", "qdisc", "show", "dev", "back").Output()
				t.Errorf("%s: %d holders; %+v\n%s", l.name, len(where.Holders), where.Missing, carried)
			}
		})
	}
	all.Wait()
}
