// Package reclaim gives back the space of what has been deleted or pruned.
//
// A block is erased by its own orders. A chunk is a block that others name, and is erased only when no revision names it
// that still exists, hidden or not. A sweep makes sure of that in this order:
//
//  1. It orders the chunk deleted, which destroys nothing, and has t members confirm that this order has stood for the retention.
//  2. It writes a revision of each block that may come to name the chunk: the owner of its space, and those enrolled for that. That is the fence.
//  3. It reads all revisions of all blocks again, and marks what they name.
//  4. It erases the chunk if it is unmarked, on condition that the order is still its newest revision.
//
// Writers keep two rules. They rely on a chunk only if they have written it, or a confirmed read has shown it as the newest
// revision. And they commit on condition of the very revision that they read before that. So a writer that saw the chunk before the order
// has committed before the fence, and is marked, or conflicts. One that looked later has written the chunk again, above the order.
//
// A writer that names chunks outside its own space enrols first, so it is either fenced or looks later than the order.
//
// No step depends on a later one, so a crash leaves only garbage. See journal/freeing-space.md.
package reclaim

import (
	"errors"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A Collection is where the blocks are.
type Collection interface {
	// Names lists the blocks whose names have a prefix, deleted or not, with their pasts, and says whether all cohorts confirm that.
	Names(prefix string) (names []wire.Named, confirmed bool, err error)
	// Unfinished returns writes that members have voted for, and that may never be finished. It may leave any out.
	Unfinished() []*proof.Proposal
	// Log returns all of a block's revisions, newest first, and its cohort's gap. It fails unless the cohort confirms them.
	Log(name string) ([]proof.Verified, proof.Gap, error)
	// Write saves a change on condition that its Parent is the newest revision, or if that is zero, that there is none.
	// Unless the change is a tombstone, it gets the content of the revision from. The first half of its ID is to be made random.
	Write(name string, change proof.Change, from proof.Revision) error
	// Bury saves a tombstone above its Parent, with no condition, which would first have to finish what is pending.
	Bury(name string, change proof.Change) error
	// Permit returns nil if t members would vote for a tombstone with this change.
	Permit(name string, change proof.Change) error
	// Each calls f for all from 0 up to n, perhaps concurrently.
	Each(n int, f func(i int))
}

// OrEmpty turns the result of [quorum.Client.Log] into that of [Collection.Log], for which an absent block is no failure.
func OrEmpty(log []proof.Verified, gap proof.Gap, err error) ([]proof.Verified, proof.Gap, error) {
	if !errors.Is(err, quorum.ErrAbsent) {
		return log, gap, err
	} else if errors.Is(err, quorum.ErrGap) {
		gap.To = ^proof.Term(0)
	}
	return nil, gap, nil
}

// A Layout says how blocks name chunks. Its methods are those of client.Layout, which describes them.
type Layout interface {
	Chunk(name string) (id, space string)
	Space(name string) string
	Begun() ([]string, error)
	Enrolled(space string) ([]string, error)
	TrustsListing() bool
	Holds(name string, revision proof.Revision) (bool, error)
	Walker() func(name string, revision proof.Revision, size int, visit func(id string)) (space string, err error)
}

// OldSpaces is for a [Layout] in which earlier releases have placed chunks otherwise.
type OldSpaces interface {
	// OldSpace returns the space that those gave to a name, whose newest revision was then after.
	OldSpace(name string, after proof.Revision) string
	// IsShared reports whether a space is that of no one name, so that its chunks are never freed.
	IsShared(space string) bool
}

// A Result is what a sweep has done, and left.
type Result struct {
	FreedBytes   int64      // as a quota counts them
	WaitingBytes int64      // what a later sweep can free
	Next         proof.Time // about when that first has something to do; zero if nothing waits
	Kept         []Doubt
}

// A Doubt is why something was left alone.
type Doubt struct {
	Name string
	Why  error
}

// fence is the HideBelow of a revision that is written only to be there. It is below every revision.
var fence = proof.Revision{Seq: 1}

// A tag is the half of an order's write id that says whose chunk it deletes. That is needed once the last manifest has been erased.
type tag [8]byte

func tagOf(name string) tag { return tag(new(proof.ContentRoot([]byte(name)))[:]) }
