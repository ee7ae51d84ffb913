package quorum_test

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/manifest"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

var aFolder = []byte(manifest.Magic + "\x04 and its index")

// guardedPut returns a put whose guard reads the block, and counts how often it is asked.
func (c *liveCohort) guardedPut(name string, data []byte) (q quorum.Write, asked *int) {
	q, asked = c.write(name, data), new(int)
	q.Guard = func(unsaved wire.Obstacle) (proof.Revision, error) {
		*asked++
		r, err := c.client().Read(c.link(), quorum.Read{Block: c.block(name)})
		if !unsaved.Revision.IsZero() || manifest.Resembles(r.Bytes) || err != nil && !errors.Is(err, quorum.ErrAbsent) {
			return proof.Revision{}, errors.New("it may hold a folder")
		}
		return r.Revision(), nil
	}
	return q, asked
}

func (c *liveCohort) holdsFolder(t *testing.T, name string) bool {
	t.Helper()
	r, err := c.client().Read(c.link(), quorum.Read{Block: c.block(name)})
	if err != nil {
		t.Fatal(err)
	}
	return manifest.Resembles(r.Bytes)
}

// An interleaved link runs something else just before a write hears its n'th answer.
type interleaved struct {
	rpc.Link
	left      int
	meanwhile func()
}

func (l *interleaved) Next(until time.Time) (rpc.Answer, bool) {
	if l.left--; l.left == 0 {
		l.meanwhile()
	}
	return l.Link.Next(until)
}

// Two members grant every clearance. An add runs whole at each point of the put, and a later write finishes whatever is left pending.
func TestAFolderThatIsAddedDuringAPutIsNotReplaced(t *testing.T) {
	won := make(map[string]int)
	for _, size := range []int{10, 100 << 10} {
		for _, addsClock := range []time.Duration{0, -time.Hour} {
			for point := 1; point < 30; point++ {
				c := newLiveCohort(t)
				for seat := range 2 {
					c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
						if rpc.Is[*wire.Clearance](request) {
							respond(&wire.Permit{Standing: c.standing()})
						} else {
							respond(honest())
						}
					}
				}
				add, added := c.write("tree", aFolder), errors.New("it never ran")
				add.Change.Conditional = true
				put, _ := c.guardedPut("tree", make([]byte, size))
				_, err := c.client().Write(&interleaved{c.link(), point, func() {
					_, added = c.client().Write(skewedLink{c.link(), addsClock}, add)
				}}, put)
				c.sleep(time.Second)
				if err := c.client().Finish(c.link(), c.write("tree", nil)); err != nil {
					t.Fatal(err)
				}
				switch folder := c.holdsFolder(t, "tree"); {
				case added == nil && (err == nil || !folder):
					t.Errorf("with %d bytes, at answer %d: the add is saved, the put gives %v, and the name holds a folder: %v", size, point, err, folder)
				case added == nil:
					won["add"]++
				case err == nil:
					won["put"]++
				}
			}
		}
	}
	if len(won) < 2 {
		t.Errorf("the races were won by %v", won)
	}
}

// A skewedLink is a writer's whose clock is wrong.
type skewedLink struct {
	rpc.Link
	by time.Duration
}

func (l skewedLink) Now() time.Time { return l.Link.Now().Add(l.by) }

func (l skewedLink) Next(until time.Time) (rpc.Answer, bool) { return l.Link.Next(until.Add(-l.by)) }

func TestAGuardedPutTakesThreeRoundTripsAndReadsNothing(t *testing.T) {
	c := newLiveCohort(t)
	for range 2 { // under a new name, and over a block
		put, asked := c.guardedPut("block", []byte("LPA is only text"))
		began := c.now
		if _, err := c.client().Write(c.link(), put); err != nil || *asked > 0 || c.now.Sub(began) != 3*c.trips[0] {
			t.Errorf("it gives %v after %v, and has asked its guard %d times", err, c.now.Sub(began), *asked)
		}
	}
}

func TestAGuardedPutOverAFolderSignsNoProposal(t *testing.T) {
	c := newLiveCohort(t)
	folder := c.save(t, "tree", aFolder)
	for _, conditional := range []bool{false, true} {
		put, _ := c.guardedPut("tree", []byte("a block"))
		put.Change.Conditional, put.Change.Parent = conditional, folder.Revision()
		if _, err := c.client().Write(c.link(), put); !errors.Is(err, quorum.ErrRefused) || !c.holdsFolder(t, "tree") {
			t.Errorf("with a condition (%v) it gives %v", conditional, err)
		}
	}
}

func TestLiarsCannotStopAGuardedPut(t *testing.T) {
	for what, lie := range map[string]func(*liveCohort, *wire.Clearance) wire.Message{
		"make up a folder": func(_ *liveCohort, r *wire.Clearance) wire.Message {
			return &wire.Obstacle{Revision: r.Reservation.Revision, Manifest: true}
		},
		"pass its clearance on as a reservation": func(c *liveCohort, r *wire.Clearance) wire.Message {
			for seat := range c.members {
				if reply := c.handle(seat, c.id(0), &wire.Reserve{Reservation: r.Reservation}); rpc.Is[*wire.Promise](reply) {
					t.Error("a member has taken a clearance for a reservation")
				}
			}
			return &wire.Permit{Standing: c.standing()}
		},
	} {
		c := newLiveCohort(t)
		c.save(t, "name", aFolder)
		behind := func(wire.Message, func() wire.Message, func(wire.Message)) {}
		c.fronts[c.id(2)], c.fronts[c.id(3)] = behind, behind
		c.save(t, "name", []byte("a block, of which two honest members have not heard"))
		clear(c.fronts)
		for seat := range 2 {
			c.fronts[c.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
				if r, ok := request.(*wire.Clearance); ok {
					respond(lie(c, r))
				} else {
					respond(honest())
				}
			}
		}
		put, _ := c.guardedPut("name", []byte("another"))
		if _, err := c.client().Write(c.link(), put); err != nil {
			t.Errorf("if two %s, it gives %v", what, err)
		}
	}
}

func TestAGuardedPutCanSaveACopyOfAManifest(t *testing.T) {
	c := newLiveCohort(t)
	for _, data := range [][]byte{[]byte("a block, whose clearance still stands"), aFolder} {
		put, _ := c.guardedPut("copy", data)
		if _, err := c.client().Write(c.link(), put); err != nil {
			t.Error(err)
		}
	}
}
