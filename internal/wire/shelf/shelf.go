// Package shelf keeps blocks that are listed together in a bounded number of cohorts, however large the network is.
//
// A block's id is the hash of its name, so a listing must usually ask every cohort. But where a program chooses the names, it can end each
// with the first number that makes the id fall in one of a few narrow spans. Those spans are a shelf, and the rest of such a name is its stem.
// Peers know nothing of this. docs/spec/folders.md has the rule, and journal/catalogue.md the reasons.
package shelf

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// These begin the stems that have shelves. For the last three, each next part of the path has a shelf of its own.
const (
	Labels  = record.ReservedPrefix + "labels/"
	Buckets = "s3.buckets/"
	Objects = "s3/"
	Uploads = "s3.uploads/"
	Parts   = "s3.parts/"
)

// MaxParts is the highest number of a part of an upload.
const MaxParts = 10_000

// PartStem returns the stem of one part of the upload with an id.
func PartStem(id string, number int) string { return fmt.Sprintf("%s%s/%05d", Parts, id, number) }

// A shelf with more spans holds more and takes more writes, and its names are quicker to work out. One with fewer is quicker to list.
var kinds = []struct {
	prefix  string
	divided bool
	bits    uint8 // there are two to this power of spans
}{{Labels, false, 2}, {Buckets, false, 2}, {Objects, true, 7}, {Uploads, true, 2}, {Parts, true, 4}}

const (
	// spanBits puts each span in one cohort in networks of up to 65,536 cohorts.
	spanBits = 16
	// mark stands between a stem and its number.
	mark = " #"
	// AfterNumbers, appended to a stem, comes just after all of that stem's names.
	AfterNumbers = " $"
)

// A shelf is the ids whose first spanBits end with the same bits as a pattern. So its spans lie evenly among the cohorts.
type shelf struct {
	pattern uint16
	fixed   uint8 // how many bits that is
}

func shelfOf(collection proof.Key, stem string) (_ shelf, ok bool) {
	for _, k := range kinds {
		rest, ok := strings.CutPrefix(stem, k.prefix)
		if ok && k.divided {
			_, rest, ok = strings.Cut(rest, "/")
		}
		if ok {
			id, fixed := proof.NewBlockID(collection, stem[:len(stem)-len(rest)]), spanBits-k.bits
			return shelf{binary.BigEndian.Uint16(id[:]) % (1 << fixed), fixed}, true
		}
	}
	return shelf{}, false
}

func (s shelf) spans() int { return 1 << (spanBits - s.fixed) }

// Spans returns where the blocks lie whose stems have a prefix, in order, or nil if those have no one shelf.
func Spans(collection proof.Key, prefix string) (spans []proof.Prefix) {
	s, ok := shelfOf(collection, prefix)
	for i := 0; ok && i < s.spans(); i++ {
		spans = append(spans, proof.Prefix{Bits: (uint64(i)<<s.fixed | uint64(s.pattern)) << (64 - spanBits), Len: spanBits})
	}
	return spans
}

// Names yields a stem's first name in each span of its shelf, in the order of their numbers. It yields none if the stem has no shelf.
func Names(collection proof.Key, stem string) iter.Seq[string] {
	return func(yield func(string) bool) {
		s, ok := shelfOf(collection, stem)
		if !ok {
			return
		}
		spanOf, seen, digits := spanFinder(collection, stem+mark), make(map[uint16]bool), make([]byte, 0, 20)
		for n := uint64(0); len(seen) < s.spans(); n++ {
			digits = strconv.AppendUint(digits[:0], n, 10)
			if span := spanOf(digits); span&(1<<s.fixed-1) == s.pattern && !seen[span] {
				if seen[span] = true; !yield(stem + mark + string(digits)) {
					return
				}
			}
		}
	}
}

// spanFinder returns a function that gives the first bits of [proof.NewBlockID] for a name's end, without hashing its start again.
func spanFinder(collection proof.Key, start string) func(end []byte) uint16 {
	h, id := sha256.New(), make([]byte, 0, sha256.Size)
	h.Write([]byte("lanternpost/block\x00" + string(collection[:]) + start))
	state, _ := h.(encoding.BinaryMarshaler).MarshalBinary() // SHA-256 can always save its state, and take that back
	restore := h.(encoding.BinaryUnmarshaler).UnmarshalBinary
	return func(end []byte) uint16 {
		_ = restore(state)
		h.Write(end)
		return binary.BigEndian.Uint16(h.Sum(id))
	}
}

// Name returns the first of a stem's [Names], or the stem itself if it has no shelf.
func Name(collection proof.Key, stem string) string {
	for name := range Names(collection, stem) {
		return name
	}
	return stem
}

// Stem returns a name without its number. One that cannot be on a shelf is its own stem.
func Stem(name string) string {
	if stem, marked := strings.CutSuffix(strings.TrimRight(name, "0123456789"), mark); marked && !strings.HasSuffix(name, mark) {
		if _, ok := shelfOf(proof.Key{}, stem); ok {
			return stem
		}
	}
	return name
}

// Moved returns what a block of one collection is called in another. Only a name that is on its shelf changes.
func Moved(name string, from, to proof.Key) string {
	if stem := Stem(name); from != to && stem != name {
		next, stop := iter.Pull(Names(to, stem))
		defer stop()
		for old := range Names(from, stem) {
			if moved, _ := next(); old == name {
				return moved
			} else if !strings.HasPrefix(stem, Labels) { // nothing else goes by a later name than its first
				break
			}
		}
	}
	return name
}
