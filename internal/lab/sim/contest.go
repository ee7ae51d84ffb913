package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

const (
	episodes = 10
	// callBound is how long an honest call may take while only the gang is against it.
	// A real client gives up after that long without progress.
	callBound = 10 * time.Second
	// handoverBound is how long the honest members may take to open a term, among liars.
	handoverBound = 60 * time.Second
)

// A contest is a run in which a gang of at most f members lies from start to end. The network loses
// nothing, and an honest peer is in trouble only for a spell. Outside those spells liars may cost
// only time, so a contest judges progress at every call, and not just once the faults are over.
type contest struct {
	*gang
	liars       []*peer
	revoked     bool // the gang's writer is; otherwise it has the right to get in the owner's way
	bulky       bool // all that is written is large
	aged        bool // the block has a long history, and repair is often left alone with the gang
	mustSucceed bool
	written     map[proof.Revision]proof.Change // by the saved writes
	unfinished  uint32                          // the size of the largest write whose outcome is unknown
	abandoned   proof.Revision                  // the highest that such a write has signed
	heaviest    int64                           // the most that the collection has weighed at an honest member
}

// Contest plays one seed's contest, and tells the story to trace unless that is nil.
func Contest(seed uint64, trace io.Writer) Result {
	c := newContest(seed, trace)
	defer c.end()
	if c.aged {
		c.writeHistory()
	}
	for range episodes {
		if len(c.result.Violations) == 0 {
			c.episode()
		}
	}
	if len(c.result.Violations) == 0 {
		c.drill()
	}
	if len(c.result.Violations) == 0 {
		c.awaitRepair()
		c.judgeSurvival()
	}
	if c.revoked { // a present writer may sign what it likes, conditions included
		c.judgeProposals()
		c.judgeForgeries()
	}
	if len(c.result.Violations) == 0 && c.chance(0.15) {
		c.endInDisaster()
	}
	return c.result
}

func newContest(seed uint64, trace io.Writer) *contest {
	w := emptyWorld(seed, trace)
	w.keys = prooftest.New(5, 7)
	if seed%5 == 0 {
		w.keys = prooftest.New(3, 4)
	}
	w.genesis, w.origin = w.keys.Genesis, w.keys.Now.Std()
	timing := &w.genesis.Timing
	timing.Silence, timing.Handover, timing.WriteOff = seconds(6), seconds(30), seconds(600)
	timing.Reconcile, timing.Audit, timing.Release = seconds(4), seconds(10), seconds(7)
	w.genesis.SeatsPerPeer = 1
	if err := w.genesis.Seal(); err != nil {
		panic(err)
	}
	w.verifier, w.names, w.granting = w.keys.Verifier(), []string{"atlas"}, true
	w.blocks = []proof.BlockID{w.block("atlas")}
	w.conditions.delay, w.distances = 2*time.Millisecond, pick(w, spreadOut...)
	w.quota = pick[int64](w, 0, 0, 0, 0, 0, 0, 40<<10, 400<<10)
	w.found()
	w.calm, w.clients = true, nil // none of the clients is the gang's writer

	c := &contest{gang: w.newGang(), revoked: w.chance(0.85), bulky: w.chance(0.25), written: make(map[proof.Revision]proof.Change)}
	c.aged = w.quota == 0 && w.chance(0.08)
	if c.revoked {
		w.revoke()
	}
	w.runFor(timing.Lease.Std())
	w.granting = false
	members := w.members(w.blocks[0])
	for _, i := range w.rand.Perm(len(members))[:pick(w, 1, w.genesis.Faults(), w.genesis.Faults())] {
		members[i].turnLiar()
		members[i].distance = pick(w, 0, 0, 0, members[i].distance)
		c.liars = append(c.liars, members[i])
	}
	w.gang = c.gang
	return c
}

// spreadOut lists the ways in which a contest's peers may lie: each is at one of some distances, one way.
var spreadOut = [][]time.Duration{
	{time.Millisecond},
	{2 * time.Millisecond, 2 * time.Millisecond, 60 * time.Millisecond},
	{2 * time.Millisecond, 15 * time.Millisecond, 60 * time.Millisecond, 110 * time.Millisecond},
}

