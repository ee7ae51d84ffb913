package s3

import (
	"slices"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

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
