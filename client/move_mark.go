package client

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"lanternpost.org/lanternpost/proof"
)

// A move keeps no state but the ids of its writes. Each id has two random bytes, and then a seal, a [trace] and a [place].
// These are the offsets at which they begin.
const sealAt, traceAt, placeAt = 2, 5, 8

// newMark returns the id for a move's write. It is none of those that are taken, if any other is left.
func newMark(oldNetwork proof.Hash, kind seal, at place, t trace, taken map[proof.WriteID]bool) (id proof.WriteID) {
	rand.Read(id[:sealAt])
	copy(id[traceAt:], t[:])
	binary.BigEndian.PutUint64(id[placeAt:], uint64(at))
	for range 1 << (8 * sealAt) {
		binary.BigEndian.PutUint16(id[:], binary.BigEndian.Uint16(id[:])+1)
		if id = kind.on(id, oldNetwork); !taken[id] {
			break
		}
	}
	return id
}

// placeIn returns the place of the revision that a write is a copy of, if a move from that network has made it.
func placeIn(id proof.WriteID, oldNetwork proof.Hash) (_ place, ok bool) {
	return place(binary.BigEndian.Uint64(id[placeAt:])), plainSeal.isOn(id, oldNetwork) || doubtSeal.isOn(id, oldNetwork)
}

// A seal marks a write as a move's.
type seal string

const (
	plainSeal seal = "lanternpost/move"
	doubtSeal seal = "lanternpost/move-in-doubt" // only an earlier release wrote this one, on copies from a cohort that was unsure
)

func (s seal) isOn(id proof.WriteID, oldNetwork proof.Hash) bool { return id == s.on(id, oldNetwork) }

// on returns id with the hash that tells it from a random one, and from that of a move from another network.
func (s seal) on(id proof.WriteID, oldNetwork proof.Hash) proof.WriteID {
	hash := sha256.Sum256(slices.Concat([]byte(s), oldNetwork[:], id[:sealAt], id[traceAt:]))
	copy(id[sealAt:traceAt], hash[:])
	return id
}

// A place is the number of an old revision in 63 bits: its term, and then its seq. If those do not fit,
// it has the bit inexact, and a part of the revision's hash instead of the seq, which leaves more room for the term.
type place uint64

const (
	inexact  = 1 << 63
	seqBits  = 41 // an honest seq is the term's age in microseconds, and this holds 25 days
	hashBits = 23
)

func placeOf(r *Remnant) place { return placeOfRef(r.Ref()) }

func placeOfRef(ref proof.Ref) place {
	term, seq := uint64(ref.Revision.Term), ref.Revision.Seq
	if term < inexact>>seqBits && seq < 1<<seqBits {
		return place(term<<seqBits | seq)
	}
	return place(inexact | min(term, inexact>>hashBits-1)<<hashBits | binary.BigEndian.Uint64(ref.Hash[:])%(1<<hashBits))
}

func (p place) term() uint64 {
	if p&inexact != 0 {
		return uint64(p&^inexact) >> hashBits
	}
	return uint64(p) >> seqBits
}

// compare orders places as their revisions are ordered. It returns 0 where the places do not show which is the newer.
func (p place) compare(o place) int {
	if p.term() != o.term() || p&o&inexact != 0 {
		return cmp.Compare(p.term(), o.term())
	}
	return cmp.Compare(p, o)
}

// A trace stands for an old revision together with those that had been moved before it. So whichever revision
// a prune leaves as the oldest says which old ones have gone with it. It is zero in a write that came late.
type trace [placeAt - traceAt]byte

func traceOf(before tally, r *Remnant) trace {
	own := r.Ref().Hash
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(own[:], uint64(before)))
	return trace(hash[:])
}

func traceIn(id proof.WriteID) trace { return trace(id[traceAt:]) }

// A tally stands for a set of old revisions. It leaves out those that were never saved.
type tally uint64

func tallyOf(r *Remnant) tally {
	if hash := r.Ref().Hash; !r.Unsaved {
		return tally(binary.BigEndian.Uint64(hash[:]))
	}
	return 0
}

func (t tally) with(r *Remnant) tally    { return t + tallyOf(r) }
func (t tally) without(r *Remnant) tally { return t - tallyOf(r) }