// writeHistory saves more revisions than fit in a few pages, while the gang only watches. Most often it then prunes them.
func (c *contest) writeHistory() {
	c.redraw()
	c.meddling, c.mustSucceed = 0, true
	writer := c.newcomer()
	for left := 2 * wire.MaxProofs; left >= 0; left-- {
		c.call(writer, func(client *client, t *task) (string, error) {
			q := quorum.Write{Collection: c.keys.Owner.Key(), Name: c.names[0], Writer: c.keys.Owner}
			q.Change, q.Bytes = c.newChange()
			if q.Change.Parent = client.floor(c.blocks[0]); left == 0 && c.chance(0.7) {
				q.Change.Conditional, q.Change.KeepFrom = true, q.Change.Parent
			}
			return "put of a long history", c.write(client, t, q)
		})
	}
}

// episode has the gang draw new habits, against which a client makes some calls.
func (c *contest) episode() {
	c.redraw()
	c.mustSucceed = c.revoked
	undisturbed := true
	if len(c.clients) == 0 || c.chance(0.6) {
		c.clients = append(c.clients, c.newcomer())
	}
	chosen := pick(c.world, c.clients[len(c.clients)-1], pick(c.world, c.clients...))

	until := c.now
	if c.chance(0.4) {
		// A client that has been turned away rightly holds its next calls back. The others go on, with routes that may be stale.
		c.mustSucceed, c.clients = false, slices.DeleteFunc(c.clients, func(o *client) bool { return o == chosen })
		undisturbed = false
		until = pick(c.world, c.rotate, c.reboot, c.harass, c.harass, c.harass, c.fillDisk, c.failReads, c.failWrites)()
	} else if c.chance(0.05) || c.aged && c.chance(0.7) {
		until += 3 * c.genesis.Timing.Reconcile.Std() // repair is left alone with the gang
	}
	for range 5 {
		if c.chance(0.15) {
			c.replay(pick(c.world, c.liars...))
		}
		c.call(chosen, pick(c.world, c.put, c.put, c.put, c.putIf, c.putIf, c.get, c.get, c.getOld, c.log, c.interrupt, c.where, c.status))
	}
	for c.now < until && len(c.result.Violations) == 0 {
		c.runFor(min(until-c.now, time.Second))
	}
	c.awaitOpenTerm()
	if c.mustSucceed {
		c.volley(chosen, 4, c.put, c.putIf, c.putIf)
	}
	if c.mustSucceed = undisturbed; c.mustSucceed { // even a present writer must not stop reads
		c.volley(chosen, 14, c.get, c.get, c.get, c.get, c.getOld, c.log) // which cost little to simulate
	}
}

// volley has the gang draw new habits for each of many calls. One call meets only a few kinds of request, so all of those get some.
func (c *contest) volley(regular *client, calls int, kinds ...func(*client, *task) (string, error)) {
	for range calls {
		c.redraw()
		c.meddling = 1
		caller := regular
		if c.chance(0.4) {
			caller = c.newcomer()
		}
		c.call(caller, pick(c.world, kinds...))
	}
}

// newcomer returns a client with no route, whose guides are the liars and a few others.
func (c *contest) newcomer() *client {
	guides := []proof.Contact{c.honest().contact(), c.honest().contact(), c.honest().contact()}
	for _, liar := range c.liars {
		guides = append(guides, liar.contact())
	}
	client := c.newClient()
	client.quorum = quorum.NewClient(c.verifier, 64, func(proof.BlockID) []proof.Contact { return guides })
	return client
}

// call runs one call to its end.
func (c *contest) call(client *client, do func(*client, *task) (what string, err error)) {
	if len(c.result.Violations) > 0 {
		return
	}
	if c.chance(0.25 * c.meddling) {
		c.after(c.upTo(100*time.Millisecond), func() { c.pester(pick(c.world, c.liars...)) })
	}
	began := c.now
	t := client.spawn(callBound, func(t *task) {
		what, err := do(client, t)
		switch c.note(what, client, c.now-began, err); {
		case err != nil && c.mustSucceed:
			c.violate("with only %d liars against it, a %s failed after %v: %v", len(c.liars), what, (c.now - began).Round(time.Millisecond), err)
		case c.mustSucceed:
			c.note("progress among liars")
		}
	})
	for !t.returned {
		c.runFor(20 * time.Millisecond)
	}
}

