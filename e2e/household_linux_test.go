package e2e

import (
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/transport/wantest"
	"lanternpost.org/lanternpost/proof"
)

// BenchmarkHousehold runs the real program behind lines of three speeds, 50 ms from 14 peers that have 50 Mbit/s each.
// It counts the bytes that cross the household's uplink, with their headers. As root:
//
//	unshare --net go test ./e2e -run - -bench Household -benchtime 1x
func BenchmarkHousehold(b *testing.B) {
	program := filepath.Join(b.TempDir(), "lanternpost")
	if out, err := exec.Command("go", "build", "-o", program, "../cmd/lanternpost").CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, out)
	}
	plan := localnet.DefaultPlan(14, 1)
	plan.Timing = proof.PublicTiming()
	wan := &testbed.WAN{RoundTrips: [][]time.Duration{{50 * time.Millisecond}}, Mbit: []float64{50}}
	bed, err := testbed.Start(b.Context(), testbed.Config{Plan: plan, Dir: b.TempDir(), WAN: wan})
	if err != nil {
		b.Skip(err)
	}
	defer bed.Close()
	households := byte(0)
	at := func(b *testing.B, mbit int) *household {
		households++
		h := &household{B: b, program: program, dir: b.TempDir(), addr: netip.AddrFrom4([4]byte{198, 19, 254, households})}
		var err error
		h.host, err = bed.AddHousehold(h.addr, float64(mbit))
		h.must(err)
		h.must(home.SetGenesis(h.dir, bed.Genesis))
		h.must(home.SetIdentity(h.dir, bed.Owner))
		return h
	}

	for _, mbit := range []int{5, 20, 50} {
		b.Run(fmt.Sprint("folder/", mbit, "Mbit"), func(b *testing.B) {
			h, size := at(b, mbit), mbit*2<<20 // about 17 s of the line
			plain := h.copyTo(at(b, 1000), size)
			h.run("put", "warm", h.file(1))
			added, sent := h.run("add", h.file(size), fmt.Sprint("folder", households))
			restored, _ := h.run("restore", fmt.Sprint("folder", households), filepath.Join(h.dir, "restored"))
			b.ReportMetric(plain.Seconds()/added.Seconds(), "add/tcp")
			b.ReportMetric(plain.Seconds()/restored.Seconds(), "restore/tcp")
			line := float64(8*size) / float64(mbit*1e6) // in seconds, with no headers
			b.ReportMetric(line/added.Seconds(), "add/line")
			b.ReportMetric(line/restored.Seconds(), "restore/line")
			b.ReportMetric(float64(sent)/float64(size), "sent/byte")
		})
	}
	puts := func(lying string) {
		for _, size := range []int{4 << 10, 256 << 10, 1 << 20} {
			b.Run(fmt.Sprint("put/", lying, "/", size>>10, "KB"), func(b *testing.B) {
				h, sent := at(b, 20), 0
				h.run("put", "block", h.file(1))
				var times []time.Duration
				for range 9 {
					took, bytes := h.run("put", "block", h.file(size))
					times, sent = append(times, took), sent+bytes
				}
				slices.Sort(times)
				b.ReportMetric(float64(times[len(times)/2].Milliseconds()), "median-ms")
				b.ReportMetric(float64(times[len(times)-1].Milliseconds()), "slowest-ms")
				b.ReportMetric(float64(sent)/float64(size*len(times)), "sent/byte")
			})
		}
	}
	puts("honest")
	members, err := bed.Cohort(b.Context(), "block")
	if err != nil {
		b.Fatal(err)
	}
	for _, lie := range []liar.Lie{liar.Withhold, liar.Stall} {
		for _, m := range members[:2] {
			if err := m.Lie(b.Context(), lie); err != nil {
				b.Fatal(err)
			}
		}
		puts("two-" + string(lie))
	}
}

// A household is one machine behind a line of its own, with the collection's key.
type household struct {
	*testing.B
	program, dir string
	addr         netip.Addr
	host         *wantest.Host
}

func (h *household) must(err error) {
	if h.Helper(); err != nil {
		h.Fatal(err)
	}
}

func (h *household) file(size int) string {
	data, path := make([]byte, size), filepath.Join(h.dir, "data")
	rand.Read(data)
	h.must(os.WriteFile(path, data, 0o644))
	return path
}

// run returns how long a command took, and how many bytes crossed the uplink meanwhile.
func (h *household) run(args ...string) (time.Duration, int) {
	var out strings.Builder
	cmd := exec.Command(h.program, append([]string{"--home", h.dir}, args...)...)
	cmd.Stderr = &out
	before, began := int(h.host.Carried.Load()), time.Now()
	h.must(h.host.Start(cmd))
	if err := cmd.Wait(); err != nil {
		h.Fatalf("%v: %v: %s", args, err, &out)
	}
	return time.Since(began), int(h.host.Carried.Load()) - before
}

// copyTo returns how long one plain TCP connection takes to carry so many bytes to another household.
func (h *household) copyTo(other *household, size int) time.Duration {
	var listener net.Listener
	var conn net.Conn
	h.must(other.host.Do(func() (err error) { listener, err = net.Listen("tcp", other.addr.String()+":0"); return err }))
	defer listener.Close()
	began := time.Now()
	h.must(h.host.Do(func() (err error) { conn, err = net.Dial("tcp", listener.Addr().String()); return err }))
	go func() {
		defer conn.Close()
		conn.Write(make([]byte, size))
	}()
	far, err := listener.Accept()
	h.must(err)
	defer far.Close()
	_, err = io.CopyN(io.Discard, far, int64(size))
	h.must(err)
	return time.Since(began)
}
