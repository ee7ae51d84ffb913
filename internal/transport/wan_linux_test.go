package transport

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/transport/wantest"
	"lanternpost.org/lanternpost/proof"
)

// A process lives in one network namespace, so each host of a wide-area test
// runs a copy of the test binary. It plays a role, and talks JSON with the test.
const roleVariable = "TRANSPORT_TEST_ROLE"

var roles = map[string]func(parent *talk) error{"cohort": playCohort, "coldReader": playColdReader, "peer": playPeer}

func TestMain(m *testing.M) {
	play, ok := roles[os.Getenv(roleVariable)]
	if !ok {
		// The tests mostly wait on timers, so the number of cores is no guide.
		flag.Set("test.parallel", "6")
		os.Exit(m.Run())
	}
	if err := play(&talk{json.NewEncoder(os.Stdout), json.NewDecoder(os.Stdin), nil}); err != nil && !errors.Is(err, io.EOF) {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// A wan skips the test if it cannot make a host.
type wan struct {
	wantest.Network
	t testing.TB
}

func newWAN(t testing.TB) *wan {
	w := &wan{t: t}
	t.Cleanup(w.Close)
	return w
}

func (w *wan) AddHost(addr string, up wantest.Link) *wantest.Host {
	return w.AddHostBehindNAT(addr, addr, up)
}

func (w *wan) AddHostBehindNAT(private, public string, up wantest.Link) *wantest.Host {
	h, err := w.Network.AddHostBehindNAT(private, public, up)
	if err != nil {
		w.t.Skip(err)
	}
	return h
}

type talk struct {
	*json.Encoder
	*json.Decoder
	kill func()
}

// ask sends a question and waits for the answer.
func ask[A any](t testing.TB, child *talk, question any) (answer A) {
	t.Helper()
	must(t, child.Encode(question))
	must(t, child.Decode(&answer))
	return answer
}

func cast(t testing.TB, host *wantest.Host, role string) *talk {
	cmd := exec.Command(os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), roleVariable+"="+role), os.Stderr
	in, err := cmd.StdinPipe()
	must(t, err)
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, host.Start(cmd))
	kill := func() {
		cmd.Process.Kill()
		cmd.Wait()
	}
	t.Cleanup(kill)
	return &talk{json.NewEncoder(in), json.NewDecoder(out), kill}
}

// playCohort starts seven nodes, then reports its CPU time whenever asked.
func playCohort(parent *talk) error {
	var listen string
	if err := parent.Decode(&listen); err != nil {
		return err
	}
	var cohort []proof.Contact
	for range 7 {
		n, err := New(Config{Network: network, Listen: []string{listen}})
		if err != nil {
			return err
		}
		n.Serve(library)
		cohort = append(cohort, contact(n))
	}
	err := parent.Encode(cohort)
	for err == nil {
		if err = parent.Decode(new(any)); err == nil {
			err = parent.Encode(cpuTime())
		}
	}
	return err
}

type coldRead struct {
	Cohort      []proof.Contact
	StreamsOnly bool
	Bytes       int
}

type cost struct{ Latency, CPU time.Duration }

// playColdReader makes each read from a new node with a new identity.
func playColdReader(parent *talk) error {
	for i := 0; ; i++ {
		var r coldRead
		if err := parent.Decode(&r); err != nil {
			return err
		}
		n, err := New(Config{Network: network, StreamsOnly: r.StreamsOnly})
		if err != nil {
			return err
		}
		began, cpu := time.Now(), cpuTime()
		err = read(n, r.Cohort, i%len(r.Cohort), r.Bytes)
		c := cost{time.Since(began), cpuTime() - cpu}
		if err := errors.Join(err, n.Close(), parent.Encode(c)); err != nil {
			return err
		}
	}
}

// BenchmarkColdRead times a reader that has never met the cohort, at a round
// trip of 50 ms and 50 Mbit/s. It needs root. Run it with -benchtime 200x.
func BenchmarkColdRead(b *testing.B) {
	for _, way := range []string{"tcp", "datagram"} {
		for _, size := range []int{4 << 10, 64 << 10, 1 << 20} {
			for _, loss := range []float64{0, 0.005} {
				b.Run(fmt.Sprintf("way=%s/bytes=%d/loss=%v", way, size, loss), func(b *testing.B) {
					benchmarkColdRead(b, way, size, loss)
				})
			}
		}
	}
}

func benchmarkColdRead(b *testing.B, way string, size int, loss float64) {
	wan := newWAN(b)
	up := wantest.Link{Delay: 25 * time.Millisecond, BitsPerSecond: 50e6, Queue: 50 * time.Millisecond, Loss: loss}
	cohort := cast(b, wan.AddHost("192.0.2.1", up), "cohort")
	reader := cast(b, wan.AddHost("192.0.2.2", up), "coldReader")
	r := coldRead{ask[[]proof.Contact](b, cohort, "/ip4/192.0.2.1/tcp/0"), way != "datagram", size}

	var latencies []time.Duration
	cpu := -ask[time.Duration](b, cohort, nil)
	for b.Loop() {
		c := ask[cost](b, reader, r)
		latencies, cpu = append(latencies, c.Latency), cpu+c.CPU
	}
	cpu += ask[time.Duration](b, cohort, nil)
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[(len(latencies)*99-1)/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(cpu.Seconds()*1000/float64(len(latencies)), "cpu-ms/op")
	b.ReportMetric(0, "ns/op")
}
