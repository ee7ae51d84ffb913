package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A ledger writes the oldest format that holds its state, so that a steward can go back
// to the release before for as long as the level has not been raised.
const (
	formatOfLevel4 = 6
	formatOfLevels = 7 // has the levels after the network, and each later level's sections at its end
)

const unlimited = math.MaxInt32 // a list is still no longer than its input

// ErrSnapshot reports a snapshot that cannot be restored.
var ErrSnapshot = errors.New("bad ledger snapshot")

// Snapshot returns the state between two blocks. Ledgers that were fed the same
// blocks return the same bytes.
func (s *State) Snapshot() []byte { return slices.Concat(s.Freeze()()...) }

// cohortsPerPiece makes pieces of about two megabytes, so that no large buffer is grown and copied.
const cohortsPerPiece = 1024

// Freeze is Snapshot in two steps, so that blocks need wait only for the first. The function that it returns gives the
// snapshot in pieces, and may run during later blocks. It is left the cohorts, which are nine tenths of the bytes.
func (s *State) Freeze() func() [][]byte {
	im := image{
		State: s, version: formatOfLevels, network: s.genesis.Network,
		successions: s.Successions(), kept: s.history.inUse(), directory: *s.editor.Table(),
	}
	if s.levels == (record.Levels{Now: record.Level4}) {
		im.version = formatOfLevel4
	}
	im.banned = slices.SortedFunc(maps.Keys(s.memory.banned), proof.Key.Compare)
	im.seated = slices.Collect(s.within(proof.Prefix{}))
	const bytesPerPeer, bytesPerCohort = 384, 192 // about; to grow these buffers would take longer than to fill them
	head := codec.Append(make([]byte, 0, bytesPerPeer*len(s.roll)), section(im.codeHead))
	tail := codec.Append(make([]byte, 0, bytesPerCohort*len(s.cohorts)), section(im.codeTail))
	frozen := make([]cohort, len(im.seated))
	for i, c := range im.seated { // charters and lines are never changed in place
		frozen[i] = *c
		frozen[i].seats = slices.Clone(c.seats)
	}
	return func() [][]byte {
		pieces := [][]byte{binary.AppendUvarint(head, uint64(len(frozen)))}
		var piece []byte
		for some := range slices.Chunk(frozen, cohortsPerPiece) {
			piece = piece[:0]
			for i := range some {
				piece = codec.Append(piece, &some[i])
			}
			pieces = append(pieces, slices.Clone(piece))
		}
		return append(pieces, tail)
	}
}

// A section is a part of a snapshot.
type section func(*codec.Coder)

func (s section) Code(c *codec.Coder) { s(c) }

// Restore returns the ledger that a snapshot was taken of. It checks that the
// parts fit together, not that they are true: [State.Hash] is one of them.
func Restore(g *proof.Genesis, snapshot []byte) (*State, error) {
	im := image{State: New(g)}
	im.levels.Now = record.Level4 // unless the snapshot names one
	err := codec.Decode(snapshot, &im)
	switch {
	case im.version != formatOfLevel4 && im.version != formatOfLevels:
		err = fmt.Errorf("format version %d, but this program reads versions %d and %d", im.version, formatOfLevel4, formatOfLevels)
	case im.network != g.Network:
		err = proof.ErrNetwork
	case im.Level().Supported() != nil:
		return nil, im.Level().Supported()
	case err == nil:
		err = im.index()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrSnapshot, err)
	}
	return im.State, nil
}

// An image is a state with lists in place of its maps and pointers.
type image struct {
	*State
	version     int
	network     proof.Hash
	successions []proof.Succession
	kept        []keptEpoch
	banned      []proof.Key
	seated      []*cohort
	directory   directory.Table
}

func (im *image) Code(c *codec.Coder) {
	im.codeHead(c)
	codePointers(c, &im.seated, unlimited)
	im.codeTail(c)
}

