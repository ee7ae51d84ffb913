package spare_test

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// An outage is a cohort that has saved some blocks, and has then lost its leases. It has the public timers.
type outage struct {
	*World
	members, hosts []*Peer
	saved          []Revision
}

func newOutage(t *testing.T, blocks, size int) *outage {
	w, members := NewWorld(t)
	w.Genesis.Timing = proof.PublicTiming()
	o := &outage{World: w, members: members, hosts: w.AddHosts(12), saved: w.Fill("block", blocks, size, members...)}
	for _, p := range members {
		p.Closed = true
	}
	return o
}

// live runs some jobs, or those that make spare copies, and skips the time in which none is due.
func (o *outage) live(d time.Duration, jobs ...int) {
	for end := o.Clock.Add(d); o.Clock.Before(end); o.Clock = o.Clock.Add(10 * time.Second) {
		o.Run(time.Second/5, append(jobs, Watch, Spare)...)
	}
}

// wantSpares wants all the blocks with just these hosts, by their places, and no bytes with any other that runs.
func (o *outage) wantSpares(places ...int) {
	o.Helper()
	for i, host := range o.hosts {
		want := 0
		if slices.Contains(places, i) {
			want = len(o.saved)
		}
		if n := host.Holds(o.saved...); n != want && !host.Dead {
			o.Errorf("host %d holds %d revisions, want %d", i, n, want)
		}
	}
}

func (o *outage) askEveryHost() {
	for _, host := range o.hosts {
		host.Handle(proof.Key{}, new(wire.KeepSpare))
	}
}

func TestTheFirstHostsMakeUpTheShortfallAndEachByteMovesOnce(t *testing.T) {
	o := newOutage(t, 100, 20<<10)
	Kill(o.members[:3]...)
	Kill(o.hosts[1])
	o.live(o.Genesis.Timing.Silence.Std() * 9 / 10)
	o.wantSpares()
	o.live(20 * time.Minute)
	o.wantSpares(0, 2)
	if moved, want := o.Traffic["*wire.Blocks"], 2*100*20<<10; moved > want*21/20 {
		t.Errorf("%d bytes moved for copies of %d", moved, want)
	}
	if s := Must(o.hosts[0].Status()); s.Spares != 1 || s.Backlog.Copies != 0 {
		t.Errorf("the host's status is %+v", s)
	}
}

func TestSpareCopiesAreMadeAgainWhenEveryMemberAndTheirFirstHostsHaveGone(t *testing.T) {
	o := newOutage(t, 40, 100)
	Kill(o.members[1:]...)
	o.live(30 * time.Minute)
	o.wantSpares(0, 1, 2, 3, 4)
	Kill(o.members[0], o.hosts[0], o.hosts[1], o.hosts[2], o.hosts[3])
	o.hosts[4].Restart() // the last holder, which nobody will remind
	o.live(10 * time.Minute)
	o.wantSpares(4, 5, 6, 7, 8, 9)
}

func TestNoSpareIsMadeWhileTheCohortWorksOrLacksOnlyOneWhoeverAsks(t *testing.T) {
	o := newOutage(t, 40, 100)
	Kill(o.members[0])
	for range 6 {
		o.askEveryHost()
		o.live(5 * time.Minute)
	}
	o.wantSpares()

	o = newOutage(t, 40, 100)
	Kill(o.members[:2]...)
	for _, p := range o.members {
		p.Closed = false
	}
	o.askEveryHost()
	o.live(30*time.Minute, Reconcile)
	for i, host := range o.hosts {
		if n := host.Store.Usage().Revisions; n > 0 {
			t.Errorf("host %d has taken %d proofs from a cohort with five open members", i, n)
		}
	}
}

func TestAskingEveryHostMakesNoMoreSparesThanAreNeeded(t *testing.T) {
	o := newOutage(t, 40, 100)
	Kill(o.members[:3]...)
	for range 6 {
		o.askEveryHost()
		o.live(5 * time.Minute)
	}
	o.wantSpares(0, 1)
}

