package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[ListChanges](246, Repair, 2*small)
	define[Changes](247, Repair, large)
}

// ListChanges asks a member which blocks of a collection have lately got a new revision in one cohort. The reply is Changes.
type ListChanges struct {
	Cohort     proof.Prefix
	Collection proof.Key
	Prefix     string // only names that begin with this
	From       uint64 // the Next of this member's last reply in this term, or zero
}

func (m *ListChanges) Code(c *codec.Coder) {
	m.Cohort.Code(c)
	m.Collection.Code(c)
	c.String(&m.Prefix, proof.MaxNameBytes)
	codec.Uint(c, &m.From)
}

// Changes is those blocks, in no order. If they are MaxNames, there may be more.
type Changes struct {
	Standing Standing
	Blocks   []Named
	Next     uint64 // zero if the member no longer knows all that has changed since From
}

func (m *Changes) Code(c *codec.Coder) {
	m.Standing.Code(c)
	codec.List(c, &m.Blocks, MaxNames)
	codec.Uint(c, &m.Next)
}
