package s3

import (
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

// A record is one revision of an object, an upload or a part. Its exported fields are kept as JSON.
type record struct {
	Key      string    `json:"key"`
	Version  string    `json:"version,omitempty"`
	Marker   bool      `json:"marker,omitempty"`  // this version deletes the object
	Removes  string    `json:"removes,omitempty"` // an earlier version that is gone from now on
	Modified time.Time `json:"modified"`
	ETag     string    `json:"etag,omitempty"`
	Checksum checksum  `json:"checksum,omitzero"`
	Parts    []run     `json:"parts,omitempty"`
	Upload   string    `json:"upload,omitempty"` // that it was completed from

	Headers  map[string][]byte `json:"headers,omitempty"` // by the names of headerFields; a header need not be UTF-8
	Metadata map[string][]byte `json:"metadata,omitempty"`
	Tags     map[string]string `json:"tags,omitempty"`

	size    int64
	content archive.Content
	block   *client.Block
}

// A run is some parts of one size.
type run struct {
	Count int32 `json:"n"`
	Size  int64 `json:"size"`
}

type checksum struct {
	Algorithm types.ChecksumAlgorithm `json:"algorithm"`
	Type      types.ChecksumType      `json:"type"`
	Value     string                  `json:"value,omitempty"`
}

// now is as exact as S3's headers are, so that a listing and a HEAD agree.
func now() time.Time { return time.Now().UTC().Truncate(time.Second) }

func (r *record) encode() ([]byte, error) {
	meta, err := json.Marshal(r)
	if len(meta) > archive.MaxMetaBytes {
		return nil, s3err.GetMetadataTooLargeErr(len(meta), archive.MaxMetaBytes)
	}
	return (&archive.Object{Meta: meta, Content: r.content}).Encode(), err
}

func parseRecord(b *client.Block) (*record, error) {
	o, err := archive.ParseObject(b.Data)
	r := &record{size: o.Size(), content: o.Content, block: b}
	if err = errors.Join(err, json.Unmarshal(o.Meta, r)); err != nil {
		return nil, fmt.Errorf("%w: the block %q is no S3 object: %v", archive.ErrFormat, b.Proof.Proposal.Name, err)
	}
	return r, nil
}

// confirmTries is how often an answer is asked for before its caveat counts.
const confirmTries = 3

// confirmed calls ask again while its error is a caveat that may pass.
func confirmed[T any](ask func() (T, error)) (answer T, err error) {
	for try := 1; ; try++ {
		answer, err = ask()
		if caveat, _ := errors.AsType[client.Caveat](err); !caveat.Unconfirmed || caveat.Gap || try == confirmTries {
			return answer, err
		}
		time.Sleep(time.Duration(try) * 100 * time.Millisecond)
	}
}

func isAbsent(err error) bool {
	return errors.Is(err, client.ErrAbsent) && !errors.Is(err, client.ErrGap) && !errors.Is(err, client.ErrRefused)
}

// newestBlock returns a block's newest revision, confirmed, or nil if it is confirmed to have none or to be deleted.
func (g *gateway) newestBlock(name string) (*client.Block, error) {
	b, err := g.blocks.Get(g.ctx, name, client.GetOptions{Strict: true})
	if isAbsent(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return b, b.Caveat(client.GetOptions{}).Err()
}

// newest is newestBlock for a record.
func (g *gateway) newest(name string) (*record, error) {
	b, err := g.newestBlock(name)
	if b == nil || err != nil {
		return nil, err
	}
	return parseRecord(b)
}

type revisionOf struct {
	name     string
	revision proof.Revision
}

// base returns the last part of the name, which is that of a bucket, an upload or a part.
func (r revisionOf) base() string { return path.Base(shelf.Stem(r.name)) }

func (g *gateway) read(at revisionOf) (*record, error) {
	b, err := g.blocks.WithoutFloors().Get(g.ctx, at.name, client.GetOptions{Revision: at.revision, AnyHolder: true, Hidden: true})
	if err != nil {
		return nil, err
	}
	return parseRecord(b)
}

// describe is read without the content, from memory if it can be. The result must not be changed.
func (g *gateway) describe(at revisionOf) (*record, error) {
	if r, ok := g.records.Get(at); ok {
		return r, nil
	}
	r, err := g.read(at)
	if err != nil {
		return nil, err
	}
	const overheadBytes = 1024
	bytes := overheadBytes + r.block.Size
	if !r.content.HasChunks() {
		bytes -= int(r.size)
	}
	r.content, r.block = archive.Content{}, nil
	g.records.Put(at, r, bytes)
	return r, nil
}

// page returns a page of names that every cohort of their shelf has confirmed.
func (g *gateway) page(o client.ListOptions) (*client.Listing, error) {
	o.Within = shelf.Spans(g.blocks.Collection(), o.Prefix)
	for {
		page, err := confirmed(func() (*client.Listing, error) {
			page, err := g.blocks.List(g.ctx, o)
			if err != nil {
				return nil, err
			}
			return page, page.Caveat.Err()
		})
		if err != nil {
			return nil, err
		}
		// A block that somebody has put by hand lies on the shelf only by chance.
		page.Entries = slices.DeleteFunc(page.Entries, func(e client.Entry) bool { return shelf.Stem(e.Name) == e.Name })
		if o.After = page.Next; len(page.Entries) > 0 || page.Next == "" {
			return page, nil
		}
	}
}

// names yields every block with a prefix. An error is the last thing that it yields.
func (g *gateway) names(prefix, after string) iter.Seq2[revisionOf, error] {
	return func(yield func(revisionOf, error) bool) {
		for more := true; more; {
			page, err := g.page(client.ListOptions{Prefix: prefix, After: after})
			if err != nil {
				yield(revisionOf{}, err)
				return
			}
			for _, e := range page.Entries {
				if !yield(revisionOf{e.Name, e.Revision}, nil) {
					return
				}
			}
			after, more = page.Next, page.Next != ""
		}
	}
}

// firstNames returns at most so many of those.
func (g *gateway) firstNames(prefix, after string, limit int) (list []revisionOf, _ error) {
	for at, err := range g.names(prefix, after) {
		if err != nil {
			return nil, err
		} else if list = append(list, at); len(list) == limit {
			break
		}
	}
	return list, nil
}

func (g *gateway) describeAll(list []revisionOf) ([]*record, error) {
	records := make([]*record, len(list))
	return records, each(len(list), func(i int) (err error) {
		records[i], err = g.describe(list[i])
		return err
	})
}
