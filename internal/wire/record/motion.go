package record

import (
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// Limits on what the ledger keeps for its stewards, so that one message can show it all.
const (
	MaxOpenVotes = 32 // of one steward
	MaxInviters  = 64
)

// An Action is the sort of thing that a motion asks for.
type Action uint8

const (
	Nominate         Action = iota // Stewards are to be the next council
	Pardon                         // the peer Subject is to be evicted no longer
	Evict                          // the peer Subject is to be evicted
	AddInviter                     // the key Subject may invite
	RemoveInviter                  // the key Subject may not, and its invitations admit nobody more
	CancelInvitation               // the invitation whose hash is Subject admits nobody more
	WriteOff                       // the gaps under Prefix that had opened by the epoch Through are to be written off now
	Acknowledge                    // the losses up to the epoch Through are known, and no longer make the network damaged
	RaiseLevel                     // the network is to be at Level from the epoch Through, or at once if that has come

	// The ledger accepts those that follow from [Level5] on.

	SetQuota // the collection Subject, which has no quota, is to have one of Bytes

	// And this one from [Level7] on.

	AcceptClocks // invitations are to expire by what the stewards' clocks show now, though those have been further ahead
	actions
)

func (a Action) String() string {
	return [actions]string{
		"nominate", "pardon", "evict", "add inviter", "remove inviter", "cancel invitation", "write off", "acknowledge", "raise level",
		"set quota", "accept clocks",
	}[a]
}

// A Motion is something that happens once a quorum of the stewards has voted for it.
// Votes come from the people who run the stewards, and never from the daemons.
type Motion struct {
	Action   Action
	Subject  proof.Hash    // of the actions that name one
	Stewards proof.Council // of Nominate
	Through  proof.Term    // of WriteOff, Acknowledge and RaiseLevel
	Level    Level         // of RaiseLevel
	Bytes    int64         // of SetQuota
	Prefix   proof.Prefix  // of WriteOff
}

func (m *Motion) Code(c *codec.Coder) {
	codec.Uint(c, &m.Action)
	c.Require(m.Action < actions, "unknown motion")
	switch m.Action {
	case Nominate:
		codec.List(c, (*[]proof.Steward)(&m.Stewards), proof.MaxSigners)
	case AcceptClocks:
	case SetQuota:
		m.Subject.Code(c)
		codec.Uint(c, &m.Bytes)
	case RaiseLevel:
		codec.Uint(c, &m.Level)
		codec.Uint(c, &m.Through)
	case WriteOff:
		m.Prefix.Code(c)
		fallthrough
	case Acknowledge:
		codec.Uint(c, &m.Through)
	default:
		m.Subject.Code(c)
	}
}

// ID is the same for two motions if they ask for the same thing.
func (m *Motion) ID() proof.Hash { return proof.Digest("lanternpost/motion", m) }

func (m *Motion) String() string {
	switch m.Action {
	case Nominate:
		text := m.Action.String()
		for _, s := range m.Stewards {
			text += " " + s.ID.Short()
		}
		return text
	case AcceptClocks:
		return "accept that the clocks have been set back"
	case SetQuota:
		return fmt.Sprintf("set a quota of %d bytes on %v", m.Bytes, m.Subject)
	case RaiseLevel:
		if m.Through == 0 {
			return fmt.Sprintf("raise the level to %d from the next epoch", m.Level)
		}
		return fmt.Sprintf("raise the level to %d from epoch %d", m.Level, m.Through)
	case WriteOff:
		return fmt.Sprintf("write off the gaps of %v up to epoch %d", m.Prefix, m.Through)
	case Acknowledge:
		return fmt.Sprintf("acknowledge the losses up to epoch %d", m.Through)
	}
	return fmt.Sprint(m.Action, " ", m.Subject)
}

// Vote is one steward's vote for a motion, or takes that vote back.
// Taking back a vote that was never cast is no error: it uses up the serial.
type Vote struct {
	Motion   Motion
	Withdraw bool
}

func (*Vote) Kind() Kind { return KindVote }

func (b *Vote) Code(c *codec.Coder) {
	b.Motion.Code(c)
	c.Bool(&b.Withdraw)
}

// An OpenMotion is one that has some votes, but not yet enough.
type OpenMotion struct {
	Motion
	Voters []proof.Key
}

func (m *OpenMotion) Code(c *codec.Coder) {
	m.Motion.Code(c)
	codec.List(c, &m.Voters, proof.MaxSigners)
}

// HasVoter reports whether a steward has voted for m.
func (m *OpenMotion) HasVoter(steward proof.Key) bool { return slices.Contains(m.Voters, steward) }
