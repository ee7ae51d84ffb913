package s3

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/versity/versitygw/s3err"

	"lanternpost.org/lanternpost/client"
)

// An object's newest revision always describes its current version. An older version is the newest revision that has its id,
// unless a later one removes that id, or is a tombstone.

// A stated version is a record without its content, and where that is.
type stated struct {
	*record
	at revisionOf
}

// versions returns an object's versions, newest first.
func (g *gateway) versions(name string) (versions []stated, _ error) {
	log, err := confirmed(func() ([]*client.Block, error) {
		log, err := g.blocks.Log(g.ctx, name)
		if err != nil {
			return nil, err
		}
		return log, client.LogCaveat(log).Err()
	})
	if err != nil && !isAbsent(err) {
		return nil, err
	}
	var list []revisionOf
	for i := 0; i < len(log) && !log[i].Deleted; i++ {
		list = append(list, revisionOf{name, log[i].Revision})
	}
	records, err := g.describeAll(list)
	if err != nil {
		return nil, err
	}
	settled := make(map[string]bool)
	for i, r := range records {
		if !settled[r.Version] {
			versions = append(versions, stated{r, list[i]})
		}
		settled[r.Version], settled[r.Removes] = true, true
	}
	return versions, nil
}

var versionPattern = regexp.MustCompile(`^(|` + nullVersion + `|[0-9A-Z]{26,})$`)

func checkVersion(id string) error {
	if !versionPattern.MatchString(id) {
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgVersionId, id)
	}
	return nil
}

func indexOfVersion(versions []stated, id string) int {
	return slices.IndexFunc(versions, func(v stated) bool { return v.Version == id })
}

// version returns one version of an object, or without an id the current one. It may be a delete marker.
func (g *gateway) version(bucket, key, id string) (*record, error) {
	if !utf8.ValidString(key) {
		return nil, s3err.GetAPIError(s3err.ErrInvalidURI)
	} else if err := checkVersion(id); err != nil {
		return nil, err
	}
	name := g.objectName(bucket, key)
	switch current, err := g.newest(name); {
	case err != nil || current != nil && current.Version == cmp.Or(id, current.Version):
		return current, err
	case id == "":
		return nil, s3err.GetAPIError(s3err.ErrNoSuchKey)
	}
	versions, err := g.versions(name)
	if i := indexOfVersion(versions, id); i >= 0 {
		return g.read(versions[i].at)
	} else if err != nil {
		return nil, err
	}
	return nil, s3err.GetNoSuchVersionErr(key, id)
}

// shownVersion returns a version's id, unless its bucket has never kept versions.
func (g *gateway) shownVersion(bucket string, r *record) *string {
	if b, _ := g.bucket(bucket); r.Version == nullVersion && value(b).Versioning == "" {
		return nil
	}
	return &r.Version
}

// removeVersion drops a version for good, and returns it, or nil if there is none. Permit may refuse.
// It prunes all that is older than the oldest version left.
func (g *gateway) removeVersion(name, id string, permit func(*record) error) (removed *record, _ error) {
	defer g.turns.take(name, true)()
	err := untilUnopposed(func() error {
		versions, err := g.versions(name)
		i := indexOfVersion(versions, id)
		if removed = nil; i < 0 {
			return err
		} else if err := permit(versions[i].record); err != nil {
			return err
		}
		newest := versions[0].at.revision
		o := client.PutOptions{IfRevision: newest}
		if removed = versions[i].record; i == len(versions)-1 {
			o.PruneThrough = versions[i].at.revision
		}
		if versions = slices.Delete(versions, i, i+1); len(versions) <= 1 {
			o.PruneThrough = newest
		}
		if len(versions) == 0 {
			_, err := g.blocks.Delete(g.ctx, name, o)
			return err
		}
		current, err := g.read(versions[0].at)
		if err != nil {
			return err
		}
		current.Removes = id
		return g.saveRecord(name, current, o)
	})
	return removed, err
}

func (g *gateway) saveRecord(name string, r *record, o client.PutOptions) error {
	data, err := r.encode()
	if err == nil {
		_, err = g.blocks.Put(g.ctx, name, data, o)
	}
	return err
}

func (g *gateway) GetObjectTagging(_ context.Context, bucket, key, id string) (_ map[string]string, err error) {
	defer g.translate(&err)
	r, err := g.version(bucket, key, id)
	if err != nil {
		return nil, err
	}
	return r.Tags, r.errIfMarker(id)
}

// PutObjectTagging changes only the current version, since to state another again would make it the current one.
func (g *gateway) PutObjectTagging(_ context.Context, bucket, key, id string, tags map[string]string) (err error) {
	defer g.translate(&err)
	defer g.turns.take(g.objectName(bucket, key), true)()
	return untilUnopposed(func() error {
		r, err := g.version(bucket, key, id)
		if err != nil || r.Marker {
			return cmp.Or(err, value(r).errIfMarker(id))
		} else if id != "" {
			if current, err := g.version(bucket, key, ""); err != nil || current.Version != id {
				return cmp.Or[error](err, s3err.GetAPIError(s3err.ErrNotImplemented))
			}
		}
		r.Tags, r.Removes = tags, ""
		return g.saveRecord(g.objectName(bucket, key), r, client.PutOptions{IfRevision: r.block.Revision})
	})
}

func (g *gateway) DeleteObjectTagging(ctx context.Context, bucket, key, id string) error {
	return g.PutObjectTagging(ctx, bucket, key, id, nil)
}
