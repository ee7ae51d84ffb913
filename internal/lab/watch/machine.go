package watch

import (
	"math"
	"os"
	"strings"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// A Machine reads Linux's counters. Elsewhere it finds none.
type Machine struct {
	seen map[int]ticks      // by process
	used map[string]float64 // seconds, by kind of process
}

type ticks struct{ started, user, system uint64 }

// Sample returns the machine's counters, and its levels. Stewards are the ids of their processes.
// The other children of this process are taken for peers.
func (m *Machine) Sample(stewards map[int]bool) (counters, levels map[string]float64) {
	counters, levels = make(map[string]float64), make(map[string]float64)
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return counters, levels
	}
	if stat, err := proc.Stat(); err == nil {
		cpu := stat.CPUTotal
		counters["cpu/busy"] = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
		counters["cpu/iowait"], counters["cpu/steal"], counters["cpu/idle"] = cpu.Iowait, cpu.Steal, cpu.Idle
		counters["switches"] = float64(stat.ContextSwitches)
	}
	m.addProcesses(proc, stewards)
	for name, seconds := range m.used {
		counters[name] = seconds
	}
	for _, resource := range []string{"cpu", "io", "memory"} {
		if stalls, err := proc.PSIStatsForResource(resource); err == nil && stalls.Some != nil {
			counters["stalled/"+resource] = float64(stalls.Some.Total) / 1e6
		}
	}
	if memory, err := proc.Meminfo(); err == nil && memory.MemAvailable != nil {
		levels["free_mib"] = float64(*memory.MemAvailable >> 10)
	}
	addNetwork(proc, counters)
	addDisks(counters)
	for name, value := range counters {
		counters[name] = math.Round(100*value) / 100
	}
	return counters, levels
}

// addProcesses adds what each process has used since the last sample. What one used between that and its end is missed.
func (m *Machine) addProcesses(proc procfs.FS, stewards map[int]bool) {
	const tick = 0.01 // seconds
	all, _ := proc.AllProcs()
	first, self, seen, busiestOther := m.used == nil, os.Getpid(), make(map[int]ticks), 0.0
	if first {
		m.used = make(map[string]float64)
	}
	for _, p := range all {
		stat, err := p.Stat()
		if err != nil {
			continue
		}
		now, before := ticks{stat.Starttime, uint64(stat.UTime), uint64(stat.STime)}, m.seen[p.PID]
		if seen[p.PID] = now; first {
			continue
		}
		if before.started != now.started {
			before = ticks{}
		}
		user, system, kind := float64(now.user-before.user)*tick, float64(now.system-before.system)*tick, "peers"
		switch {
		case p.PID == self:
			kind = "lab"
		case stewards[p.PID]:
			kind = "stewards"
		case stat.PPID != self:
			kind, busiestOther = "others", max(busiestOther, user+system)
		}
		m.used["user/"+kind] += user
		m.used["system/"+kind] += system
	}
	m.seen = seen
	m.used["busiest_other"] += busiestOther
}

// addNetwork counts the interface that has carried most packets, since a tunnel's pass through another as well.
func addNetwork(proc procfs.FS, counters map[string]float64) {
	interfaces, _ := proc.NetDev()
	var busiest procfs.NetDevLine
	for name, line := range interfaces {
		if name != "lo" && line.RxPackets+line.TxPackets > busiest.RxPackets+busiest.TxPackets {
			busiest = line
		}
	}
	counters["net/bytes_in"], counters["net/bytes_out"] = float64(busiest.RxBytes), float64(busiest.TxBytes)
	counters["net/packets"], counters["net/dropped"] = float64(busiest.RxPackets+busiest.TxPackets), float64(busiest.RxDropped+busiest.TxDropped)
	self, err := proc.Self()
	if err != nil {
		return
	}
	snmp, _ := self.Snmp()
	for name, value := range map[string]*float64{
		"udp/in": snmp.Udp.InDatagrams, "udp/out": snmp.Udp.OutDatagrams, "udp/dropped": snmp.Udp.RcvbufErrors,
		"tcp/dialled": snmp.ActiveOpens, "tcp/accepted": snmp.PassiveOpens, "tcp/out": snmp.OutSegs, "tcp/repeated": snmp.RetransSegs,
	} {
		if value != nil {
			counters[name] = *value
		}
	}
}

// addDisks counts whole disks, and neither their partitions nor devices that lie on top of them.
func addDisks(counters map[string]float64) {
	const sectorBytes = 512
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return
	}
	disks, _ := devices.ProcDiskstats()
	for _, d := range disks {
		if _, err := os.Stat("/sys/block/" + strings.ReplaceAll(d.DeviceName, "/", "!") + "/device"); err == nil {
			counters["disk/bytes_written"] += float64(d.WriteSectors * sectorBytes)
			counters["disk/flushes"] += float64(d.FlushRequestsCompleted)
			counters["disk/busy"] += float64(d.IOsTotalTicks) / 1000
		}
	}
}
