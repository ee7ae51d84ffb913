package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// This file has what the people who run a network ask of its stewards.
// Nothing in the replies is signed, so they count only when a quorum gives the same one.

func init() {
	define[ListMotions](170, Repair, small)
	define[Motions](171, Repair, large)
	define[ListInvitations](172, Repair, small)
	define[Invitations](173, Repair, large)
}

// ListMotions asks what the stewards are voting on. The reply is Motions.
type ListMotions struct {
	Voter proof.Key // a steward whose serial is wanted, if any
}

func (m *ListMotions) Code(c *codec.Coder) { m.Voter.Code(c) }

// Motions are the open motions, oldest first.
type Motions struct {
	Open   []record.OpenMotion
	Serial uint64 // of the voter's last vote
}

func (m *Motions) Code(c *codec.Coder) {
	codec.List(c, &m.Open, proof.MaxSigners*record.MaxOpenVotes)
	codec.Uint(c, &m.Serial)
}

// ListInvitations asks who may invite, and for the invitations whose ids are
// From or higher, in order. The reply is Invitations.
type ListInvitations struct {
	From proof.Hash
}

func (m *ListInvitations) Code(c *codec.Coder) { m.From.Code(c) }

// MaxInvitations is the most invitations in one message.
const MaxInvitations = 256

// Invitations has every inviter, and a page of the invitations that have been used or cancelled.
type Invitations struct {
	Inviters    []proof.Key
	Invitations []record.InvitationStatus
	Next        proof.Hash // where the next page starts; zero after the last
}

func (m *Invitations) Code(c *codec.Coder) {
	codec.List(c, &m.Inviters, record.MaxInviters)
	codec.List(c, &m.Invitations, MaxInvitations)
	m.Next.Code(c)
}
