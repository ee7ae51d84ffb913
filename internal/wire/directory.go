package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[FetchDirectory](220, Repair, 2*small)
	define[Directory](221, Repair, large)
	define[Announce](222, Control, 4*small)
}

// AddressGroups is how many groups the peers' own addresses are compared in. Their sums all fit in one datagram.
const AddressGroups = 128

// FetchDirectory asks a peer or steward for what the sender's directory lacks. The reply is a Directory.
type FetchDirectory struct {
	After proof.Term // it wants the cells written after this,
	From  int        // from this index on,
	Sums  []uint32   // and the addresses in each group whose sum differs; a sum that is left out is zero
}

func (m *FetchDirectory) Code(c *codec.Coder) {
	codec.Uint(c, &m.After)
	codec.Uint(c, &m.From)
	codec.ListFunc(c, &m.Sums, AddressGroups, func(sum *uint32) { codec.Uint(c, sum) })
}

// A Directory is a part of a node's directory.
type Directory struct {
	Edition   *record.SignedEdition // nil unless it is later than FetchDirectory.After
	Cells     []record.Cell
	Next      int // if not zero, the index at which the cells were cut short
	Addresses []record.Address
}

func (m *Directory) Code(c *codec.Coder) {
	codec.Optional(c, &m.Edition)
	codec.List(c, &m.Cells, MaxDirectoryCells)
	codec.Uint(c, &m.Next)
	codec.List(c, &m.Addresses, MaxAddresses)
}

// The most cells and addresses in one message.
const (
	MaxDirectoryCells = 8192
	MaxAddresses      = 2048
)

// Announce tells a peer of an address. The reply is Done.
type Announce struct {
	Address record.Address
}

func (m *Announce) Code(c *codec.Coder) { m.Address.Code(c) }
