package steward_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/transport/datagram"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

var (
	fleetPeers   = flag.Int("fleet-peers", 100_000, "how many peers BenchmarkHeartbeats has")
	stewardCores = flag.String("steward-cores", "0-3", "where its steward runs, as taskset takes it")
)

// A fleet is many peers that call one steward over UDP, each with its own keys, cookie and retries.
// They heartbeat, enrol and report themselves ready, and store nothing.
type fleet struct {
	*network
	to      datagram.Target
	members []*fleetPeer

	mu           sync.Mutex
	counting     bool
	lastLate     time.Time       // when a heartbeat last took half of the time until the next
	waits        []time.Duration // of the heartbeats that were answered
	lost         map[string]int  // by cause
	slowestBlock time.Duration
}

type fleetPeer struct {
	identity  proof.Secret
	id        proof.Key
	enrolment []byte
	call      func(datagram.Request)
	mark      atomic.Uint64
	dead      atomic.Bool
}

func newFleet(n *network, d *daemon, peers int) *fleet {
	f := &fleet{network: n, lost: make(map[string]int), members: make([]*fleetPeer, peers)}
	at := strings.Split(d.Addrs[0], "/")
	f.to = datagram.Target{ID: d.ID, Addr: netip.MustParseAddrPort(at[2] + ":" + at[4])}
	var making sync.WaitGroup
	for some := range slices.Chunk(f.members, 1000) {
		making.Go(func() {
			var keys []*datagram.Keyring
			var crowd *datagram.Crowd
			for i := range some {
				p := &fleetPeer{identity: proof.NewSecret(), call: func(r datagram.Request) { crowd.Go(i, r) }}
				p.id = p.identity.Key()
				p.enrolment = f.submission(p, &record.Enrol{Admission: n.token.Admit(p.id), VotingKey: p.id})
				some[i], keys = p, append(keys, datagram.NewKeyring(n.genesis.Network, p.identity, 2))
			}
			crowd, err := datagram.NewCrowd(keys)
			n.must(err)
			n.Cleanup(func() { crowd.Close() })
		})
	}
	making.Wait()
	return f
}

func (f *fleet) submission(p *fleetPeer, body record.Body) []byte {
	return wire.Append(nil, &wire.Submit{Tx: *record.Sign(f.genesis.Network, p.identity, body)})
}

func (f *fleet) send(p *fleetPeer, request []byte, done func([]byte, error)) {
	p.call(f.request(request, done))
}

func (f *fleet) request(request []byte, done func([]byte, error)) datagram.Request {
	return datagram.Request{To: f.to, Body: request, Long: true, Timeout: f.genesis.Timing.Lease.Std() / 2, Done: done}
}

// live has a peer heartbeat as often as a real one does. Its mark always rises, as under writes, so each lease waits for a sync.
func (f *fleet) live(ctx context.Context, p *fleetPeer) {
	if ctx.Err() != nil || p.dead.Load() {
		return
	}
	every, sent := f.genesis.Timing.Heartbeat.Std(), time.Now()
	time.AfterFunc(every-rand.N(every/8), func() { f.live(ctx, p) })
	heartbeat := &wire.Heartbeat{VotingKey: p.id, StoreMark: wire.StoreMark{Mark: p.mark.Add(1)}}
	request := f.request(wire.Append(nil, heartbeat), func(encoded []byte, _ error) {
		reply, _ := wire.Decode(encoded)
		f.count(time.Since(sent), reply)
		if lease, ok := reply.(*wire.Lease); ok && lease.Peer == nil {
			f.send(p, p.enrolment, func([]byte, error) {})
		} else if ok && len(readiness(lease).Seats) > 0 {
			go func() { f.send(p, f.submission(p, readiness(lease)), func([]byte, error) {}) }()
		}
	})
	request.Patient = true // as the transport has it
	p.call(request)
}

// arrive has a peer enrol, and then live.
func (f *fleet) arrive(ctx context.Context, p *fleetPeer) {
	f.send(p, p.enrolment, func(encoded []byte, _ error) {
		next := f.arrive
		if reply, _ := wire.Decode(encoded); rpc.Is[*wire.Done](reply) || rpc.Is[*wire.Failure](reply) && errors.Is(reply.(*wire.Failure), wire.ErrMissing) || ctx.Err() != nil {
			next = f.live
		}
		time.AfterFunc(rand.N(f.genesis.Timing.Heartbeat.Std()), func() { next(ctx, p) })
	})
}

