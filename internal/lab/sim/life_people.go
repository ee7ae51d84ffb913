package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/lab/history"
	scripts "lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	night = 8 * time.Hour
	// Real disks fail some fifty times less often. These rates bring a few of each into a week of 200 peers.
	rotsADay, diskDeathsADay = 0.01, 0.005
	// leaverPatience is how long a volunteer who has announced its going waits for its seats to be taken.
	leaverPatience = time.Hour
)

// timeZones gives the hours east of Greenwich of twenty volunteers. Most live in Europe or America, so many sleep at once.
var timeZones = []time.Duration{0, 0, 1, 1, 1, 1, 1, 2, 3, -3, -5, -5, -5, -6, -8, -8, 5, 8, 9, 10}

// A role is how a volunteer treats those who ask it for blocks. Whoever replaces it has the same.
type role uint8

const (
	honest role = iota
	lying
	withholding
)

// A volunteer is a peer, with the habits of whoever runs it.
type volunteer struct {
	*peer
	dice *rand.Rand // of its own habits
	role role
	lies []scripts.Lie
	// A careful liar tells audits the truth, and so is never evicted. The others last for minutes.
	careful bool
	script  scripts.Liar
	boasts  bool // it says that it has every copy and will take any spare one, and serves none

	asleep, gone bool
	kept         []proof.Prefix // its seats when it last fell asleep
	wokeAt       time.Duration
}

func (m *model) populate() {
	liars := int(m.Liars*float64(m.Peers) + 0.5)
	for i := range m.Peers {
		switch {
		case i < liars:
			m.admit(lying)
		case i < 2*liars:
			m.admit(withholding)
		default:
			m.admit(honest)
		}
	}
	anyone := func(f func(*volunteer)) func() { return func() { f(m.present[m.fate.IntN(len(m.present))]) } }
	peers := float64(m.Peers)
	m.often(m.fate, m.Rotation*peers, anyone(func(v *volunteer) { v.depart(m.fate.IntN(2) == 0, 0) }))
	m.often(m.fate, peers/24, anyone((*volunteer).restart))
	m.often(m.fate, rotsADay*peers/24, anyone((*volunteer).rot))
	m.often(m.fate, diskDeathsADay*peers/24, anyone((*volunteer).loseDisk))
}

func (m *model) admit(r role) {
	v := &volunteer{peer: m.newPeer(), role: r, dice: rand.New(rand.NewPCG(m.Seed, uint64(len(m.peers))<<8))}
	m.volunteers[v.id], m.present = v, append(m.present, v)
	v.rate, v.script.Knows = 1, v.knows
	v.move()
	v.start()
	if v.dice.Float64() < m.Sleepers {
		bedtime := 23*time.Hour - timeZones[v.dice.IntN(len(timeZones))]*time.Hour
		v.keepHours(m.now + (bedtime+day-m.now%day)%day)
	}
	if r == honest {
		return
	}
	v.lies, v.careful = []scripts.Lie{scripts.Withhold}, v.dice.IntN(2) == 0
	if r == lying {
		v.lies[0] = []scripts.Lie{scripts.Deny, scripts.Stale, scripts.Inflate, scripts.Forge, scripts.Corrupt}[v.dice.IntN(5)]
	}
	m.history.Liars = append(m.history.Liars, history.Liar{Peer: v.name, Script: string(v.lies[0]), At: m.now})
}

func (v *volunteer) answer(from proof.Key, request wire.Message) wire.Message {
	if v.boasts {
		if lie := v.boast(request); lie != nil {
			return lie
		}
	}
	if v.lies == nil || v.careful && v.callers[from] == nil && wire.ClassOf(request) == wire.Read {
		return v.Handle(from, request)
	}
	return v.script.Handle(v.lies, rpc.HandlerFunc(v.Handle), from, request)
}

func (v *volunteer) boast(request wire.Message) wire.Message {
	switch m := request.(type) {
	case *wire.Survey:
		standing, _ := v.Member.Standing(m.Block)
		return &wire.Surveyed{Standing: wire.Standing{Term: standing.Term, Open: true}, Custody: slices.Repeat([]wire.Custody{wire.Has}, len(m.Holdings))}
	case *wire.KeepSpare:
		return new(wire.Done)
	case *wire.AskSample:
		return &wire.Sample{Bytes: make([]byte, wire.LeafBytes)}
	case *wire.FetchBlocks, *wire.CopyPiece, *wire.Fetch, *wire.FetchBytes, *wire.Query, *wire.Challenge:
		return wire.Fail(wire.ErrMissing)
	}
	return nil
}

// knows reports whether a caller is a neighbour or a steward. No node can hide who it is here, as if its address were known.
func (v *volunteer) knows(caller proof.Key) bool {
	return v.Repairer.Neighbour(caller) || v.genesis.Stewards.Seat(caller) >= 0
}

func (v *volunteer) between(least, most time.Duration) time.Duration {
	return least + time.Duration(v.dice.Int64N(int64(most-least)))
}

