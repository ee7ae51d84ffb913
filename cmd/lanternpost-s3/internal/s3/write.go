package s3

import (
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"time"
	"unicode/utf8"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// maxRaces is how often a change begins again because another has come first.
const maxRaces = 12

func untilUnopposed(change func() error) (err error) {
	for lost := 1; ; lost++ {
		began := time.Now()
		if err = change(); !errors.Is(err, client.ErrConflict) || lost == maxRaces {
			return err
		}
		time.Sleep(mathrand.N(time.Duration(lost)*min(time.Since(began), time.Second) + 1))
	}
}

// untilDone is untilUnopposed for a change that may be made twice. A rival can leave its outcome unknown, and a second look settles that.
func untilDone(change func() error) error {
	if err := untilUnopposed(change); !errors.Is(err, client.ErrUnknown) {
		return err
	}
	return untilUnopposed(change)
}

func randomID() (id archive.VersionID) {
	rand.Read(id[:])
	return id
}

// A write changes one object.
type write struct {
	*gateway
	bucketName, name string
	version          archive.VersionID // that it will make
	condition        condition
	sealed           bool // the network is known to be at level 8, so that a write may go without a condition
	// stillWanted, if set, is asked after each read of the object, and the write is then made only on top of that.
	stillWanted func() error

	// These are as the write last read them.
	current  *record        // nil if there is none, or if it is not known
	revision proof.Revision // the newest that was found, even if it is a tombstone
	reserved proof.Revision // the tombstone that this write has left, if any
	gap      bool           // lost terms may have held something later
}

func checkKey(key string) error {
	if !utf8.ValidString(key) {
		return s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	return nil
}

func (g *gateway) newWrite(bucket, key string, c condition) *write {
	return &write{gateway: g, bucketName: bucket, name: g.objectName(bucket, key), version: randomID(), condition: c, sealed: g.isSealed()}
}

// beginWrite reads the object, and fails if the condition does not hold, so that no body is stored in vain.
func (g *gateway) beginWrite(bucket, key string, c condition) (*write, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	w := g.newWrite(bucket, key, c)
	return w, w.look()
}

// look reads the object, and judges the condition. A write that has none needs only a revision to follow. So it
// can replace an object that has a gap, which ends that, or one whose bytes are lost, or a block that is no object.
func (w *write) look() (unknown error) {
	b, unknown := w.lookup(w.name, false)
	if w.current = nil; unknown == nil && b != nil && !b.Deleted {
		w.current, unknown = parseRecord(b)
	}
	if w.condition != nil {
		if w.revision, w.gap = value(b).Revision, false; unknown != nil {
			return unknown
		}
		return w.condition(w.current)
	}
	if unknown != nil && b == nil {
		if b, unknown = w.lookup(w.name, true); unknown != nil && b == nil && !hasGap(unknown) {
			return unknown
		} else if b == nil && unknown != nil { // what the gap has left may be older than what this gateway has seen, and so may not be read
			b, _ = w.blocks.WithoutFloors().Get(w.ctx, w.name, client.GetOptions{NoBytes: true, WithDeleted: true})
		}
	}
	w.revision, w.gap = value(b).Revision, hasGap(unknown)
	return nil
}

// reserve leaves a tombstone under a name that has no revision. That tells a sweep whose the chunks are, if the write never ends.
func (w *write) reserve() error {
	if !w.revision.IsZero() || w.gap {
		return nil
	}
	defer w.turns.take(w.name, true)()
	b, err := w.blocks.Fence(w.lasting, w.name, client.PutOptions{IfUnwritten: true})
	if err == nil {
		w.revision, w.reserved = b.Revision, b.Revision
	} else if !errors.Is(err, client.ErrConflict) { // another's revision does as well
		return err
	}
	return nil
}

func (w *write) isExclusive(r *record) bool {
	return !w.sealed || w.condition != nil || w.stillWanted != nil || r.content.HasChunks()
}

// commit makes r the newest version. Uploaded says that all its chunks have been sent since the write began.
func (w *write) commit(r *record, uploaded bool) error {
	defer w.holdBucket(w.bucketName, false)()
	defer w.turns.take(w.name, w.isExclusive(r))()
	first := true
	return untilUnopposed(func() error {
		if !first {
			if err := w.look(); err != nil {
				return err
			}
		}
		uploaded, first = uploaded && first, false
		if w.stillWanted != nil {
			if err := w.stillWanted(); err != nil {
				return err
			}
		}
		b, err := w.settings()
		if err != nil {
			return err
		}
		return w.save(b, r, uploaded)
	})
}

// settings returns the bucket's. They are read after the object, so if they say that no versions are kept, none of the revisions seen is one.
func (w *write) settings() (*bucket, error) {
	if w.revision.IsZero() && !w.gap {
		return w.bucket(w.bucketName)
	}
	return w.freshBucket(w.bucketName)
}

func (w *write) save(b *bucket, r *record, uploaded bool) error {
	r.Version, r.Null, r.Modified = w.version, b.Versioning != types.BucketVersioningStatusEnabled, dateAfter(w.current.credibleDate(), now(), w.signedAt)
	c := archive.Commit{Name: w.name, Base: w.revision, Gap: w.gap, Uploaded: uploaded, Options: client.PutOptions{MakesRoom: r.Marker}}
	if b.Versioning == "" && w.revision != w.reserved { // to erase that would take another revision, and free nothing
		c.Options.PruneThrough = w.revision
	}
	if w.isExclusive(r) {
		return w.settle(w.commitRecord(r, c))
	}
	return w.putRecord(w.name, r, c.Options)
}

// commitRecord is the only way in which a record that has chunks is saved.
func (g *gateway) commitRecord(r *record, c archive.Commit) (err error) {
	if c.Data, err = r.encode(); err == nil {
		c.Options.Approve = g.isAwaited
		err = inTime(g.archive.Commit(g.ctx, c))
	}
	return err
}

// putRecord saves a record that has no chunks.
func (g *gateway) putRecord(name string, r *record, o client.PutOptions) error {
	data, err := r.encode()
	if err != nil {
		return err
	}
	return g.putBlock(name, data, o)
}

func (g *gateway) putBlock(name string, data []byte, o client.PutOptions) error {
	o.Approve, o.Enrolled = g.isAwaited, true // it has no chunks
	return inTime(g.blocks.Put(g.ctx, name, data, o))
}

func (g *gateway) deleteBlock(name string, o client.PutOptions) error {
	o.Approve = g.isAwaited
	return inTime(g.blocks.Delete(g.ctx, name, o))
}

// fenceBlock saves a tombstone that is no order.
func (g *gateway) fenceBlock(name string, o client.PutOptions) error {
	o.Approve = g.isAwaited
	return inTime(g.blocks.Fence(g.ctx, name, o))
}

// ifUnchanged is the condition that nothing has been written since the object was read.
func (w *write) ifUnchanged() client.PutOptions {
	unwritten := w.revision.IsZero()
	return client.PutOptions{IfRevision: w.revision, IfAbsent: unwritten, IfUnwritten: unwritten && !w.gap, AcrossGap: w.gap}
}

// bury deletes the object as it was read.
func (w *write) bury() error {
	o := w.ifUnchanged()
	o.PruneThrough = w.revision
	return w.deleteBlock(w.name, o)
}

// repeat saves the current version again, as it now is in r, on top of the revision that it was read from. That one names the same chunks.
func (g *gateway) repeat(name string, r *record, o client.PutOptions) error {
	r.Removes = nil
	return g.commitRecord(r, archive.Commit{Name: name, Base: r.block.Revision, Uploaded: true, Options: o})
}
