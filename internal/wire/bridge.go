package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[FetchBridges](118, Repair, 8*small)
	define[Bridges](119, Repair, large)
	define[FetchVolume](120, Repair, small)
	define[Volume](121, Repair, 64*small)
}

// MaxBridges is the most bridges in one message.
const MaxBridges = 512

// BridgesOfAProof is the most that one proof needs: for its charter, and for its stamp.
const BridgesOfAProof = 2

// FetchBridges asks a steward for the [proof.SignedEpoch.Bridge] of some epochs
// of retired councils. The reply is Bridges. Only admitted peers may ask for more than [BridgesOfAProof].
type FetchBridges struct {
	Epochs []proof.Term
}

func (m *FetchBridges) Code(c *codec.Coder) {
	codec.ListFunc(c, &m.Epochs, MaxBridges, func(t *proof.Term) { codec.Uint(c, t) })
}

// Bridges has a path for each epoch that was asked about, in order.
type Bridges struct {
	Paths []proof.Path
}

func (m *Bridges) Code(c *codec.Coder) { codec.List(c, &m.Paths, MaxBridges) }

// FetchVolume goes from one steward to another. The reply is a Volume, or ErrMissing.
type FetchVolume struct {
	Number int
}

func (m *FetchVolume) Code(c *codec.Coder) { codec.Uint(c, &m.Number) }

// A Volume is the hashes of record.VolumeEpochs consecutive epochs.
type Volume struct {
	Epochs []proof.Hash
}

func (m *Volume) Code(c *codec.Coder) { codec.List(c, &m.Epochs, record.VolumeEpochs) }
