package wire

import "lanternpost.org/lanternpost/internal/base/codec"

const receivingCode = 200

func init() { define[Receiving](receivingCode, Control, small) }

// Receiving is no reply, and comes before one. It tells the caller on a stream how much more of
// a long request has arrived. A caller cannot see that for itself: what it has written may
// lie in its own system's buffer, or in a relay's, for a minute.
type Receiving struct {
	Bytes uint32 // since the last Receiving for the same call
}

func (m *Receiving) Code(c *codec.Coder) { codec.Uint(c, &m.Bytes) }

// AsReceiving returns the Receiving that b encodes, or nil if b is anything else.
func AsReceiving(b []byte) *Receiving {
	if len(b) == 0 || b[0] != receivingCode {
		return nil
	}
	m, _ := Decode(b)
	r, _ := m.(*Receiving)
	return r
}