// move gives the volunteer a new address. Whatever is sent to the old one vanishes.
func (v *volunteer) move() { v.addrs = []string{fmt.Sprintf("%s.at.%d", v.name, v.now/time.Second)} }

// switchOff stops the peer, and its machine answers nothing more.
func (v *volunteer) switchOff(inGoodOrder bool) {
	v.pausedUntil = 0
	v.stop(inGoodOrder)
	v.cutUntil = rpc.Forever
}

func (v *volunteer) switchOn() {
	if !v.gone && !v.asleep {
		v.cutUntil = 0
		v.start()
	}
}

// keepHours sends the volunteer to bed within an hour of a time, and so on each day.
func (v *volunteer) keepHours(bedtime time.Duration) {
	v.after(bedtime-v.now+v.between(0, time.Hour), func() {
		if !v.gone && !v.model.ended {
			v.sleep(v.between(night-time.Hour/2, night+time.Hour/2))
			v.keepHours(bedtime + day)
		}
	})
}

// sleep either shuts the machine down or closes its lid, which tells nobody and leaves the process as it was.
func (v *volunteer) sleep(d time.Duration) {
	v.kept, v.asleep = v.seats(), true
	if v.dice.IntN(2) == 0 || !v.up || v.now+d > v.model.Length { // the end of the run could not wake a paused process
		v.note("shut down for the night", v)
		v.drain(func() { v.switchOff(true) })
	} else {
		v.note("suspended for the night", v)
		v.pausedUntil, v.cutUntil = v.now+d, v.now+d
	}
	v.after(d, v.wake)
}

func (v *volunteer) wake() {
	if v.asleep && !v.gone {
		v.note("woke", v)
		v.asleep, v.wokeAt = false, v.now
		v.model.traffic.Missed += v.model.lacking(v, v.kept)
		v.move()
		v.switchOn()
	}
}

// restart is a reboot or an upgrade. One in four is a crash.
func (v *volunteer) restart() {
	if v.up && !v.asleep {
		clean := v.dice.IntN(4) > 0
		v.note("restart", v, "clean:", clean)
		down := v.between(5*time.Second, 90*time.Second)
		reboot := func() {
			v.switchOff(clean)
			v.after(down, v.switchOn)
		}
		if clean {
			v.drain(reboot)
		} else {
			reboot()
		}
	}
}

// depart takes the volunteer out of the network for good. Another joins after a while.
func (v *volunteer) depart(announced bool, replacedAfter time.Duration) {
	m := v.model
	m.traffic.Lost += v.heldBytes()
	v.gone, m.present = true, slices.DeleteFunc(m.present, func(o *volunteer) bool { return o == v })
	m.after(replacedAfter, func() { m.admit(v.role) })
	if !announced || v.asleep || !v.up {
		v.note("vanished", v)
		v.discard()
		return
	}
	v.note("leaving", v)
	v.leaving = true
	v.Agent.Leave()
	v.spawn(leaverPatience, func(t *task) {
		for !v.Agent.Left() && t.sleep(time.Minute) {
		}
		v.after(0, v.discard)
	})
}

// discard ends the peer for good, and frees what it had.
func (v *volunteer) discard() {
	v.up, v.cutUntil = false, rpc.Forever
	v.life++
	v.Peer, v.disk, v.store, v.routes, v.saved, v.directory = nil, nil, nil, nil, nil, nil
}

// storm has a tenth of the volunteers vanish together. Others take their places over the next hour.
func (m *model) storm() {
	m.note("storm")
	for range m.Peers / 10 {
		v := m.present[m.fate.IntN(len(m.present))]
		v.depart(false, v.between(0, time.Hour))
	}
}

// scrubSlowly has a peer rest for a day after each round of scrubbing. At the shipped pace
// it would read the model's little store every few minutes, where a real one takes nine days.
func scrubSlowly(job *repair.Job) {
	round := job.Round
	job.Round = func(link rpc.Link) (time.Duration, error) {
		_, err := round(link)
		return day, err
	}
}

// rot flips a bit on the disk, in a block's bytes or in its proof.
func (v *volunteer) rot() {
	held := slices.DeleteFunc(v.entries(), func(e store.Entry) bool { return !e.Held })
	if len(held) == 0 {
		return
	}
	e := held[v.dice.IntN(len(held))]
	damaged, err := v.store.Bytes(e.Ref)
	if p, _ := v.store.Proof(e.Ref); p != nil && v.dice.IntN(2) == 0 {
		damaged = p.Proposal.Signature[:]
	}
	if err == nil && v.disk.Corrupt(damaged) {
		v.note("rot", v, e.Ref)
		v.rotten = true
		v.model.traffic.Lost += int64(e.Size)
	}
}

// loseDisk has the volunteer come back with an empty disk, within a few hours.
func (v *volunteer) loseDisk() {
	if v.up && !v.asleep {
		v.note("dead disk", v)
		v.model.traffic.Lost += v.heldBytes()
		v.switchOff(false)
		v.mount(v.newDisk(), 0)
		v.after(v.between(10*time.Minute, 4*time.Hour), v.switchOn)
	}
}