func (f *fleet) count(wait time.Duration, reply wire.Message) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if wait > f.genesis.Timing.Heartbeat.Std()/2 {
		f.lastLate = time.Now()
	}
	switch lease, answered := reply.(*wire.Lease); {
	case !f.counting:
	case !answered:
		f.lost[fmt.Sprint(reply)]++
	case slices.ContainsFunc(lease.Seats, func(s wire.SeatLease) bool { return !s.Leased }):
		f.lost["no lease"]++
	default:
		f.waits = append(f.waits, wait)
	}
}

// awaitCalm returns how long the steward took to get over the founding, which seats every cohort in one block.
func (f *fleet) awaitCalm() time.Duration {
	for began := time.Now(); ; {
		time.Sleep(2 * time.Second)
		f.mu.Lock()
		calm := time.Since(f.lastLate) > 2*time.Second
		f.mu.Unlock()
		if calm || time.Since(began) > time.Minute {
			return time.Since(began)
		}
	}
}

func (f *fleet) readLog(log io.Reader) {
	for lines := json.NewDecoder(log); ; {
		var line struct{ Took time.Duration }
		if lines.Decode(&line) != nil {
			return
		}
		f.mu.Lock()
		f.slowestBlock = max(f.slowestBlock, line.Took)
		f.mu.Unlock()
	}
}

// BenchmarkHeartbeats has a steward, in a process of its own and with the public timing, serve 100,000 peers over UDP.
// Once they are seated, a tenth of them die. It counts the heartbeats that bring no lease while their cohorts are mended
// and checkpoints are made, which here come ten times as often as they would. Run it with -benchtime 1x.
func BenchmarkHeartbeats(b *testing.B) {
	const arriving, counted = 30 * time.Second, 35 * time.Second
	for b.Loop() {
		peers := *fleetPeers
		n := newNetwork(b, func(g *proof.Genesis) {
			g.Timing, g.CohortSize, g.Threshold, g.FoundingPeers, g.SeatsPerPeer = proof.PublicTiming(), 7, 5, peers*9/10, 12
			g.Stewards = g.Stewards[:1]
		})
		d := n.stewards[0]
		f, process := newFleet(n, d, peers), exec.Command("taskset", "-c", *stewardCores, flag.CommandLine.Name())
		log, err := process.StdoutPipe()
		n.must(err)
		n.spawnAs(process, d, peers*1024/10)
		go f.readLog(log)
		n.status(d)
		for _, p := range f.members {
			time.AfterFunc(rand.N(arriving), func() { f.arrive(b.Context(), p) })
		}
		for began := time.Now(); n.status(d).Cohorts == 0; time.Sleep(time.Second) {
			if time.Since(began) > 3*arriving {
				b.Fatalf("not founded: %+v", n.status(d))
			}
		}
		b.Log("founded after", b.Elapsed())
		b.ReportMetric(f.awaitCalm().Seconds(), "recovery-s")

		f.mu.Lock()
		b.ReportMetric(f.slowestBlock.Seconds(), "founding-s")
		f.counting, f.slowestBlock = true, 0
		f.mu.Unlock()
		before, checkpoints := n.status(d), make(map[string]bool)
		b.ReportMetric(float64(before.Peers[record.Live]), "peers")
		for i := 0; i < peers; i += 10 {
			f.members[i].dead.Store(true)
		}
		for second := range counted / time.Second {
			names, _ := filepath.Glob(filepath.Join(d.config.Dir, "consensus", "checkpoints", "*-*"))
			for _, name := range names {
				if _, seen := checkpoints[name]; !seen {
					checkpoints[name] = second > 0
				}
			}
			time.Sleep(time.Second)
		}
		after := n.status(d)

		f.mu.Lock()
		f.counting = false
		slices.Sort(f.waits)
		b.ReportMetric(float64(len(f.waits)), "leased")
		lost := 0
		for cause, heartbeats := range f.lost {
			lost += heartbeats
			b.Log(heartbeats, "lost:", cause)
		}
		b.ReportMetric(float64(lost), "lost")
		for _, percent := range []int{50, 99, 100} {
			b.ReportMetric(f.waits[(len(f.waits)-1)*percent/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percent))
		}
		b.ReportMetric(f.slowestBlock.Seconds()*1000, "slowest-block-ms") // zero if none was slow enough to be logged
		f.mu.Unlock()
		maps.DeleteFunc(checkpoints, func(_ string, isNew bool) bool { return !isNew })
		b.ReportMetric(float64(len(checkpoints)), "checkpoints")
		b.ReportMetric(float64(after.Epoch-before.Epoch), "epochs")
		b.ReportMetric(float64(after.Peers[record.Silent]), "silent")
		d.stop()
		b.ReportMetric(float64(process.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10), "peak-MiB")
		b.ReportMetric((process.ProcessState.UserTime() + process.ProcessState.SystemTime()).Seconds(), "cpu-s")
	}
}
