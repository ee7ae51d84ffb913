package s3

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"iter"
	"mime"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

// This file is what a public gateway does otherwise: it lets anybody read, writes nothing, and shows each folder as a bucket.

// wideSlash stands for each slash of a folder's name in that of its bucket, as in the links of the HTTP gateway.
const wideSlash = "\uff0f"

var errReadOnly = s3err.APIError{Code: "AccessDenied", Description: "This gateway is public, and only reads.", HTTPStatusCode: http.StatusForbidden}

// readPolicy is that of every bucket, by which the front end lets anonymous readers in.
const readPolicy = `{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Principal":"*","Action":["s3:Get*","s3:List*"],"Resource":["arn:aws:s3:::*"]}]}`

// handlePublic is [handle] for a read, which it makes anonymous whatever signature it has. No other request gets further.
func handlePublic(c fiber.Ctx) error {
	if c.Method() != http.MethodGet && c.Method() != http.MethodHead {
		c.RequestCtx().SetConnectionClose() // its body is not read
		return refuse(c, errReadOnly)
	}
	query := c.Request().URI().QueryArgs()
	var signing []string
	for key := range query.All() {
		if name := strings.ToLower(string(key)); name != "x-id" && name != "x-amz-checksum-mode" && isAmong(name, anyQueries) {
			signing = append(signing, string(key))
		}
	}
	for _, key := range signing {
		query.Del(key)
	}
	c.Request().Header.Del("Authorization")
	if targetOf(c.Path()) == onService { // no policy can allow that
		utils.ContextKeyAuthenticated.Set(c, true)
	}
	return handle(c)
}

