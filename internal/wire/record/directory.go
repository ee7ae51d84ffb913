package record

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// The directory has two levels, and needs no trust: it only suggests whom to ask.
const (
	PageBits      = 8  // a region holds about 1<<PageBits prefixes
	MaxRegionBits = 10 // beyond this, pages grow instead
	MaxPageRows   = 4 << PageBits
	MaxHints      = 3 // contacts in one row
)

// A Row suggests whom to ask about the ids under a prefix.
type Row struct {
	Prefix proof.Prefix
	Hints  []proof.Contact
}

func (r *Row) Code(c *codec.Coder) {
	r.Prefix.Code(c)
	codec.List(c, &r.Hints, MaxHints)
}

// A Table is rows whose prefixes do not overlap, in order.
//
// The top table has a row for each region, naming peers whose own ids lie in
// it. Such peers keep that region's page, which has a row for each cohort.
type Table struct {
	Rows []Row
}

func (t *Table) Code(c *codec.Coder) { codec.List(c, &t.Rows, max(MaxPageRows, 1<<MaxRegionBits)) }

// Hints returns whom t suggests asking about a block, if anyone.
func (t *Table) Hints(block proof.BlockID) []proof.Contact {
	for _, row := range t.Rows {
		if row.Prefix.Contains(block) {
			return row.Hints
		}
	}
	return nil
}
