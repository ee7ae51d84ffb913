package s3

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

// A record is one revision of an object, an upload or a part. What its head does not have is kept as JSON.
type record struct {
	archive.ObjectHead `json:"-"`
	Modified           time.Time `json:"-"` // the head's date

	Key      string   `json:"key"`
	ETag     string   `json:"etag,omitempty"`
	Checksum checksum `json:"checksum,omitzero"`
	Parts    runs     `json:"parts,omitempty"`
	Closed   bool     `json:"aborted,omitempty"` // an upload that takes no more parts, and can no longer be completed

	Headers  map[string][]byte `json:"headers,omitempty"` // by the names of headerFields; a header need not be UTF-8
	Metadata map[string][]byte `json:"metadata,omitempty"`
	Tags     map[string]string `json:"tags,omitempty"`

	size    int64
	content archive.Content
	block   *client.Block
	writer  proof.Key // of the block; only describe sets it
}

// A run is some parts of one size.
type run struct {
	Count int32
	Size  int64
}

// runs are kept as varints in base 64, so that 10,000 parts of differing sizes fit in a block.
type runs []run

func (rs runs) MarshalText() ([]byte, error) {
	var packed []byte
	for _, r := range rs {
		packed = binary.AppendUvarint(binary.AppendUvarint(packed, uint64(r.Count)), uint64(r.Size))
	}
	return base64.RawStdEncoding.AppendEncode(nil, packed), nil
}

func (rs *runs) UnmarshalText(text []byte) error {
	packed, err := base64.RawStdEncoding.AppendDecode(nil, text)
	for from := bytes.NewReader(packed); from.Len() > 0 && err == nil; {
		count, noCount := binary.ReadUvarint(from)
		size, noSize := binary.ReadUvarint(from)
		*rs, err = append(*rs, run{int32(count), int64(size)}), cmp.Or(noCount, noSize)
	}
	return err
}

type checksum struct {
	Algorithm types.ChecksumAlgorithm `json:"algorithm"`
	Type      types.ChecksumType      `json:"type"`
	Value     string                  `json:"value,omitempty"`
}

// now is as exact as S3's headers are, so that a listing and a HEAD agree.
func now() time.Time { return time.Now().UTC().Truncate(time.Second) }

// dateAfter returns the date of a version that follows another. It is never earlier, or a condition on a date would miss the change.
// It is later only if some clock says so, since a second for each write would take a busy key far into the future.
func dateAfter(previous, own, clients time.Time) time.Time {
	if !own.Before(previous) {
		return own
	} else if clients.After(previous) {
		return previous.Add(time.Second)
	}
	return previous
}

// maxSkew is how far S3 lets the clocks of a client and a server differ.
const maxSkew = 15 * time.Minute

// credibleDate returns the date that the next version must not precede, if any. A stamp shows when a revision existed
// already. A date far beyond that came from a fast clock, and to follow it would date every later version in the future.
func (r *record) credibleDate() time.Time {
	if r == nil {
		return time.Time{}
	} else if stamp := r.block.Proof.Stamp; stamp != nil && r.Modified.After(stamp.Anchor.Epoch.Time.Std().Add(maxSkew)) {
		return time.Time{}
	}
	return r.Modified
}

func (r *record) encode() ([]byte, error) {
	meta, err := json.Marshal(r)
	if len(meta) > archive.MaxMetaBytes {
		return nil, s3err.GetMetadataTooLargeErr(len(meta), archive.MaxMetaBytes)
	}
	r.Date = proof.Time(r.Modified.UnixMilli())
	return (&archive.Object{ObjectHead: r.ObjectHead, Meta: meta, Content: r.content}).Encode(), err
}

var errNoObject = errors.New("no S3 object")

func parseRecord(b *client.Block) (*record, error) {
	o, err := archive.ParseObject(b.Data)
	r := &record{ObjectHead: o.ObjectHead, Modified: o.Date.Std().UTC(), size: o.Size(), content: o.Content, block: b}
	if errors.Is(err, archive.ErrNewerFormat) {
		return nil, err
	} else if err = errors.Join(err, json.Unmarshal(o.Meta, r)); err != nil {
		return nil, fmt.Errorf("%w: the block %q is %w: %v", archive.ErrFormat, b.Proof.Proposal.Name, errNoObject, err)
	}
	// A grant limits the names that its key writes, and not what the blocks say. So an object's key is the one in its name.
	name := value(b.Proof).Proposal.Name
	if rest, isObject := strings.CutPrefix(name, shelf.Objects); isObject {
		bucket, _, _ := strings.Cut(rest, "/")
		if key, cut := shelf.KeyIn(name); !cut {
			r.Key = key
		} else if shelf.ObjectStem(bucket, r.Key) != shelf.Stem(name) {
			return nil, fmt.Errorf("%w: the block %q is %w: it has another name's key", archive.ErrFormat, name, errNoObject)
		}
	}
	return r, nil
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
	size := overheadBytes + r.block.Size
	if !r.content.HasChunks() {
		size -= int(r.size)
	}
	r.content, r.block, r.writer = archive.Content{}, nil, r.block.Proof.Proposal.Writer()
	g.records.Put(at, r, size)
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
