package archive

import (
	"errors"
	"fmt"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/shelf"
)

// A grant limits the names that a writer may use, and not what it says in their blocks.
func TestNoObjectStandsInForAnotherKeyOfItsBucket(t *testing.T) {
	a, m := newArchive()
	put := func(stem string, data []byte) {
		_, err := a.blocks.Put(t.Context(), shelf.Name(m.Collection(), stem), data, client.PutOptions{})
		check(t, err)
	}
	object := func(key string) []byte {
		return (&Object{Meta: fmt.Appendf(nil, `{"key":%q}`, key), Content: Content{inline: []byte("bytes")}}).Encode()
	}
	put(shelf.Buckets+"maps", []byte("{}"))
	put(shelf.ObjectStem("maps", "old deed"), object("old deed"))
	if f, err := a.OpenBucket(t.Context(), "s3/maps", true); err != nil || f.Files != 1 {
		t.Fatalf("a sound bucket gives %+v, %v", f, err)
	}
	put(shelf.ObjectStem("maps", "incoming/letter"), object("old deed"))
	if _, err := a.OpenBucket(t.Context(), "s3/maps", true); !errors.Is(err, ErrFormat) {
		t.Errorf("with an object that claims another's key, it gives %v", err)
	}
}
