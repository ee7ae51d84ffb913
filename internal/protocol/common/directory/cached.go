package directory

import (
	"crypto/sha256"
	"math"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
)

// A Cached is a replica as a client keeps it. Each short command loads that, so it has the newest term of each page beside the page,
// which spares decoding them all. Only the highest of those terms is signed, so a replica that is restored from it must not serve others.
type Cached Saved

func (s *Cached) Code(c *codec.Coder) {
	codec.ListFunc(c, &s.table.pages, record.MaxCells/pageCells, func(p **page) {
		var coded page
		if *p != nil {
			coded = **p
		}
		c.Bytes(&coded.encoded, math.MaxInt32)
		if codec.Uint(c, &coded.newest); c.Decoding() && coded.encoded != nil {
			coded.hash, *p = sha256.Sum256(coded.encoded), &coded
		}
	})
	if c.Decoding() {
		s.table.name()
	}
	s.anchor.Code(c)
	codec.List(c, &s.addresses, math.MaxInt32)
}