func (im *image) codeHead(c *codec.Coder) {
	codec.Uint(c, &im.version)
	im.network.Code(c)
	if im.version != formatOfLevel4 {
		im.levels.Code(c)
	}
	im.hash.Code(c)
	codec.Uint(c, &im.clock.now)
	codec.Uint(c, &im.clock.up)
	im.calendar.Code(c)
	codec.Uint(c, &im.history.epochs)
	codec.List(c, &im.history.frontier, 64)
	c.Require(len(im.history.frontier) == bits.OnesCount64(uint64(im.history.epochs)), "history of the wrong size")
	epochLog := &im.history.epochLog
	codec.List(c, &epochLog.Volumes, unlimited)
	codec.List(c, &epochLog.Latest, record.VolumeEpochs-1)
	c.Require(proof.Term(len(epochLog.Volumes)*record.VolumeEpochs+len(epochLog.Latest)) == im.history.epochs, "an epoch log of the wrong size")
	codec.ListFunc(c, &im.kept, unlimited, func(k *keptEpoch) {
		k.Epoch.Code(c)
		k.path.Code(c)
	})
	codec.List(c, &im.successions, unlimited)
	im.council.Code(c)
	im.beacon.Code(c)
	codec.List(c, &im.invitations.inviters, record.MaxInviters)
	codePointers(c, &im.invitations.known, unlimited)
	codec.Uint(c, &im.invitations.sweptAt)
	codec.Uint(c, &im.invitations.swept)
	codec.List(c, &im.banned, unlimited)
	codec.Uint(c, &im.memory.horizon)
	codePointers(c, &im.roll, unlimited)
	codec.Uint(c, &im.outage.phase)
	codec.Uint(c, &im.outage.since)
	codec.Uint(c, &im.outage.until)
	codec.Uint(c, &im.outage.dawn)
	codec.Uint(c, &im.queues[ordinary].free)
	codec.Uint(c, &im.queues[pressing].free)
	codec.Uint(c, &im.depth)
	c.Require(im.depth <= proof.MaxPrefixBits, "prefixes too long")
	codec.Uint(c, &im.resizeAt)
}

func (im *image) codeTail(c *codec.Coder) {
	im.directory.Code(c)
	im.editionPath.Code(c)
	codePointers(c, &im.registry.byVersion, unlimited)
	for event := range record.Events {
		codec.List(c, &im.reports.kept[event], maxReports)
		codec.Uint(c, &im.reports.counts[event])
	}
	codec.Uint(c, &im.reports.acknowledged)
	codec.Uint(c, &im.reports.accepted)
	im.cases.Code(c)
	im.silences.code(c, (*proof.Key).Code)
	im.turns.code(c, (*proof.Key).Code)
	im.waits.code(c, (*proof.Prefix).Code)
	im.dates.code(c, (*proof.Prefix).Code)
	if im.Level() >= record.Level5 {
		im.codeLevel5(c)
	}
	if im.Level() >= record.Level6 {
		im.codeLevel6(c)
	}
	if im.Level() >= record.Level7 {
		im.codeLevel7(c)
	}
	if im.Level() >= record.Level8 {
		im.leaps.Code(c)
	}
}

// codeLevel5 codes the state that level 5 has added, which is zero when a network is raised to it.
// What it adds to peers or cohorts is coded here too, by a loop over im.roll or im.seated.
func (im *image) codeLevel5(c *codec.Coder) {
	im.codeHorizons(c)
	im.spills.Code(c)
}

// codeLevel6 is the like for level 6.
func (im *image) codeLevel6(c *codec.Coder) {
	for _, p := range im.roll {
		codec.Uint(c, &p.returnedAt)
		codec.Uint(c, &p.backoff.wait)
		codec.Uint(c, &p.backoff.until)
		c.Bool(&p.backoff.grown)
	}
}

// codeLevel7 is the like for level 7.
func (im *image) codeLevel7(c *codec.Coder) {
	for _, cl := range im.registry.byVersion {
		cl.Guard.Code(c)
	}
	im.codeShares(c)
	im.invitations.clock.Code(c)
}

// index rebuilds what a snapshot leaves out.
func (im *image) index() error {
	im.history.kept, im.editor = im.kept, directory.NewEditor(&im.directory)
	if im.Level() >= record.Level8 {
		im.indexLeaps()
	}
	for _, id := range im.banned {
		im.memory.banned[id] = struct{}{}
	}
	for _, cl := range im.registry.byVersion {
		im.registry.byOwner[cl.Owner] = cl
		im.history.use(cl.Epoch, +1)
	}
	if err := errors.Join(im.verifier.Follow(im.successions), im.indexPeers(), im.indexCohorts()); err != nil {
		return err
	}
	if !reindex(&im.silences, im.peers) || !reindex(&im.turns, im.peers) ||
		!reindex(&im.waits, im.cohorts) || !reindex(&im.dates, im.cohorts) {
		return errors.New("a timer belongs to nothing")
	}
	return nil
}

func (im *image) indexPeers() error {
	for _, p := range im.roll {
		if im.peers[p.ID] != nil {
			return fmt.Errorf("peer %s is listed twice", p.ID.Short())
		}
		im.peers[p.ID] = p
		im.byID.add(p)
		im.count(p, +1)
	}
	im.pool.rebuild(im.roll, im.pointsFor)
	return nil
}

func (im *image) indexCohorts() error {
	var end uint64 // of the ids covered so far
	for k, c := range im.seated {
		prefix := c.prefix()
		end += 1 << (64 - prefix.Len)
		if prefix.Len > proof.MaxPrefixBits || prefix.Bits+1<<(64-prefix.Len) != end || (end == 0) != (k == len(im.seated)-1) {
			return errors.New("the cohorts do not cover every id once")
		}
		if n := im.genesis.CohortSize; len(c.seats) != n || len(c.charter.Members) != n {
			return fmt.Errorf("cohort %v has the wrong size", prefix)
		}
		for i, m := range c.charter.Members {
			c.seats[i].peer = im.peers[m.ID]
			if c.seats[i].peer == nil {
				return fmt.Errorf("cohort %v seats a stranger", prefix)
			}
		}
		im.install(c)
	}
	return nil
}

