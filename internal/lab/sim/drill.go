package sim

import (
	"reflect"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// Some bugs take several answers in one particular order, which an episode meets too seldom.
// So a contest ends with a drill, which repeats one short piece of work against a gang that keeps to few sorts of move.

func (c *contest) drill() {
	switch {
	case c.aged:
		c.drillComparisons()
	case c.quota == 0:
		pick(c.world, c.drillWrites, c.drillFetches, c.drillRaces)()
	}
	c.redraw()
	c.drillReads()
	if c.chance(0.3) {
		c.drillDeparture()
	}
}

// drillDeparture gives the last wait for repair a release to wait for, against one sort of answer that never changes.
func (c *contest) drillDeparture() {
	c.runFor(c.rotate() - c.now)
	c.awaitOpenTerm()
	c.keepTo(pick(c.world, allAnswers...))
	c.alike = true
}

// drillComparisons leaves repair alone with a long history, and with one sort of answer after another.
func (c *contest) drillComparisons() {
	for range 8 {
		c.keepTo(pick(c.world, allAnswers...))
		c.runFor(3 * c.genesis.Timing.Reconcile.Std())
	}
}

// drillReads reads a block that comes in pieces, with one thing changed in each answer.
func (c *contest) drillReads() {
	if !c.bulky || c.quota > 0 || len(c.result.Violations) > 0 {
		return
	}
	c.meddling, c.mustSucceed = 0, c.revoked
	c.call(c.newcomer(), func(client *client, t *task) (string, error) {
		return "put", c.write(client, t, c.plainWrite(2*wire.PieceBytes))
	})
	c.mustSucceed = true
	for range 25 {
		c.keepTo(withOneThingChanged)
		c.call(c.newcomer(), c.get)
	}
	c.redraw()
}

// drillWrites leaves one member too few for a step of each write, even with the liars. So the write tries again and again, and must not get by.
func (c *contest) drillWrites() {
	c.mustSucceed = false
	for range 60 {
		c.juggle()
		kind := pick(c.world, reflect.TypeFor[*wire.Publish](), reflect.TypeFor[*wire.Publish](), reflect.TypeFor[*wire.Propose]())
		members := c.honestMembers()
		for _, i := range c.rand.Perm(len(members))[:c.genesis.CohortSize-c.genesis.Threshold+1] {
			members[i].refusing = refusal{kind: kind, until: c.now + callBound, after: 30 * time.Millisecond}
		}
		c.call(c.newcomer(), func(client *client, t *task) (string, error) {
			t.deadline = c.now + 2*time.Second
			return "put to too few", c.write(client, t, c.plainWrite(pick(c.world, 0, 8<<10, 8<<10)))
		})
		for _, p := range members {
			p.refusing = refusal{}
		}
	}
}

// plainWrite returns an unconditional write with so many bytes of padding.
func (c *contest) plainWrite(padding int) quorum.Write {
	q := quorum.Write{Collection: c.keys.Owner.Key(), Name: c.names[0], Writer: c.keys.Owner}
	q.Change, q.Bytes = c.newChange()
	q.Bytes = append(q.Bytes, make([]byte, padding)...)
	q.Change.Size, q.Change.Content = uint32(len(q.Bytes)), proof.ContentRoot(q.Bytes)
	return q
}

// drillRaces has several honest clients call at once. A race may be lost, so only the answers are judged.
func (c *contest) drillRaces() {
	c.mustSucceed = false
	for range 6 {
		pick(c.world, c.juggle, c.redraw)()
		var racers []*task
		for range 3 {
			client, do := c.newcomer(), pick(c.world, c.put, c.putIf, c.putIf, c.putIf, c.get)
			racers = append(racers, client.spawn(callBound, func(t *task) {
				t.sleep(c.upTo(pick(c.world, 5*time.Millisecond, 200*time.Millisecond)))
				what, err := do(client, t)
				c.note("racing "+what, client, err)
			}))
		}
		for slices.ContainsFunc(racers, func(t *task) bool { return !t.returned }) {
			c.runFor(20 * time.Millisecond)
		}
	}
}

// drillFetches has the bytes of a few small revisions rot at all honest members but one, which is busy.
// So the others have to make what they can of the liars' answers.
func (c *contest) drillFetches() {
	c.redraw()
	c.meddling, c.mustSucceed = 0, c.revoked
	first, writer := len(c.truth.saved), c.newcomer()
	for range 6 {
		c.call(writer, func(client *client, t *task) (string, error) {
			return "put", c.write(client, t, c.plainWrite(0))
		})
	}
	c.runFor(time.Second)
	refs := c.truth.saved[first:max(first, len(c.truth.saved)-1)] // the newest would be fetched by itself
	members := c.honestMembers()
	keeper := pick(c.world, members...)
	lacks := func(p *peer) bool {
		return slices.ContainsFunc(refs, func(ref proof.Ref) bool { return !p.entry(ref).Held })
	}
	for round := 0; round < 50 && !lacks(keeper); round++ {
		c.juggle()
		keeper.refusing = refusal{kind: reflect.TypeFor[*wire.FetchBlocks](), until: c.now + 3*time.Second}
		for _, p := range members {
			if p != keeper {
				c.note("rotten bytes", p)
				for _, ref := range refs {
					_ = p.store.DropBytes(ref) // as the scrubber does
				}
				p.Repairer.WakeFetch()
			}
		}
		for c.now < keeper.refusing.until && slices.ContainsFunc(members, lacks) {
			c.runFor(100 * time.Millisecond)
		}
	}
}
