package s3

import (
	"cmp"
	"context"
	"encoding/base64"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3response"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/shelf"
)

// A listing fills one page of any kind of list of a bucket's keys.
type listing struct {
	bucket, prefix, delimiter string
	after                     string // a key or a common prefix
	room                      int32

	prefixes  []string
	last      string // the key or common prefix that was last admitted
	truncated bool
}

// admit reports whether the page has room for one more item, which has a key.
func (l *listing) admit(key string) bool {
	if l.truncated = l.room == 0; !l.truncated {
		l.room, l.last = l.room-1, key
	}
	return !l.truncated
}

// next returns where the next page begins, or nil if there is none.
func (l *listing) next() *string {
	if !l.truncated {
		return nil
	}
	return &l.last
}

// common returns the common prefix that a key falls under, if any.
func (l *listing) common(key string) string {
	if rest, ok := strings.CutPrefix(key, l.prefix); ok && l.delimiter != "" {
		if before, _, found := strings.Cut(rest, l.delimiter); found {
			return l.prefix + before + l.delimiter
		}
	}
	return ""
}

// walk visits, in order, the keys that fall under no common prefix, and notes those prefixes, until the page is full.
func (g *gateway) walk(l *listing, withMarkers bool, visit func(stated) error) error {
	names := objectsOf(l.bucket)
	prefix, _ := shelf.Escape(l.prefix)
	after, cut := shelf.Escape(l.after)
	if !cut {
		after += shelf.AfterNumbers
	}
	o := client.ListOptions{Prefix: names + prefix, After: names + after, Limit: int(l.room) + 1}
	passed := l.common(l.after) // the common prefix that has been dealt with
	for more := l.room > 0 || l.last != ""; more && !l.truncated; o.Limit = client.DefaultListLimit {
		if stem, cut := shelf.Escape(passed); passed != "" && !cut {
			o.After = max(o.After, names+stem+afterAll)
		}
		batch, next, err := g.batch(o)
		if err != nil {
			return err
		}
		o.After, more = next, next != ""
		for i := 0; i < len(batch) && !l.truncated; i++ {
			if key, _ := shelf.KeyIn(batch[i].at.name); passed != "" && l.common(key) == passed {
				continue
			} else if batch[i].record == nil {
				if err := g.describeSome(batch, l.ahead(batch, i)); err != nil {
					return err
				}
			}
			v := batch[i]
			switch common := l.common(v.Key); {
			case v.Key <= l.after || !strings.HasPrefix(v.Key, l.prefix) || v.Marker && !withMarkers:
			case common == "":
				err = visit(v)
			case common != passed && l.admit(common):
				l.prefixes, passed = append(l.prefixes, common), common
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// ahead returns the objects of a batch that are best read together with one that the listing needs.
// A common prefix needs only its first key, unless that is a delete marker. So the more markers it has shown, the more of it is read at once.
func (l *listing) ahead(batch []stated, needed int) (wanted []int) {
	const growth = 4
	commonOf := func(i int) string {
		key, _ := shelf.KeyIn(batch[i].at.name)
		return l.common(key)
	}
	for end, items := 0, 0; end < len(batch) && items <= max(int(l.room), callsAtOnce); {
		start, common := end, commonOf(end)
		for end++; common != "" && end < len(batch) && commonOf(end) == common; {
			end++
		}
		if end <= needed {
			continue
		}
		unread := start
		for unread < end && (unread < needed || batch[unread].record != nil && batch[unread].Marker) {
			unread++
		}
		if unread < end && batch[unread].record == nil {
			for i := unread; i < min(end, unread+1+growth*(unread-start)); i++ {
				wanted = append(wanted, i)
			}
		}
		items++
	}
	return wanted
}

func (g *gateway) describeSome(batch []stated, wanted []int) error {
	return each(len(wanted), func(i int) (err error) {
		batch[wanted[i]].record, err = g.describe(batch[wanted[i]].at)
		return err
	})
}

// batch returns a page of objects in the order of their keys, and where the next begins. It reads only those whose names do not show their keys.
func (g *gateway) batch(o client.ListOptions) (batch []stated, next string, _ error) {
	var wanted []int
	for cut := true; cut; { // keys that are too long for their names come in the order of their hashes, so it never stops among those
		page, err := g.page(o)
		if err != nil {
			return nil, "", err
		}
		for _, e := range page.Entries {
			if _, cut = shelf.KeyIn(e.Name); cut {
				wanted = append(wanted, len(batch))
			}
			batch = append(batch, stated{at: revisionOf{e.Name, e.Revision}})
		}
		o.After, next = page.Next, page.Next
		if cut = cut && next != ""; cut {
			stem := func(v stated) string {
				whole := shelf.Stem(v.at.name)
				return whole[:max(len(whole)-shelf.HashDigits, 0)]
			}
			last := stem(batch[len(batch)-1])
			if first := slices.IndexFunc(batch, func(v stated) bool { return stem(v) == last }); first > 0 {
				batch, next, cut = batch[:first], batch[first-1].at.name, false
				wanted = slices.DeleteFunc(wanted, func(i int) bool { return i >= first })
			}
		}
	}
	err := g.describeSome(batch, wanted)
	if len(wanted) > 0 {
		keyOf := func(v stated) string {
			key, _ := shelf.KeyIn(v.at.name)
			return cmp.Or(value(v.record).Key, key)
		}
		slices.SortStableFunc(batch, func(a, b stated) int { return strings.Compare(keyOf(a), keyOf(b)) })
	}
	return batch, next, err
}

func (g *gateway) listObjects(x *exchange, l *listing, withOwner bool) (objects []s3response.Object, err error) {
	defer g.translate(&err)
	err = g.walk(l, false, func(v stated) error {
		o := s3response.Object{
			Key: x.listed(&v.Key), ETag: &v.ETag, Size: &v.size, LastModified: &v.Modified, StorageClass: types.ObjectStorageClassStandard,
			ChecksumAlgorithm: []types.ChecksumAlgorithm{v.Checksum.Algorithm}, ChecksumType: v.Checksum.Type,
		}
		if withOwner {
			o.Owner = &types.Owner{ID: &g.owner}
		}
		if l.admit(v.Key) {
			objects = append(objects, o)
		}
		return nil
	})
	return objects, err
}

func (g *gateway) ListObjects(ctx context.Context, in *s3.ListObjectsInput) (s3response.ListObjectsResult, error) {
	l := &listing{bucket: *in.Bucket, prefix: value(in.Prefix), delimiter: value(in.Delimiter), after: value(in.Marker), room: value(in.MaxKeys)}
	x := exchangeOf(ctx)
	objects, err := g.listObjects(x, l, true)
	return s3response.ListObjectsResult{
		Name: in.Bucket, Prefix: x.listed(unlessZero(l.prefix)), Delimiter: x.listed(unlessZero(l.delimiter)), Marker: x.listed(unlessZero(l.after)), MaxKeys: in.MaxKeys,
		Contents: objects, CommonPrefixes: x.listedPrefixes(l.prefixes), IsTruncated: &l.truncated, NextMarker: x.listed(l.next()),
	}, err
}

func (g *gateway) ListObjectsV2(ctx context.Context, in *s3.ListObjectsV2Input) (s3response.ListObjectsV2Result, error) {
	token, err := base64.RawURLEncoding.DecodeString(value(in.ContinuationToken)) // since XML cannot carry every key
	if err != nil {
		return s3response.ListObjectsV2Result{}, invalid("That continuation token is not from this server.")
	}
	l := &listing{bucket: *in.Bucket, prefix: value(in.Prefix), delimiter: value(in.Delimiter), after: max(value(in.StartAfter), string(token)), room: value(in.MaxKeys)}
	x := exchangeOf(ctx)
	objects, err := g.listObjects(x, l, value(in.FetchOwner))
	return s3response.ListObjectsV2Result{
		Name: in.Bucket, Prefix: x.listed(unlessZero(l.prefix)), Delimiter: x.listed(unlessZero(l.delimiter)), MaxKeys: in.MaxKeys,
		StartAfter: x.listed(unlessZero(value(in.StartAfter))), ContinuationToken: unlessZero(value(in.ContinuationToken)),
		Contents: objects, CommonPrefixes: x.listedPrefixes(l.prefixes), KeyCount: new(int32(len(objects) + len(l.prefixes))),
		IsTruncated: &l.truncated, NextContinuationToken: unlessZero(base64.RawURLEncoding.EncodeToString([]byte(value(l.next())))),
	}, err
}
