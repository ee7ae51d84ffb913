package wire

import (
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[Weigh](94, Repair, small)
	define[Weights](95, Repair, large)
	define[ListSpent](96, Repair, small)
	define[Spent](97, Repair, large)
	define[AskUsage](180, Control, small)
	define[Usage](181, Control, small)
}

// RecordBytes is what a revision or a pending proposal counts against a quota besides its content.
const RecordBytes = 2 << 10

// MaxWeights bounds the collections in one message about quotas.
const MaxWeights = 1 << 14

// Weigh goes from a steward to a member of the cohort of Prefix. The reply is
// Weights, or ErrMissing if the member has yet to weigh that seat while it is open.
type Weigh struct {
	Prefix proof.Prefix
}

func (m *Weigh) Code(c *codec.Coder) { m.Prefix.Code(c) }

// Weights is what one seat lately had of each collection that has a quota, the heaviest first.
type Weights struct {
	Weights []Weight
}

func (m *Weights) Code(c *codec.Coder) { codec.List(c, &m.Weights, MaxWeights) }

// A Weight is the total size of some revisions of a collection.
type Weight struct {
	Collection proof.Key
	Bytes      int64
}

func (w *Weight) Code(c *codec.Coder) {
	w.Collection.Code(c)
	codec.Uint(c, &w.Bytes)
}

// ListSpent asks a steward for the collections that it found to have used up their quota. The reply is Spent.
type ListSpent struct{}

func (*ListSpent) Code(*codec.Coder) {}

// Spent is one steward's word on which collections have used up their quota.
type Spent struct {
	Edition     uint64 // changes with the list, and is zero if that is empty
	Collections []proof.Key
}

func (m *Spent) Code(c *codec.Coder) {
	codec.Uint(c, &m.Edition)
	codec.List(c, &m.Collections, MaxWeights)
}

// AskUsage asks a steward how much of its quota a collection has taken. The reply is Usage.
type AskUsage struct {
	Owner proof.Key
}

func (m *AskUsage) Code(c *codec.Coder) { m.Owner.Code(c) }

// Usage is one steward's word on a collection. It is all zero for one that has no quota, or is not registered.
type Usage struct {
	QuotaBytes int64
	Bytes      int64         // by the last whole census
	Age        time.Duration // since that census began
}

func (m *Usage) Code(c *codec.Coder) {
	codec.Uint(c, &m.QuotaBytes)
	codec.Uint(c, &m.Bytes)
	codec.Uint(c, &m.Age)
}