func TestAPeerThatIsNoHostOrIsLeavingTakesNoSpare(t *testing.T) {
	o := newOutage(t, 4, 100)
	o.hosts[0].Leaving = true
	for _, p := range []*Peer{o.members[6], o.hosts[0]} {
		if reply := p.Handle(o.members[5].ID, new(wire.KeepSpare)); rpc.Is[*wire.Done](reply) {
			t.Error("it agrees")
		}
	}
	Kill(o.members[:2]...)
	o.live(30 * time.Minute)
	o.wantSpares(1)
}

func TestAHealthyCohortSendsNothingForSpareCopies(t *testing.T) {
	o := newOutage(t, 4, 100)
	for _, p := range o.members {
		p.Closed = false
	}
	if o.live(time.Hour); o.Calls > 0 {
		t.Errorf("%d calls: %v", o.Calls, o.Traffic)
	}
}

// The stewards run, and replace nobody, as when over half of all peers are silent.
func TestMembersWithLeasesMakeSparesIfTheirNeighboursAreNotReplaced(t *testing.T) {
	o := newOutage(t, 4, 100)
	for _, p := range o.members {
		p.Closed = false
	}
	Kill(o.members[:4]...)
	o.live(45*time.Minute, Reconcile)
	o.wantSpares(0, 1, 2)
}

func TestAMemberThatSeesNobodyMakesNoSpareAndCallsLittle(t *testing.T) {
	o := newOutage(t, 4, 100)
	Kill(o.members[1:]...)
	Kill(o.hosts...)
	o.live(time.Hour)
	if most := 13 * (len(o.Peers) - 1); o.Calls > most {
		t.Errorf("%d calls in an hour, want at most %d", o.Calls, most)
	}
	for _, p := range o.Peers {
		p.Dead, p.Closed = false, false
	}
	o.live(time.Hour)
	o.wantSpares()
}

func TestLiarsDoNotCountAsHolders(t *testing.T) {
	agree := func(request wire.Message) wire.Message {
		if rpc.Is[*wire.KeepSpare](request) {
			return new(wire.Done)
		}
		return nil
	}
	for name, lie := range map[string]func(wire.Message) wire.Message{
		"they agree, and copy nothing": agree,
		"they claim everything": func(request wire.Message) wire.Message {
			if m, ok := request.(*wire.Survey); ok {
				return &wire.Surveyed{Standing: wire.Standing{Open: true}, Custody: slices.Repeat([]wire.Custody{wire.Has}, len(m.Holdings))}
			}
			return agree(request)
		},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOutage(t, 40, 100)
			for _, liar := range []*Peer{o.members[0], o.members[1], o.hosts[0], o.hosts[2]} {
				for _, r := range o.saved {
					_ = liar.Store.Remove(r.Ref())
				}
				liar.Lie, liar.Idle = lie, true
			}
			Kill(o.members[2])
			o.live(time.Hour)
			o.wantSpares(1, 3)
		})
	}
}

func TestAHostLeavesRoomForItsSeatsAndGivesItsLastToTheLastCopies(t *testing.T) {
	const limit = 64 << 20
	for _, c := range []struct{ blocks, dead, want int }{{24, 2, 24}, {40, 2, 0}, {40, 6, 40}, {50, 6, 0}} {
		o := newOutage(t, c.blocks, proof.MaxBlockBytes)
		small := o.hosts[0]
		small.Options = store.Options{MaxBytes: limit}
		small.Restart()
		Kill(o.members[:c.dead]...)
		Kill(o.hosts[2:]...)
		o.live(40 * time.Minute)
		if n := small.Holds(o.saved...); n != c.want || small.Store.NeedsRoom() {
			t.Errorf("%+v: it holds %d, and that it needs room is %v", c, n, small.Store.NeedsRoom())
		}
		if c.want == 0 {
			o.WantHeld(o.hosts[1:2], o.saved...)
		}
	}
}

