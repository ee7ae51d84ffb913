package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// This file has what stewards ask of each other, beside their consensus.

func init() {
	define[Endorsements](130, Control, large)
	define[AskProgress](131, Control, small)
	define[Progress](132, Control, large)
	define[FetchCheckpoint](133, Repair, small)
	define[ShowCouncil](134, Control, 64*small)
	define[AskSecond](135, Control, small)
	define[Second](136, Control, small)
}

// MaxEndorsements is the most epochs in one message.
const MaxEndorsements = 512

// Endorsements shows the signatures that a steward has on epochs for which it
// wants a quorum. The reply is Endorsements too: what the other has on those.
type Endorsements struct {
	Epochs []Endorsement
}

func (m *Endorsements) Code(c *codec.Coder) { codec.List(c, &m.Epochs, MaxEndorsements) }

// An Endorsement is some stewards' signatures on one epoch.
type Endorsement struct {
	Epoch    proof.Term
	Stewards proof.Quorum
}

func (e *Endorsement) Code(c *codec.Coder) {
	codec.Uint(c, &e.Epoch)
	e.Stewards.Code(c)
}

// AskProgress asks how far a steward has got. The reply is Progress.
type AskProgress struct {
	Link     LinkKey
	Starting bool // the sender has yet to join consensus, and wants Vote and Lock; earlier releases send Commit only then
}

func (m *AskProgress) Code(c *codec.Coder) {
	m.Link.Code(c)
	c.Bool(&m.Starting)
}

// A LinkKey is the key with which the sender opens connections for consensus.
type LinkKey struct {
	Key       proof.Key
	Signature proof.Signature // by Key, on the sender's id
}

func (k *LinkKey) Code(c *codec.Coder) {
	k.Key.Code(c)
	k.Signature.Code(c)
}

// Witnessed is some of what the sender's verifier has [proof.Verifier.Witnessed].
type Witnessed []proof.SignedEpoch

// witnessedBytes is room for the most that Witnessed can hold.
const witnessedBytes = 8 * small

func (w *Witnessed) Code(c *codec.Coder) {
	codec.List(c, (*[]proof.SignedEpoch)(w), proof.MaxWitnessed)
}

// ShowCouncil tells a steward of changes of council that it seems to lack, as one does that has come back from a backup.
// They prove themselves, so anyone may send it. The reply is Done, or a failure from a release that lacks the message.
// A steward also sends it to peers, who reply once they have saved both, and bear witness to them in their heartbeats.
type ShowCouncil struct {
	Successions []proof.Succession
	Witnessed   Witnessed
}

// CouncilOf returns what a verifier has to show.
func CouncilOf(v *proof.Verifier) *ShowCouncil { return &ShowCouncil{v.Successions(), v.Witnessed()} }

func (m *ShowCouncil) Code(c *codec.Coder) {
	codec.List(c, &m.Successions, MaxSuccessions)
	m.Witnessed.Code(c)
}

// MaxCheckpoints is how many checkpoints a steward keeps.
const MaxCheckpoints = 2

// Progress is what a steward with an old or empty disk needs to know.
type Progress struct {
	Link        LinkKey
	Voting      bool  // the sender has joined consensus
	SitsOut     bool  // it has forgotten its own votes on the block now being decided
	Forgot      int64 // the last block on which it may have forgotten its votes, even if it has gone on in that since
	Witnessed   Witnessed
	Successions []proof.Succession
	Checkpoints []Checkpoint
	Commit      []byte     // CometBFT's votes for the newest block
	Vote        []byte     // the asker's own latest vote on the block after
	Lock        proof.Hash // names the sender's lock on that block, or its lack of one; zero while a round that the asker voted in could change it
}

func (m *Progress) Code(c *codec.Coder) {
	m.Link.Code(c)
	c.Bool(&m.Voting)
	c.Bool(&m.SitsOut)
	codec.Uint(c, &m.Forgot)
	m.Witnessed.Code(c)
	codec.List(c, &m.Successions, MaxSuccessions)
	codec.List(c, &m.Checkpoints, MaxCheckpoints)
	c.Bytes(&m.Commit, 4*small)
	c.Bytes(&m.Vote, small)
	m.Lock.Code(c)
}

// A Checkpoint names a steward's whole state after one block.
type Checkpoint struct {
	Height int64
	Bytes  int64
	Hash   proof.Hash
}

func (cp *Checkpoint) Code(c *codec.Coder) {
	codec.Uint(c, &cp.Height)
	codec.Uint(c, &cp.Bytes)
	cp.Hash.Code(c)
}

// CheckpointPieceBytes is how much of a checkpoint one reply carries.
const CheckpointPieceBytes = proof.MaxBlockBytes

// FetchCheckpoint asks for the piece at Offset. The reply is Bytes.
type FetchCheckpoint struct {
	Checkpoint Checkpoint
	Offset     int64
}

func (m *FetchCheckpoint) Code(c *codec.Coder) {
	m.Checkpoint.Code(c)
	codec.Uint(c, &m.Offset)
}

// AskSecond asks another steward to sign that the invitation which a transaction uses has not expired by its clock. The reply is Second.
// It need not see the transaction, since the signature counts only for one whose invitation has that expiry.
type AskSecond struct {
	Tx      proof.Hash // which names the network too
	Expires proof.Time
}

func (m *AskSecond) Code(c *codec.Coder) {
	m.Tx.Code(c)
	codec.Uint(c, &m.Expires)
}

// Digest returns what is signed.
func (m *AskSecond) Digest() proof.Hash { return proof.Digest("lanternpost/unexpired", m) }

// A Second is one steward's signature on an AskSecond.
type Second struct {
	Steward   proof.Key
	Signature proof.Signature
}

func (m *Second) Code(c *codec.Coder) {
	m.Steward.Code(c)
	m.Signature.Code(c)
}
