package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
)

func init() { define[AskClosedAtLevel](149, Control, small) }

// AskClosedAtLevel succeeds AskClosed, without which no handover ends. The release before cannot decode it.
type AskClosedAtLevel struct {
	Level record.Level // the sender's
	AskClosed
}

func (m *AskClosedAtLevel) Code(c *codec.Coder) {
	codec.Uint(c, &m.Level)
	m.AskClosed.Code(c)
}