// The spells of trouble. Each returns when it will be over.

func (c *contest) honestMembers() []*peer {
	return slices.DeleteFunc(c.members(c.blocks[0]), func(p *peer) bool { return p.liar != nil })
}

func (c *contest) honestMember() *peer { return pick(c.world, c.honestMembers()...) }

func (c *contest) rotate() time.Duration {
	c.retire(c.honestMember())
	return c.now + 8*time.Second
}

func (c *contest) reboot() time.Duration {
	p, down := c.honestMember(), c.upTo(2*time.Second)
	c.note("restart", p)
	p.stop(false)
	c.after(down, p.start)
	return c.now + down + 3*time.Second
}

// harass has some honest members refuse one kind of request, or lose it.
func (c *contest) harass() time.Duration {
	until := c.now + c.upTo(4*time.Second)
	kind := pick(c.world, reflect.TypeFor[*wire.Publish](), reflect.TypeFor[*wire.Publish](), reflect.TypeFor[*wire.Propose](), reflect.TypeFor[*wire.Query](), reflect.TypeFor[*wire.Log]())
	silently := c.chance(0.25)
	for range 1 + c.rand.IntN(2*c.genesis.CohortSize) {
		c.honestMember().refusing = refusal{kind: kind, until: until, silently: silently}
	}
	c.note("busy members", kind, until)
	return until
}

// A refusal is a spell in which a peer is too busy for one kind of request.
type refusal struct {
	kind     reflect.Type
	until    time.Duration
	silently bool
	after    time.Duration // that a request has waited in its queue
}

func (c *contest) fillDisk() time.Duration {
	p, spell := c.honestMember(), c.upTo(4*time.Second)
	c.note("full disk", p, spell)
	p.disk.SetCapacity(1)
	c.after(spell, func() { p.disk.SetCapacity(1 << 40) })
	return c.now + spell + 8*time.Second // it may be relieved of its seat
}

// failReads has the disks of some honest members fail every read for a while.
func (c *contest) failReads() time.Duration {
	spell := c.upTo(4 * time.Second)
	for range pick(c.world, 1, c.genesis.CohortSize) {
		p := c.honestMember()
		c.note("unreadable disk", p, spell)
		p.disk.FailReads(func(string, int64, int) error { return errors.New("input/output error") })
		c.after(spell, func() { p.disk.FailReads(nil) })
	}
	return c.now + spell
}

// failWrites has the disks of some honest members refuse every write for a while.
func (c *contest) failWrites() time.Duration {
	spell := c.upTo(4 * time.Second)
	for range pick(c.world, 1, c.genesis.CohortSize) {
		p := c.honestMember()
		c.note("unwritable disk", p, spell)
		p.disk.FailWrites(errors.New("input/output error"))
		c.after(spell, func() { p.disk.FailWrites(nil) })
	}
	return c.now + spell + 8*time.Second // as for a full disk
}

// awaitOpenTerm runs until the newest term has been open at every honest member for a while, with nobody leaving.
func (c *contest) awaitOpenTerm() {
	block, began := c.blocks[0], c.now
	unready := func(p *peer) bool {
		standing, _ := p.Member.Standing(block)
		return p.liar == nil && (p.leaving || standing != wire.Standing{Term: c.ledger.state.Cohort(block).Term, Open: true})
	}
	for len(c.result.Violations) == 0 && slices.ContainsFunc(c.members(block), unready) {
		if c.runFor(time.Second); c.now-began > handoverBound {
			c.violate("for %v, the liars have kept an honest member from opening its term", handoverBound)
		}
	}
}

// The calls. Each judges its answer, and returns an error if it got none.