// reindex reports whether every key of a is known, once.
func reindex[K comparable, T ~int64, V any](a *agenda[K, T], known map[K]*V) bool {
	a.index = make(map[K]int, len(a.entries))
	for i, e := range a.entries {
		if known[e.key] != nil {
			a.index[e.key] = i
		}
	}
	return len(a.index) == len(a.entries)
}

func codePointers[T any, P interface {
	*T
	codec.Value
}](c *codec.Coder, list *[]*T, limit int) {
	codec.ListFunc(c, list, limit, func(e **T) {
		if *e == nil {
			*e = new(T)
		}
		P(*e).Code(c)
	})
}

func (a *agenda[K, T]) code(c *codec.Coder, key func(*K, *codec.Coder)) {
	codec.ListFunc(c, &a.entries, unlimited, func(e *entry[K, T]) {
		key(&e.key, c)
		codec.Uint(c, &e.at)
	})
}

func (cl *council) Code(c *codec.Coder) {
	codec.ListFunc(c, &cl.serials, unlimited, func(s *serial) {
		s.steward.Code(c)
		codec.Uint(c, &s.kind)
		codec.Uint(c, &s.last)
	})
	codePointers(c, &cl.motions, unlimited)
	codec.Optional(c, &cl.next)
}

func (b *beacon) Code(c *codec.Coder) {
	b.seed.Code(c)
	codec.Uint(c, &b.round)
	codec.Uint(c, &b.renewed)
	c.Bool(&b.spent)
	c.Bool(&b.collecting)
	codec.Uint(c, &b.closesAt)
	for i := range b.shares {
		b.shares[i].Code(c)
	}
}

func (p *peer) Code(c *codec.Coder) {
	p.Peer.Code(c)
	codec.Uint(c, &p.silentTo)
	codec.Uint(c, &p.silentAt)
	codec.Uint(c, &p.rekeyAt)
	codec.List(c, &p.handing, unlimited)
	p.sponsor.Code(c)
	codec.Uint(c, &p.granted)
	codec.Uint(c, &p.round)
	p.lot.Code(c)
	codec.Uint(c, &p.away.began)
	codec.Uint(c, &p.away.ended)
	codec.Uint(c, &p.away.longest)
	codec.Uint(c, &p.away.longestAt)
	codec.List(c, &p.vacated, unlimited)
	codec.Uint(c, &p.forfeitedAt)
	codec.Uint(c, &p.restedAt)
	codec.Uint(c, &p.changed)
	codec.ListFunc(c, &p.convictions, proof.MaxSigners, func(cv *conviction) {
		cv.steward.Code(c)
		codec.Uint(c, &cv.at)
	})
	codec.Uint(c, &p.absolved)
}

func (co *cohort) Code(c *codec.Coder) {
	if co.charter == nil {
		co.charter = new(Charter)
	}
	co.charter.Code(c)
	codePointers(c, &co.past, record.MaxPast)
	codec.ListFunc(c, &co.seats, proof.MaxSigners, func(st *seat) {
		codec.Uint(c, &st.since)
		codec.Uint(c, &st.until)
		c.Bool(&st.forced)
		c.Bool(&st.bare)
		codec.ListFunc(c, &st.line, maxLine, func(h *holder) {
			h.id.Code(c)
			codec.Uint(c, &h.came)
			codec.Uint(c, &h.until)
			codec.Uint(c, &h.left)
		})
	})
	codec.Uint(c, &co.ready)
	codec.Uint(c, &co.whole)
	codec.Uint(c, &co.readyAt)
	codec.Uint(c, &co.exhausted)
	co.search.Code(c)
	c.Bool(&co.abandoned)
	codec.Uint(c, &co.writtenOffTo)
	co.stall.Code(c)
	c.Bool(&co.moved)
	codec.Uint(c, &co.settles)
	codec.Uint(c, &co.vacancyAt)
	codec.Uint(c, &co.need)
	codec.Uint(c, &co.turn)
}

func (w *stopwatch) Code(c *codec.Coder) {
	codec.Uint(c, &w.since)
	codec.Uint(c, &w.before)
}

func (ch *Charter) Code(c *codec.Coder) {
	ch.Charter.Code(c)
	ch.Path.Code(c)
}

func (cl *Collection) Code(c *codec.Coder) {
	cl.Collection.Code(c)
	codec.Uint(c, &cl.Epoch)
	cl.Path.Code(c)
}
