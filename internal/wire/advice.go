package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// MaxHolders is the most holders in one piece of advice.
const MaxHolders = MaxPieces

// MaxProxies is the most proxies in one.
const MaxProxies = 2

// Advice helps a reader to choose whom to ask for a block's bytes. None of it can be
// checked, so a reader must bound the time and the requests that false advice can cost it.
type Advice struct {
	Size    uint32   // of the newest revision that the adviser has heard of, or zero if it does not say
	Holders []Holder // none unless the block is much read

	// Proxies are named only to a reader that takes them, and only for a small block whose members cannot answer all its readers.
	Proxies     []proof.Contact
	IdleProxies uint32 // with those, for a guide: bit i is set if the block's i'th proxy has not asked the adviser lately
}

func (a *Advice) Code(c *codec.Coder) {
	codec.Uint(c, &a.Size)
	c.Require(a.Size <= proof.MaxBlockBytes, "no block is so long")
	codec.List(c, &a.Holders, MaxHolders)
	if codec.List(c, &a.Proxies, MaxProxies); len(a.Proxies) > 0 {
		codec.Uint(c, &a.IdleProxies)
	}
}

// A Holder is a peer outside a block's cohort that keeps some pieces of its newest revision. It answers a Guess and a FetchPiece.
type Holder struct {
	proof.Contact
	Pieces PieceSet
}

func (h *Holder) Code(c *codec.Coder) {
	h.Contact.Code(c)
	codec.Uint(c, &h.Pieces)
	c.Require(h.Pieces <= FirstPieces(MaxPieces), "no such piece")
}