func (c *contest) newWrite() quorum.Write {
	q := quorum.Write{Collection: c.keys.Owner.Key(), Name: c.names[0], Writer: c.keys.Owner}
	q.Change, q.Bytes = c.newChange()
	switch dice := c.rand.IntN(10); {
	case dice < 2:
		q.Bytes, q.Change.Deleted = nil, true
	case dice < 5 || c.bulky:
		q.Bytes = append(q.Bytes, make([]byte, pick(c.world, 8<<10, 2*wire.PieceBytes))...)
	}
	q.Change.Size, q.Change.Content = uint32(len(q.Bytes)), proof.ContentRoot(q.Bytes)
	if c.chance(0.5) { // the gang can guess it
		c.contents[q.Change.Content] = q.Bytes
	}
	return q
}

func (c *contest) put(client *client, t *task) (string, error) {
	q := c.newWrite()
	if q.Change.Parent = client.floor(c.blocks[0]); q.Change.ID[len(q.Change.ID)-1]%2 == 0 {
		client.guard(t, &q)
	}
	err := c.write(client, t, q)
	if c.metQuota(q, err) {
		return "put over the quota", c.judgeOverQuota(q, err)
	}
	return "put", err
}

// putIf is conditional on the newest saved revision or on an older one, and may prune.
func (c *contest) putIf(client *client, t *task) (string, error) {
	q := c.newWrite()
	q.Change.Conditional, q.Change.Parent = true, pick(c.world, c.truth.newestSaved(c.blocks[0]), client.floor(c.blocks[0]), c.anySaved())
	if c.chance(0.2) {
		q.Change.KeepFrom = q.Change.Parent
	}
	err := c.write(client, t, q)
	switch {
	case errors.Is(err, quorum.ErrConflict):
		return "conflicting put", nil
	case errors.Is(err, errOvertaken):
		return "overtaken put", nil
	case c.metQuota(q, err):
		return "put over the quota", c.judgeOverQuota(q, err)
	}
	return "conditional put", err
}

// errOvertaken marks a conditional write that has signed below what an honest writer left unfinished, and not just run out of time.
// Its own proposal may have been proven first, so "unknown" is the only true outcome, as in a race.
var errOvertaken = errors.New("overtaken by an abandoned write")

// interrupt is a writer that dies in mid-call.
func (c *contest) interrupt(client *client, t *task) (string, error) {
	t.deadline = c.now + time.Millisecond + c.upTo(pick(c.world, 30*time.Millisecond, 400*time.Millisecond))
	_, _ = pick(c.world, c.put, c.putIf)(client, t)
	return "interrupted put", nil
}

func (c *contest) write(client *client, t *task, q quorum.Write) error {
	before := len(c.truth.saved)
	acks := &ackCount{Link: t}
	c.weigh()
	v, err := client.quorum.Write(acks, q)
	c.weigh()
	if errors.Is(err, quorum.ErrConflict) {
		c.judgeConflict(q, err, acks)
	}
	if err != nil {
		c.truth.failed[q.Change.ID] = !errors.Is(err, quorum.ErrUnknown)
		if !c.truth.failed[q.Change.ID] {
			if q.Change.Conditional && t.Err() == nil && !acks.first.IsZero() && c.abandoned.After(acks.first) {
				err = fmt.Errorf("%w: %w", errOvertaken, err)
			}
			if acks.proposed.After(c.abandoned) {
				c.abandoned = acks.proposed
			}
			c.unfinished = max(c.unfinished, q.Change.Size)
		}
		return err
	}
	if n := acks.members(v.Ref()); n < c.genesis.Threshold {
		c.violate("a write was saved as %v on the word of %d members", v.Revision(), n)
	}
	if q.Change.Conditional && q.Change.Parent.IsZero() { // a tombstone counts as no revision
		q.Change.Parent = v.Proof().Proposal.Parent
	}
	c.judgeSaved(q, v, c.truth.saved[:before])
	c.judgeLeftovers(q, v.Revision(), acks.proposed)
	c.written[v.Revision()] = q.Change
	c.judgeQuota()
	client.raise(c.blocks[0], v.Revision())
	return nil
}