// ownSeat seats a host in the upper half of all blocks, though the directory does not say so.
type ownSeat struct {
	core.Seats
	route *wire.Route
}

func (s ownSeat) Routes() []*wire.Route { return []*wire.Route{s.route} }

func TestWhatAHostsOwnSeatsStillLackCountsAgainstItsQuota(t *testing.T) {
	o := newOutage(t, 4, 100)
	host, route := o.hosts[0], new(wire.Route)
	_, route.Charter.Prefix = proof.Prefix{}.Halves()
	host.Options = store.Options{MaxBytes: 32 << 20}
	host.Restart()
	host.Config.Seats = ownSeat{host, route}
	owed := slices.DeleteFunc(o.Fill("owed", 24, proof.MaxBlockBytes), func(r Revision) bool { return !route.Charter.Prefix.Contains(r.Ref().Block) })
	host.Give(WithoutBytes(owed...)...)
	Kill(o.members[:2]...)
	o.live(40 * time.Minute)
	o.wantSpares(1)
}

func TestAStandInFetchesOnceItsCohortIsStuck(t *testing.T) {
	o := newOutage(t, 0, 0)
	standIn := o.members[0]
	standIn.StandsIn = true
	o.saved = o.Fill("block", 4, 100, o.members[1:]...)
	standIn.Give(WithoutBytes(o.saved...)...)
	if o.live(5*time.Minute, FetchBytes); standIn.Holds(o.saved...) > 0 {
		t.Fatal("it fetches at once")
	}
	o.live(15*time.Minute, FetchBytes)
	o.WantHeld(o.members, o.saved...)
	o.wantSpares()
}

func TestNoSpareIsMadeOrKeptOfWhatWasPruned(t *testing.T) {
	o := newOutage(t, 3, 100)
	o.Prune("block0", 2, o.members[6]) // the other holders have missed it
	Kill(o.members[:3]...)
	o.live(30 * time.Minute)
	host := o.hosts[0]
	if host.HasProof(o.saved[0].Ref()) || host.Holds(o.saved[1:]...) != 2 {
		t.Fatalf("it holds %d revisions, and that it has the pruned one is %v", host.Holds(o.saved...), host.HasProof(o.saved[0].Ref()))
	}
	o.Prune("block1", 2, o.members[3:]...)
	if o.live(20*time.Minute, Release); host.HasProof(o.saved[1].Ref()) {
		t.Error("it keeps what was pruned later")
	}
}

func TestSpareCopiesComeHomeAndGoOnlyAgainstReceipts(t *testing.T) {
	o := newOutage(t, 40, 100)
	o.Genesis.Timing.Release = proof.Duration(time.Hour)
	Kill(o.members[1:]...)
	o.live(30 * time.Minute)
	Kill(o.members[0])
	o.live(2*time.Hour, Release)
	o.wantSpares(0, 1, 2, 3, 4, 5)
	next := o.Rotate()
	o.live(30*time.Minute, Release)
	o.WantHeld(next, o.saved...)
	o.wantSpares()
	if hosted := o.hosts[0].Hosted(); len(hosted) > 0 {
		t.Errorf("it still says that it is a host of %v", hosted)
	}
}

// The host offers nothing here, as when it has many other cohorts to go through first.
func TestNewMembersFindASpareCopyBeforeTheyReportALoss(t *testing.T) {
	o := newOutage(t, 4, 100)
	o.hosts[7].Give(o.saved...)
	Kill(o.members...)
	next := o.Rotate()
	for _, p := range next {
		p.Give(WithoutBytes(o.saved...)...)
	}
	o.live(time.Hour, FetchBytes)
	o.WantHeld(next, o.saved...)
	if losses := Found(findings.Loss, next...); len(losses) > 0 {
		t.Errorf("they have reported %v", losses)
	}
}
