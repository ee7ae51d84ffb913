package wire

import (
	"strings"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[ListNames](242, Repair, 2*small)
	define[Names](243, Repair, large)
}

// MaxNames is the most names in one message.
const MaxNames = 1024

// MaxAfterBytes leaves room for one byte after the longest name, with which a listing can pass over all that begins with it.
const MaxAfterBytes = proof.MaxNameBytes + 1

// ListNames asks a member for the first blocks that one cohort has of a collection, in the order of their names' bytes.
// The reply is Names.
type ListNames struct {
	Cohort     proof.Prefix
	Collection proof.Key
	Prefix     string // only names that begin with this,
	After      string // and come after this
	Limit      int    // from 1 to MaxNames
	Pasts      bool   // each block's Past is wanted too
}

func (m *ListNames) Code(c *codec.Coder) {
	m.Cohort.Code(c)
	m.Collection.Code(c)
	c.String(&m.Prefix, proof.MaxNameBytes)
	c.String(&m.After, MaxAfterBytes)
	codec.Uint(c, &m.Limit)
	c.Bool(&m.Pasts)
}

// Wants reports whether a name is in the range that m asks for.
func (m *ListNames) Wants(name string) bool {
	return name > m.After && strings.HasPrefix(name, m.Prefix)
}

// Names is a page of blocks. It has as many as were asked for, unless there are no more.
type Names struct {
	// Standing is open only if the peer vouches that the page leaves nothing out.
	Standing Standing
	// Indexing says that the peer has yet to put the collection's names in order. Each request takes that further.
	Indexing bool
	Blocks   []Named
}

func (m *Names) Code(c *codec.Coder) {
	m.Standing.Code(c)
	c.Bool(&m.Indexing)
	codec.List(c, &m.Blocks, MaxNames)
}

// A Named is the newest revision of a block of which a peer has a proof. Like a Head, it is only a claim.
type Named struct {
	Name       string
	Revision   proof.Revision
	Hash       proof.Hash // of the proposal
	Size       uint32
	Deleted    bool
	Forked     bool
	Unanchored bool // the peer's own copy seems so; another may have the stamp or the bridge that it lacks
	Past       Past // if it was asked for
}

// A Past says what a block's log may have besides the newest revision, so that a sweep need not read every log.
type Past struct {
	Orders  bool // that stand, and have not been carried out
	Content bool // in an older revision
}

// Or returns what either says.
func (p Past) Or(o Past) Past { return Past{p.Orders || o.Orders, p.Content || o.Content} }

func (n *Named) Code(c *codec.Coder) {
	c.String(&n.Name, proof.MaxNameBytes)
	n.Revision.Code(c)
	n.Hash.Code(c)
	codec.Uint(c, &n.Size)
	c.Bool(&n.Deleted)
	c.Bool(&n.Forked)
	c.Bool(&n.Unanchored)
	c.Bool(&n.Past.Orders)
	c.Bool(&n.Past.Content)
}