// folder returns the folder that a bucket's name stands for, or nil if there is none.
func (g *gateway) folder(bucket string) (*archive.Folder, error) {
	name := strings.ReplaceAll(bucket, wideSlash, "/")
	b, err := g.newestBlock(name)
	if errors.Is(err, client.ErrBadInput) || err == nil && b == nil {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	f, err := g.archive.FolderIn(b)
	if errors.Is(err, archive.ErrFormat) && !errors.Is(err, archive.ErrNewerFormat) {
		return nil, nil
	}
	return f, err
}

// folderAt returns the newest revision of a bucket that is a folder, and nil for any other.
func (g *gateway) folderAt(name string) (*archive.Folder, error) {
	if !g.public {
		return nil, nil
	} else if b, err := g.bucket(name); err != nil || !b.isFolder {
		return nil, err
	}
	f, err := g.folder(name)
	if f == nil && err == nil {
		err = s3err.GetBucketErr(s3err.ErrNoSuchBucket, name)
	}
	return f, err
}

// recordOf returns a file as an object. Its ETag has the form of one from parts, so that no client takes it for an MD5.
func recordOf(f *archive.Folder, e archive.Entry) *record {
	r := &record{Key: e.Path, ETag: `"` + e.Tag() + `-1"`, Modified: e.Modified.UTC().Truncate(time.Second), size: e.Size}
	if r.Null = true; e.SHA256 != (archive.Digest{}) {
		r.Checksum = checksum{types.ChecksumAlgorithmSha256, types.ChecksumTypeFullObject, base64.StdEncoding.EncodeToString(e.SHA256[:])}
	}
	if kind, _, _ := strings.Cut(mime.TypeByExtension(path.Ext(e.Path)), ";"); kind != "" {
		r.Headers = map[string][]byte{"ContentType": []byte(kind)}
	}
	r.folder, r.file = f, e
	return r
}

func (g *gateway) fileIn(f *archive.Folder, key, version string) (*record, error) {
	e, err := f.Lookup(g.ctx, key)
	switch {
	case isAbsent(err), err == nil && (e.Kind != archive.File || e.Path != key):
		return nil, s3err.GetAPIError(s3err.ErrNoSuchKey)
	case err != nil:
		return nil, err
	case version != "" && version != "null":
		return nil, s3err.GetNoSuchVersionErr(key, version)
	}
	return recordOf(f, e), nil
}

// bytesOf yields some of the content of an object or a file.
func (g *gateway) bytesOf(ctx context.Context, r *record, from, to int64) iter.Seq2[[]byte, error] {
	if r.folder != nil {
		return r.folder.Read(ctx, r.file, from, to)
	}
	return g.archive.ReadContent(ctx, r.content, from, to)
}

var errWithheld = s3err.APIError{Code: "UnavailableForLegalReasons", Description: "The operator of this gateway withholds this.", HTTPStatusCode: http.StatusUnavailableForLegalReasons}

// checkAllowed refuses what the deny file lists.
func (g *gateway) checkAllowed(r *record) error {
	list, collection := g.policy.List(), g.blocks.Collection()
	switch {
	case !list.BearsOn(collection):
	case r.folder != nil && list.HasFile(collection, r.folder.Name, r.file),
		r.folder == nil && (list.HasPath(collection, r.block.Proof.Proposal.Name) || list.HasHash(archive.InlineDigest(r.block.Data))):
		return errWithheld
	}
	return nil
}

// walkFolder is [gateway.walk] below one of a folder's own. An index has each of those by itself, whereas S3 sorts whole keys.
func (g *gateway) walkFolder(l *listing, f *archive.Folder, dir archive.Entry, visit func(stated) error) error {
	keyOf := func(e archive.Entry) string {
		if e.Kind == archive.Dir {
			return e.Path + "/"
		}
		return e.Path
	}
	var wanted []archive.Entry
	for e, err := range f.List(g.ctx, dir) {
		if err != nil {
			return err
		}
		key := keyOf(e)
		leadsTo := func(other string) bool { return e.Kind == archive.Dir && strings.HasPrefix(other, key) }
		if e.Kind != archive.Link && (strings.HasPrefix(key, l.prefix) || leadsTo(l.prefix)) && (key > l.after || leadsTo(l.after)) {
			wanted = append(wanted, e)
		}
	}
	slices.SortFunc(wanted, func(a, b archive.Entry) int { return strings.Compare(keyOf(a), keyOf(b)) })
	for i := 0; i < len(wanted) && !l.truncated; i++ {
		var err error
		switch e, common := wanted[i], l.common(keyOf(wanted[i])); {
		case !utf8.ValidString(e.Path):
			return unsupported("This folder has a name that is not UTF-8, such as %q, which S3 cannot list.", e.Path)
		case common != "":
			if common != l.last && common != l.common(l.after) && l.admit(common) {
				l.prefixes = append(l.prefixes, common)
			}
		case e.Kind == archive.Dir:
			err = g.walkFolder(l, f, e, visit)
		default:
			err = visit(stated{record: recordOf(f, e)})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// withFolders adds to a page of buckets the folders that may belong on it. A bucket hides a folder of its name.
func (g *gateway) withFolders(in s3response.ListBucketsInput, buckets []s3response.ListAllMyBucketsEntry) ([]s3response.ListAllMyBucketsEntry, error) {
	if g.policy.Admit(g.blocks.Collection()) != nil {
		return nil, errWithheld
	}
	list, err := confirmed(func() (*archive.List, error) {
		list, err := g.archive.List(g.ctx, false)
		if list != nil {
			err = list.Doubts().Err()
		}
		return list, err
	})
	if err != nil {
		return nil, fmt.Errorf("list the folders: %w", err)
	}
	for _, f := range list.Folders {
		if name := strings.ReplaceAll(f.Name, "/", wideSlash); strings.HasPrefix(name, in.Prefix) && name > in.ContinuationToken {
			buckets = append(buckets, s3response.ListAllMyBucketsEntry{Name: name, BucketRegion: region, CreationDate: f.Date.Std().UTC()})
		}
	}
	slices.SortStableFunc(buckets, func(a, b s3response.ListAllMyBucketsEntry) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(buckets, func(a, b s3response.ListAllMyBucketsEntry) bool { return a.Name == b.Name }), nil
}