// judgeLeftovers looks for a proposal with which the gang could bring a saved write back above a later one.
func (c *contest) judgeLeftovers(q quorum.Write, saved, proposed proof.Revision) {
	if !q.Change.Conditional && proposed.After(saved) {
		c.violate("a write was saved as %v, but its writer has signed it at %v too", saved, proposed)
	}
}

func (c *contest) get(client *client, t *task) (string, error) {
	q, before := quorum.Read{Block: c.blocks[0], Floor: client.floor(c.blocks[0]), Strict: c.chance(0.5)}, len(c.truth.saved)
	reading, err := client.quorum.Read(t, q)
	if err != nil && !errors.Is(err, quorum.ErrAbsent) {
		return "get", err
	}
	c.judgeRead(q, reading, err != nil, c.truth.saved[:before])
	if err != nil {
		return "get of nothing", nil
	}
	client.raise(q.Block, reading.Revision())
	reading.Repair()
	if saved := c.truth.newestSaved(q.Block); saved.After(reading.Revision()) {
		return "get", fmt.Errorf("it returned %v, unconfirmed, though %v is saved", reading.Revision(), saved)
	}
	return "get", nil
}

func (c *contest) anySaved() proof.Revision {
	if len(c.truth.saved) == 0 {
		return proof.Revision{}
	}
	return pick(c.world, c.truth.saved...).Revision
}

func (c *contest) getOld(client *client, t *task) (string, error) {
	ref := proof.Ref{Block: c.blocks[0], Revision: c.anySaved()}
	if ref.Revision.IsZero() || c.truth.pruned(ref) {
		return c.get(client, t)
	}
	reading, err := client.quorum.Read(t, quorum.Read{Block: ref.Block, Revision: ref.Revision})
	switch {
	case c.truth.pruned(ref): // meanwhile, by an order that a liar had kept
		err = nil
	case errors.Is(err, quorum.ErrAbsent):
		c.violate("%v is saved, and was called absent", ref.Revision)
	case err != nil:
	case reading.Revision() != ref.Revision || reading.Proof().Proposal.Change != c.written[ref.Revision] || reading.Proof().Proposal.CheckContent(reading.Bytes) != nil:
		c.violate("a read of %v returned something else", ref.Revision)
	case reading.Fresh && c.truth.newestSaved(ref.Block).After(ref.Revision):
		c.violate("%v has been replaced, and was called fresh", ref.Revision)
	}
	return "get by revision", err
}

func (c *contest) log(client *client, t *task) (string, error) {
	log, _, err := client.quorum.Log(t, c.blocks[0], client.floor(c.blocks[0]))
	if err != nil && !errors.Is(err, quorum.ErrAbsent) {
		return "log", err
	}
	for _, ref := range c.truth.saved {
		if !c.truth.pruned(ref) && !slices.ContainsFunc(log, func(v proof.Verified) bool { return v.Ref() == ref }) {
			c.violate("a log leaves out %v, which was saved", ref.Revision)
		}
	}
	if len(log) > 0 {
		client.raise(c.blocks[0], log[0].Revision())
	}
	return "log", nil
}

func (c *contest) surveyor(client *client) survey.Surveyor {
	return survey.Surveyor{Verifier: c.verifier, Routes: client.quorum}
}

func (c *contest) where(client *client, t *task) (string, error) {
	if len(c.truth.saved) == 0 {
		return c.get(client, t)
	}
	newest := c.truth.saved[len(c.truth.saved)-1]
	had := slices.DeleteFunc(c.members(newest.Block), func(p *peer) bool { return p.liar != nil || !p.entry(newest).Held })
	before := make(map[*peer][]store.Entry) // since a former member may release its copy after it has answered
	for _, p := range c.peers {
		before[p] = p.entries()
	}
	finder := survey.Finder{Surveyor: c.surveyor(client)}
	found, err := finder.Where(t, newest.Block, client.floor(newest.Block), survey.WhereOptions{})
	if err != nil {
		return "where", err
	}
	for _, id := range found.Holders {
		held := func(e store.Entry) bool { return e.Revision == found.Revision && e.Held }
		if p := c.byID[id]; p.liar == nil && !slices.ContainsFunc(append(before[p], p.entries()...), held) && !c.truth.pruned(proof.Ref{Block: newest.Block, Revision: found.Revision}) {
			c.violate("where names %v as a holder of %v, which it is not", p, found.Revision)
		}
	}
	for _, p := range had {
		if newest.Revision.After(found.Revision) || found.Revision == newest.Revision && !slices.Contains(found.Holders, p.id) {
			return "where", fmt.Errorf("it does not say that %v holds %v: %v", p, newest.Revision, found.Missing)
		}
	}
	return "where", nil
}

