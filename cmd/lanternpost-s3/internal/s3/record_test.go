package s3

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

func TestTheChecksumsOfPartsAreKeptOnlyIfTheyFit(t *testing.T) {
	for _, c := range []struct {
		parts, bytes int
		kept         bool
	}{{3, 32, true}, {1024, 32, true}, {1025, 32, false}, {maxSummedParts, 8, true}, {maxParts, 4, false}} {
		r := &record{Key: strings.Repeat("\x01", maxKeyBytes), Modified: now(), Checksum: checksum{Algorithm: "SHA256"}}
		r.Removes = make([]archive.VersionID, archive.MaxRemovals)
		var parts []*record
		for i := range c.parts {
			r.Parts = append(r.Parts, run{1, 5<<30 - int64(i)})
			parts = append(parts, &record{Checksum: checksum{Value: base64.StdEncoding.EncodeToString(fmt.Appendf(nil, "%0*d", c.bytes, i))}})
		}
		r.keepPartSums(parts)
		data, err := r.encode()
		if err != nil {
			t.Fatal(err)
		}
		r, _ = parseRecord(&client.Block{Data: data})
		page := r.listParts("1", new(int32(1)))
		if part := page.Parts[0]; !page.IsTruncated || page.NextPartNumberMarker != 2 || *part.Size != 5<<30-1 || value(part.ChecksumSHA256) == parts[1].Checksum.Value != c.kept {
			t.Errorf("of %d parts, the second page is %+v", c.parts, page)
		}
		if last := r.listParts(fmt.Sprint(c.parts-1), nil); last.IsTruncated || len(last.Parts) != 1 || r.checksumOf(0, 1).Value != "" {
			t.Errorf("of %d parts, the last page is %+v", c.parts, last)
		}
	}
}

func TestTheMostPartsOfDifferingSizesFitInARecord(t *testing.T) {
	r := &record{Key: strings.Repeat("\x01", maxKeyBytes), Modified: now()}
	r.Removes = make([]archive.VersionID, archive.MaxRemovals)
	for i := range int64(maxParts) {
		r.Parts = append(r.Parts, run{1, 5<<30 - i})
	}
	data, err := r.encode()
	if err != nil {
		t.Fatal(err)
	}
	if back, err := parseRecord(&client.Block{Data: data}); err != nil || !slices.Equal(back.Parts, r.Parts) || !back.Modified.Equal(r.Modified) {
		t.Errorf("it comes back otherwise: %v", err)
	}
}
