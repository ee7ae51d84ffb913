package wire

import "lanternpost.org/lanternpost/internal/base/codec"

const receivingCode = 200

func init() { define[Receiving](receivingCode, Control, small) }

// Receiving is no reply, and belongs to no call. It tells the caller on a stream how much of
// the stream has arrived. A caller cannot see that for itself: what it has written may
// lie in its own system's buffer, or in a relay's, for a minute.
type Receiving struct {
	Total int64 // bytes, since the stream began
}

func (m *Receiving) Code(c *codec.Coder) { codec.Uint(c, &m.Total) }

// AsReceiving returns the Receiving that b encodes, or nil if b is anything else.
func AsReceiving(b []byte) *Receiving {
	if len(b) == 0 || b[0] != receivingCode {
		return nil
	}
	m, _ := Decode(b)
	r, _ := m.(*Receiving)
	return r
}