func (c *contest) status(client *client, t *task) (string, error) {
	status, err := c.surveyor(client).Status(t)
	if err != nil {
		return "status", err
	}
	if status.State == survey.Damaged {
		c.violate("nothing is lost or out of reach, but the verdict is damaged: %v", status.Reasons)
	}
	for _, ref := range c.truth.saved {
		lacks := func(p *peer) bool { return p.liar == nil && !p.entry(ref).Held }
		if c.mustSucceed && status.State == survey.OK && !c.truth.pruned(ref) && slices.ContainsFunc(c.members(ref.Block), lacks) {
			c.violate("the verdict is ok, though a member lacks %v", ref.Revision)
		}
	}
	c.note("verdict "+string(status.State), status.Reasons)
	return "status", nil
}

// endInDisaster takes every honest member or its disk away. Whatever the liars say, the verdict must never be ok, and must come to be damaged.
func (c *contest) endInDisaster() {
	if len(c.truth.saved) == 0 {
		return
	}
	c.redraw()
	wiped, due := c.chance(0.5), c.now
	for _, p := range c.members(c.blocks[0]) {
		switch {
		case p.liar != nil:
		case wiped:
			c.swapDisk("wipe", p, c.newDisk())
			due = c.now + handoverBound
		default:
			p.stop(false)
		}
	}
	c.note("disaster", wiped)
	c.mustSucceed = true
	for damaged := false; !damaged && len(c.result.Violations) == 0; c.runFor(3 * time.Second) {
		c.call(c.newcomer(), func(client *client, t *task) (string, error) {
			overdue := c.now >= due
			status, err := c.surveyor(client).Status(t)
			if err != nil {
				return "status", err
			}
			c.note("verdict "+string(status.State), status.Reasons)
			if damaged = status.State == survey.Damaged; status.State == survey.OK || overdue && !damaged {
				c.violate("no honest member can serve what was saved, but the verdict is %s: %v", status.State, status.Reasons)
			}
			return "status", nil
		})
	}
}

func (c *contest) judgeForgeries() {
	for _, p := range c.truth.provable {
		if c.madeUp[p.ID] {
			c.violate("%v can be proven, though a revoked writer made it up", p.Revision)
		}
	}
}

// An ackCount is the link of one write. It notes who has acknowledged what.
type ackCount struct {
	rpc.Link
	acks     []rpc.Answer
	first    proof.Revision // that the write has signed
	proposed proof.Revision // the highest that the write itself has signed; a rival may finish it higher, with the same key
}

func (l *ackCount) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if r, ok := request.(*wire.Propose); ok && r.Proposal.Revision.After(l.proposed) {
		l.first, l.proposed = cmp.Or(l.first, r.Proposal.Revision), r.Proposal.Revision
	}
	l.Link.Ask(to, request, timeout)
}

func (l *ackCount) Next(until time.Time) (rpc.Answer, bool) {
	a, ok := l.Link.Next(until)
	if ack, isAck := a.Reply.(*wire.Ack); isAck && ack.Open && rpc.Is[*wire.Publish](a.Request) {
		l.acks = append(l.acks, a)
	}
	return a, ok
}

// members returns how many have acknowledged a revision in any one term.
func (l *ackCount) members(ref proof.Ref) (most int) {
	members := make(map[proof.Term][]proof.Key)
	for _, a := range l.acks {
		term := a.Reply.(*wire.Ack).Term
		if a.Request.(*wire.Publish).Proof.Proposal.Ref() == ref && !slices.Contains(members[term], a.From.ID) {
			members[term] = append(members[term], a.From.ID)
			most = max(most, len(members[term]))
		}
	}
	return most
}
