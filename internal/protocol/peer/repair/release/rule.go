package release

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A member that does not take a copy may be slow, busy, full or away, and the only honest one. It may also be a liar who never will.
// So a holder that cannot keep the copy gives that member maxChances sweeps. With the public timers, those outlast
// the stewards' wait for a silent member, and fill one whose line has an eighth of 1 Mbit/s to spare.
const maxChances = 8

// mayGo is the rule of release. After the grace, a stray may go if every member has answered for it, and t of those have the term open.
// A holder that is pressed does without the members who have missed that very stray in maxChances sweeps, but never without the t.
func (h *handoff) mayGo(stray wire.Holding, open int, answered func(member proof.Key) bool) bool {
	if !h.ripe || open < h.r.Genesis.Threshold {
		return false
	}
	awaited := 0
	for _, m := range h.route.Charter.Members {
		if !answered(m.ID) && !(h.didItsPart(stray.Ref, m.ID) && h.miss(stray, m.ID) && h.pressed) {
			awaited++
		}
	}
	return awaited == 0
}

// didItsPart reports false if it may be the holder's own haste or disk that has kept a member from answering for a stray.
func (h *handoff) didItsPart(ref proof.Ref, member proof.Key) bool {
	asked := h.pressed || slices.ContainsFunc(h.asked, func(c proof.Contact) bool { return c.ID == member }) // see worthAsking
	return asked && !h.unstored && !slices.ContainsFunc(h.takers, func(t *taker) bool { return slices.Contains(t.unread, ref) })
}

// miss notes that a member has let a chance to answer for a stray go by, and reports whether that is one too many.
func (h *handoff) miss(stray wire.Holding, member proof.Key) bool {
	key := chanceOf(stray, member)
	if !slices.Contains(h.missed[stray.Ref], key) {
		h.missed[stray.Ref] = append(h.missed[stray.Ref], key)
	}
	return h.grace.chances[key]+max(h.grace.worth, 1) > maxChances
}

// beginSweep settles how many chances a sweep counts for: none if it comes before a whole rest, and usually one.
// A liar can draw sweeps out. If two in a row have been very long, each counts for more, so that the wait is about three graces, but never under two sweeps.
func (g *grace) beginSweep(now time.Time, rest, length time.Duration) {
	gap := now.Sub(g.swept)
	if g.worth = 0; gap >= rest {
		g.worth = uint8(max(maxChances*min(gap, g.gap, 3*length)/(3*length), 1))
		g.swept, g.gap = now, min(gap, g.age)
	}
}

// countChances must come after the page has been judged.
func (h *handoff) countChances() {
	for _, keys := range h.missed {
		for _, key := range keys {
			h.grace.chances[key] = min(h.grace.chances[key]+h.grace.worth, maxChances)
		}
	}
}

// chances counts the sweeps in which t members have answered for a stray, and one member has not.
// So a holder that is paused, cut off or unable to read counts nothing. To forget a count can only put a release off.
type chances map[chanceKey]uint8

// A chanceKey stands for a stray and a member. It is short, since there may be millions. Those of one stray sort close together.
type chanceKey uint64

func chanceOf(stray wire.Holding, member proof.Key) chanceKey {
	sum := proof.Digest("lanternpost/chance", &stray, &member)
	copy(sum[:2], stray.Ref.Hash[:])
	return chanceKey(binary.BigEndian.Uint64(sum[:]))
}

// maxSavedChances bounds the counts that outlast a restart, since the disk may be nearly full.
const maxSavedChances = 16 << 10

type savedCount struct {
	key   chanceKey
	count uint8
}

func (m *savedCount) Code(c *codec.Coder) {
	codec.Uint(c, &m.key)
	codec.Uint(c, &m.count)
}

// first returns up to n counts. They are the same each time, so that those strays get to go however often the holder restarts.
func (m chances) first(n int) (saved []savedCount) {
	for _, key := range slices.Sorted(maps.Keys(m))[:min(n, len(m))] {
		saved = append(saved, savedCount{key, m[key]})
	}
	return saved
}
