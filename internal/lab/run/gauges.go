package run

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/lab/census"
	"lanternpost.org/lanternpost/internal/lab/figures"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

const (
	gaugedPeers = 16 // on each machine
	mib         = 1 << 20
)

// startGauges notes what this machine, its stewards and some of its peers have
// used so far. The function that it returns records what they have used since.
func (r *runner) startGauges(ctx context.Context) (finish func()) {
	var finishers []func(seconds float64)
	for _, n := range r.bed.Peers() {
		if n.Running() && len(finishers) < gaugedPeers {
			finishers = append(finishers, r.gaugePeer(ctx, n))
		}
	}
	for _, n := range r.bed.Stewards() {
		if n.Local {
			finishers = append(finishers, r.gaugeSteward(n))
		}
	}
	began := time.Now()
	idle, total := machineTicks()
	return func() {
		seconds := time.Since(began).Seconds()
		if idleNow, totalNow := machineTicks(); totalNow > total {
			r.part.Gauges.Add(figures.MachineBusy, 100-100*(idleNow-idle)/(totalNow-total))
		}
		for _, finish := range finishers {
			finish(seconds)
		}
	}
}

func (r *runner) gaugePeer(ctx context.Context, n *testbed.Node) func(seconds float64) {
	before, cpu, starts := metricsOf(ctx, n), n.CPU(), n.Starts()
	return func(seconds float64) {
		after, g := metricsOf(ctx, n), &r.part.Gauges
		if before == nil || after == nil || n.Starts() != starts || r.injector.Duty(n.ID) != census.Hold {
			return
		}
		g.Add("peer_cpu_percent", 100*(n.CPU()-cpu).Seconds()/seconds)
		g.Add("peer_connections", after["connections"])
		g.Add("peer_revisions", after["revisions"])
		g.Add("peer_disk_mib", float64(n.DiskBytes())/mib)
		for class := range wire.Classes {
			sent, received := "sent_bytes_total/"+class.String(), "received_bytes_total/"+class.String()
			g.Add(fmt.Sprintf("peer_%s_bytes_per_s", class), (after[sent]+after[received]-before[sent]-before[received])/seconds)
		}
	}
}

func (r *runner) gaugeSteward(n *testbed.Node) func(seconds float64) {
	cpu, disk := n.CPU(), n.DiskBytes()
	return func(seconds float64) {
		g, diskNow := &r.part.Gauges, n.DiskBytes()
		g.Add("steward_cores", (n.CPU()-cpu).Seconds()/seconds)
		g.Add("steward_pss_mib", float64(n.PSS())/mib)
		g.Add("steward_disk_mib", float64(diskNow)/mib)
		g.Add("steward_disk_bytes_per_s", float64(diskNow-disk)/seconds)
	}
}

// gaugeRate records how fast this machine's calls succeed, until finish is called.
func (r *runner) gaugeRate(name string) (finish func()) {
	hits := func() uint64 { return r.recorder.calls.Load() - r.recorder.misses.Load() }
	before, began := hits(), time.Now()
	return func() {
		if count := hits() - before; count > 0 {
			r.part.Gauges.Add(name, float64(count)/time.Since(began).Seconds())
		}
	}
}

// metricsOf returns nil for a peer that does not answer.
func metricsOf(ctx context.Context, n *testbed.Node) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	control, err := n.Control()
	if err != nil {
		return nil
	}
	values, _ := control.Metrics(ctx)
	return values
}

// machineTicks returns the idle and the total time of all cores, or zeros if it cannot tell.
func machineTicks() (idle, total float64) {
	text, _ := os.ReadFile("/proc/stat")
	var user, nice, system, waiting, irq, soft, stolen float64
	fmt.Sscanf(string(text), "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &waiting, &irq, &soft, &stolen)
	return idle + waiting, user + nice + system + idle + waiting + irq + soft + stolen
}

// gaugeFirstReads has a few readers, who know only the genesis, read one block each.
func (r *runner) gaugeFirstReads(ctx context.Context) {
	const readers = 4
	names := r.census.Landmarks()
	for _, name := range names[:min(len(names), readers)] {
		var received atomic.Int64
		count := func(reply wire.Message) { received.Add(int64(len(codec.Encode(reply)))) }
		network, err := client.Dial(client.Config{Genesis: r.bed.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return tap{c, count} }})
		if err != nil {
			continue
		}
		began := time.Now()
		block, err := network.Client(r.bed.Owner, nil).AllowCaveats().Get(ctx, name, client.GetOptions{})
		took := time.Since(began)
		network.Close()
		if err == nil {
			r.part.Gauges.Add("first_read_ms", 1000*took.Seconds())
			r.part.Gauges.Add("first_read_extra_bytes", float64(received.Load()-int64(block.Size)))
		}
	}
}
