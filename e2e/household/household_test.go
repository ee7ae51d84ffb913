// Package household checks that a peer which repairs flat out leaves its volunteer's line fit to use.
// It sends real packets, and needs root and a few cores to itself:
//
//	unshare --net go test ./e2e/household -v -household -run FitToUse
//
// Each of its tests needs a new namespace.
package household

import (
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

var (
	// The flag -household checks that a line stays fit to use during repair: pings were 38 to 50 ms slower. It is off because the
	// tests need real packets, a few cores and two minutes. Give it after a change to the pacing of repair. CI gives it too, but
	// does not judge the pings. See journal/storms.md.
	wanted     = flag.Bool("household", false, "run the tests, which take two minutes")
	judgePings = flag.Bool("judge-pings", true, "fail if repair slows pings, which it takes an idle machine to measure")
	roundTrip  = flag.Duration("round-trip", 50*time.Millisecond, "between any two machines")
	blockBytes = flag.Int("block-bytes", proof.MaxBlockBytes, "the size of each block")
)

const (
	lineMbit  = 20
	lineQueue = time.Second
	// storedBytes keep the line busy for longer than both measurements take.
	storedBytes = 100 << 20
	measureFor  = 12 * time.Second
)

func TestMain(m *testing.M) { labtest.Main(m) }

func needsNamespace(t *testing.T) {
	if !*wanted {
		t.Skip("give -household to run it")
	}
}

func TestRepairLeavesTheLineFitToUse(t *testing.T) {
	needsNamespace(t)
	plan := localnet.DefaultPlan(7, 1)
	plan.SeatsPerPeer = 1
	plan.Timing.Audit = proof.PublicTiming().Audit
	n := labtest.StartOn(t, plan, &testbed.WAN{
		RoundTrips: [][]time.Duration{{*roundTrip}}, Queue: lineQueue, Mbit: []float64{lineMbit, 200, 200, 200, 200, 200, 200},
	})
	home, others := n.Peers()[0], n.Peers()[1:]
	h := newHousehold(t, n, home)
	idle := h.ping(2 * time.Second)

	home.Stop()
	store(n)
	n.Must(home.Start())
	h.measure("fetching", idle, received)
	n.Eventually("the peer has all the bytes", func() bool { return h.backlog(home).Copies == 0 })

	for _, p := range others {
		n.Must(p.Wipe())
	}
	for _, p := range others {
		n.Must(p.Start())
	}
	h.measure("serving", idle, sent)
}

func store(n *labtest.Network) {
	var writers sync.WaitGroup
	var blocks atomic.Int64
	for range max(8, (1<<20) / *blockBytes) {
		writers.Go(func() {
			for i := blocks.Add(1); int(i)**blockBytes <= storedBytes; i = blocks.Add(1) {
				data := make([]byte, *blockBytes)
				rand.Read(data)
				n.Put(fmt.Sprint("block-", i), data)
			}
		})
	}
	writers.Wait()
}

// A household shares a peer's line. It pings a far machine, and uploads to it.
type household struct {
	*labtest.Network
	t        *testing.T
	home     *testbed.Node
	far      string // an address with an echo for UDP and a sink for TCP
	uploaded atomic.Int64
}

func newHousehold(t *testing.T, n *labtest.Network, home *testbed.Node) *household {
	far := n.Stewards()[0]
	h := &household{Network: n, t: t, home: home, far: strings.Split(far.Addrs[0], "/")[2] + ":7"}
	var echo net.PacketConn
	var sink net.Listener
	n.Must(far.Enter(func() (err error) { echo, err = net.ListenPacket("udp4", h.far); return err }))
	n.Must(far.Enter(func() (err error) { sink, err = net.Listen("tcp4", h.far); return err }))
	t.Cleanup(func() { echo.Close(); sink.Close() })
	go func() {
		for packet := make([]byte, 64); ; {
			length, from, err := echo.ReadFrom(packet)
			if err != nil {
				return
			}
			echo.WriteTo(packet[:length], from)
		}
	}()
	go func() {
		for conn, err := sink.Accept(); err == nil; conn, err = sink.Accept() {
			go io.Copy(h, conn)
		}
	}()
	return h
}

// Write counts the bytes that have reached the far machine.
func (h *household) Write(b []byte) (int, error) {
	h.uploaded.Add(int64(len(b)))
	return len(b), nil
}

func (h *household) dial(network string) (conn net.Conn) {
	h.Must(h.home.Enter(func() (err error) { conn, err = net.Dial(network, h.far); return err }))
	return conn
}

// ping returns the 95th percentile of pings that are sent every 10 ms. One that is lost counts as the slowest.
func (h *household) ping(d time.Duration) time.Duration {
	conn, began := h.dial("udp4"), time.Now()
	defer conn.Close()
	trips := slices.Repeat([]time.Duration{time.Hour}, int(d/(10*time.Millisecond)))
	go func() {
		for i := range trips {
			time.Sleep(time.Until(began.Add(time.Duration(i) * 10 * time.Millisecond)))
			fmt.Fprintln(conn, int64(time.Since(began)))
		}
	}()
	conn.SetReadDeadline(began.Add(d + 2*lineQueue))
	for i, packet := 0, make([]byte, 64); i < len(trips); i++ {
		var sent time.Duration
		if _, err := conn.Read(packet); err != nil {
			break
		}
		fmt.Sscan(string(packet), &sent)
		trips[i] = time.Since(began) - sent
	}
	slices.Sort(trips)
	return trips[len(trips)*95/100]
}

// upload returns the speed of one TCP upload, in Mbit/s.
func (h *household) upload(d time.Duration) float64 {
	conn, before := h.dial("tcp4"), h.uploaded.Load()
	defer conn.Close()
	conn.(*net.TCPConn).SetLinger(0)
	conn.SetWriteDeadline(time.Now().Add(d))
	io.Copy(conn, rand.Reader)
	return mbit(uint64(h.uploaded.Load()-before), d)
}

func mbit(bytes uint64, d time.Duration) float64 { return float64(bytes) * 8e-6 / d.Seconds() }

func (h *household) backlog(p *testbed.Node) (b wire.Backlog) {
	if s, err := testbed.Ask[*wire.Status](h.t.Context(), h.Bed, p.Contact, new(wire.AskStatus)); err == nil {
		b = s.Backlog
	}
	return b
}

// repaired returns the bytes that repair has fetched, at all peers.
func (h *household) repaired() (total uint64) {
	for _, p := range h.Peers() {
		total += h.backlog(p).Moved
	}
	return total
}

// These are columns of /proc/net/dev.
const received, sent = 1, 9

// carried returns the bytes that have crossed the line in one direction, with their headers.
func (h *household) carried(column int) (total uint64) {
	h.Must(h.home.Enter(func() error {
		table, err := os.ReadFile("/proc/thread-self/net/dev")
		for line := range strings.Lines(string(table)) {
			if fields := strings.Fields(line); len(fields) > column && fields[0] != "lo:" {
				bytes, _ := strconv.ParseUint(fields[column], 10, 64)
				total += bytes
			}
		}
		return err
	}))
	return total
}

// measure judges the line while repair uses one direction of it.
func (h *household) measure(what string, idle time.Duration, direction int) {
	atStart := h.carried(direction)
	moved := func() uint64 { return h.carried(direction) - atStart }
	h.Eventually("repair is under way", func() bool { return moved() > 2<<20 })
	before, began := moved(), time.Now()
	delay := h.ping(measureFor) - idle
	alone := mbit(moved()-before, time.Since(began))
	before = h.repaired()
	upload := h.upload(measureFor)
	beside := mbit(h.repaired()-before, measureFor)

	h.t.Logf("%s: repair alone has %.1f Mbit/s, and pings are %v slower at p95; an upload has %.1f Mbit/s, and repair beside it %.1f",
		what, alone, delay.Round(time.Millisecond), upload, beside)
	if *judgePings && delay > 50*time.Millisecond || upload < lineMbit/2 {
		h.t.Errorf("%s: pings may be 50 ms slower, and the upload must have half of the line", what)
	}
	if alone < lineMbit/2 || beside == 0 {
		h.t.Errorf("%s: repair must use half of an idle line, and never stop", what)
	}
}
