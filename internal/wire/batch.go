package wire

import "lanternpost.org/lanternpost/internal/base/codec"

func init() {
	define[Batch](28, Read, small)
	define[BatchReply](29, Read, MaxBatch*9*small)
}

// MaxBatch is as many queries as fit in one packet.
const MaxBatch = 16

// A Batch is queries for heads that travel together. The reply is a BatchReply.
// The transport makes and opens batches, so no handler sees one.
type Batch struct{ Queries []Query }

func (m *Batch) Code(c *codec.Coder) {
	codec.List(c, &m.Queries, MaxBatch)
	for i := range m.Queries {
		c.Require(!m.Queries[i].WithProof, "a batched query asks for a proof")
	}
}

// A BatchReply is the encoded replies to the queries of a Batch, in their order.
type BatchReply struct{ Replies [][]byte }

func (m *BatchReply) Code(c *codec.Coder) {
	codec.ListFunc(c, &m.Replies, MaxBatch, func(reply *[]byte) { c.Bytes(reply, 8*small) })
}
