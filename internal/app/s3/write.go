package s3

import (
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"time"
	"unicode/utf8"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// nullVersion is the id of what is written while a bucket keeps no versions. Each takes the place of the last.
const nullVersion = "null"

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

// A write makes a new version of one object.
type write struct {
	*gateway
	bucketName, name     string
	ifMatch, ifNoneMatch *string

	// These are as the write last read them.
	current  *record        // nil if there is none
	revision proof.Revision // of that, or of a tombstone
	reserved proof.Revision // the tombstone that this write has left, if any
	doubt    error          // lost terms may have held something later
}

// beginWrite reads the object, and fails if the conditions do not hold, so that no body is stored in vain.
func (g *gateway) beginWrite(bucket, key string, ifMatch, ifNoneMatch *string) (*write, error) {
	if !utf8.ValidString(key) {
		return nil, s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	w := &write{gateway: g, bucketName: bucket, name: g.objectName(bucket, key), ifMatch: ifMatch, ifNoneMatch: ifNoneMatch}
	return w, w.look()
}

func (w *write) isConditional() bool { return w.ifMatch != nil || w.ifNoneMatch != nil }

func (w *write) look() error {
	b, err := w.blocks.Get(w.ctx, w.name, client.GetOptions{Strict: true, WithDeleted: true})
	w.current, w.revision, w.doubt = nil, value(b).Revision, nil
	switch {
	case errors.Is(err, client.ErrGap) && !w.isConditional(): // a write is what ends a gap
		w.doubt = err
	case err != nil && !isAbsent(err):
		// If only the bytes are lost, the object can still be replaced.
		b, again := w.blocks.Get(w.ctx, w.name, client.GetOptions{Strict: true, NoBytes: true})
		if again != nil || w.isConditional() {
			return err
		}
		w.revision = b.Revision
	case err == nil && !b.Deleted:
		if w.current, err = parseRecord(b); err != nil && w.isConditional() { // what is no object can still be replaced or deleted
			return err
		}
	}
	return backend.EvaluateObjectPutPreconditions(value(w.current).ETag, w.ifMatch, w.ifNoneMatch, w.current != nil && !w.current.Marker)
}

// reserve leaves a tombstone under a name that has no revision. That tells a sweep whose the chunks are, if the write never ends.
func (w *write) reserve() {
	if w.revision.IsZero() && w.doubt == nil {
		defer w.turns.take(w.name, true)()
		if b, err := w.blocks.Delete(w.ctx, w.name, client.PutOptions{IfUnwritten: true}); err == nil {
			w.revision, w.reserved = b.Revision, b.Revision
		}
	}
}

// commit makes r the newest version, and returns its id, if the bucket shows those.
func (w *write) commit(r *record) (version string, err error) {
	defer w.turns.take(w.name, w.isConditional() || r.content.HasChunks())()
	again := false
	err = untilUnopposed(func() error {
		if again {
			if err := w.look(); err != nil {
				return err
			}
		}
		if again || w.doubt != nil {
			if err := w.archive.ConfirmContent(w.ctx, r.content); err != nil {
				return err
			}
		}
		again = true
		version, err = w.save(r)
		return err
	})
	return version, err
}

func (w *write) save(r *record) (version string, _ error) {
	settings := w.bucket
	if !w.revision.IsZero() {
		settings = w.freshBucket
	}
	b, err := settings(w.bucketName)
	if err != nil {
		return "", err
	}
	var o client.PutOptions
	if w.isConditional() || r.content.HasChunks() && w.doubt == nil {
		o = client.PutOptions{IfRevision: w.revision, IfUnwritten: w.revision.IsZero()}
	}
	switch r.Version, r.Modified = nullVersion, now(); b.Versioning {
	case types.BucketVersioningStatusEnabled:
		r.Version = rand.Text()
		version = r.Version
	case "":
		if w.revision != w.reserved { // to erase that would take another revision, and free nothing
			o.PruneThrough = w.revision
		}
	}
	return version, w.saveRecord(w.name, r, o)
}
