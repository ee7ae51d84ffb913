package s3

import (
	"bytes"
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3response"

	"lanternpost.org/lanternpost/client"
)

// versionsAfter returns an object's versions, and how many of them come no later than a marker. The marker's own version may have been
// deleted since, but stays in the log until it is erased. After that nothing shows where the listing was, and to guess could list a version twice.
func (g *gateway) versionsAfter(name, marker string) (versions []stated, passed int, _ error) {
	for _, hidden := range []bool{false, true} {
		history, _, err := g.history(name, client.LogOptions{Hidden: hidden})
		if err != nil {
			return nil, 0, err
		}
		at := indexOfVersion(history, marker)
		if !hidden {
			versions = undeleted(slices.Clone(history))
		}
		if at >= 0 || len(versions) == 0 {
			older := make(map[string]bool)
			for _, v := range history[at+1:] {
				older[v.Version.String()] = true
			}
			for passed < len(versions) && !older[versions[passed].Version.String()] {
				passed++
			}
			return versions, passed, nil
		}
	}
	return nil, 0, invalid("The key has no such version to go on after. List it from its start.")
}

// entryPattern finds the entries of a listing of versions. A key cannot pass for a tag, since XML escapes it.
var entryPattern = regexp.MustCompile(`(?s)<DeleteMarker>.*?</DeleteMarker>|<Version>.*?</Version>`)

// interleave puts the entries of a reply in the order of the listing. The front end sends all markers apart from all versions.
func interleave(reply []byte, markers []bool) []byte {
	byKind := make(map[bool][][]byte)
	for _, entry := range entryPattern.FindAll(reply, -1) {
		isMarker := bytes.HasPrefix(entry, []byte("<DeleteMarker>"))
		byKind[isMarker] = append(byKind[isMarker], entry)
	}
	rest := entryPattern.ReplaceAll(reply, nil)
	end := bytes.LastIndex(rest, []byte("</"))
	ordered := slices.Clone(rest[:end])
	for _, isMarker := range markers {
		ordered, byKind[isMarker] = append(ordered, byKind[isMarker][0]...), byKind[isMarker][1:]
	}
	return append(ordered, rest[end:]...)
}

// logsAtOnce is how many keys' histories a listing reads at a time.
const logsAtOnce = 32

func (g *gateway) ListObjectVersions(ctx context.Context, in *s3.ListObjectVersionsInput) (out s3response.ListVersionsResult, err error) {
	defer g.translate(&err)
	if _, err := g.freshBucket(*in.Bucket); err != nil {
		return out, err
	}
	l := &listing{bucket: *in.Bucket, prefix: value(in.Prefix), delimiter: value(in.Delimiter), after: value(in.KeyMarker), room: value(in.MaxKeys)}
	x, owner, last := exchangeOf(ctx), &types.Owner{ID: &g.owner}, stated{}
	add := func(versions []stated, from int) {
		for i := from; i < len(versions) && l.admit(versions[i].Key); i++ {
			v, key, id := versions[i], x.listed(&versions[i].Key), new(versions[i].versionID())
			if last, x.markers = v, append(x.markers, v.Marker); v.Marker {
				out.DeleteMarkers = append(out.DeleteMarkers, s3response.DeleteMarkerEntry{Key: key, VersionId: id, IsLatest: new(i == 0), LastModified: &v.Modified, Owner: owner})
				continue
			}
			out.Versions = append(out.Versions, s3response.ObjectVersion{
				Key: key, VersionId: id, IsLatest: new(i == 0), LastModified: &v.Modified, Owner: owner, ETag: &v.ETag, Size: &v.size,
				StorageClass: types.ObjectVersionStorageClassStandard, ChecksumAlgorithm: []types.ChecksumAlgorithm{v.Checksum.Algorithm}, ChecksumType: v.Checksum.Type,
			})
		}
	}
	if id := value(in.VersionIdMarker); id != "" && strings.HasPrefix(l.after, l.prefix) && l.common(l.after) == "" {
		versions, passed, err := g.versionsAfter(g.objectName(l.bucket, l.after), id)
		if err != nil {
			return out, err
		}
		add(versions, passed)
	}

	// Each key has a version at least, so a page of keys is enough. Their histories are read only as far as the page has room.
	keys, objects := *l, make(map[string]string)
	var items []string // keys and common prefixes
	err = g.walk(&keys, true, func(current stated) error {
		if keys.admit(current.Key) {
			items, objects[current.Key] = append(items, current.Key), current.at.name
		}
		return nil
	})
	if err != nil {
		return out, err
	}
	items = append(items, keys.prefixes...)
	slices.Sort(items)
	for some := range slices.Chunk(items, logsAtOnce) {
		histories := make([][]stated, len(some))
		err := each(len(some), func(i int) (err error) {
			if name, ok := objects[some[i]]; ok && !l.truncated {
				histories[i], err = g.versions(name)
			}
			return err
		})
		if err != nil {
			return out, err
		}
		for i, item := range some {
			if _, ok := objects[item]; ok {
				add(histories[i], 0)
			} else if l.admit(item) {
				l.prefixes = append(l.prefixes, item)
			}
		}
	}
	if keys.truncated && !l.truncated {
		l.truncated, l.last = true, keys.last
	}

	out.Name, out.MaxKeys, out.VersionIdMarker, out.IsTruncated = in.Bucket, in.MaxKeys, in.VersionIdMarker, &l.truncated
	out.Prefix, out.Delimiter, out.KeyMarker, out.NextKeyMarker = x.listed(&l.prefix), x.listed(unlessZero(l.delimiter)), x.listed(&l.after), x.listed(l.next())
	if out.CommonPrefixes = x.listedPrefixes(l.prefixes); l.truncated && last.record != nil && last.Key == l.last {
		out.NextVersionIdMarker = new(last.versionID())
	}
	return out, nil
}
