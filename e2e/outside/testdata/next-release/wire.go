package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
)

func init() { define[CloseTerm](149, Control, 65*small) }

// CloseTerm succeeds both Close and AskClosed, without which no handover ends. The release before cannot decode it.
type CloseTerm struct {
	Level record.Level // the sender's
	Full  *Close
	Brief *AskClosed
}

func (m *CloseTerm) Code(c *codec.Coder) {
	codec.Uint(c, &m.Level)
	codec.Optional(c, &m.Full)
	codec.Optional(c, &m.Brief)
	c.Require((m.Full == nil) != (m.Brief == nil), "not one form of the request")
}
