package record

import (
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// ErrInvitation reports an invitation that is missing, damaged, foreign, cancelled, expired or used up.
var ErrInvitation = errors.New("no valid invitation")

// These bound the names of an operator and of a region.
const MaxOperatorBytes, MaxRegionBytes = 64, 32

// A Purpose is what an invitation admits.
type Purpose uint8

const (
	ForPeers Purpose = iota + 1
	ForCollections
)

func (p Purpose) String() string {
	if p == ForPeers {
		return "peers"
	}
	return "collections"
}

// An Offer is what an inviter allows.
type Offer struct {
	For        Purpose
	Uses       int        // how many peers or collections it admits
	Expires    proof.Time // zero for never
	Operator   string     // who runs the peers; peers without one count as independent
	QuotaBytes int64      // for each collection; zero for no limit

	// CapacityBytes is the most disk that each peer is believed to have, whatever it claims; zero for the default.
	CapacityBytes int64
	// Region is where the peers are; those without one count as far apart. It needs level 7.
	Region string
}

// withRegion is added to the purpose of an offer that has one. Any other is coded, and so hashed, as before there were regions.
const withRegion Purpose = 1 << 6

func (o *Offer) Code(c *codec.Coder) {
	form := o.For
	if o.Region != "" {
		form |= withRegion
	}
	if codec.Uint(c, &form); c.Decoding() {
		o.For, o.Region = form&^withRegion, ""
	}
	c.Require(o.For == ForPeers || o.For == ForCollections, "unknown purpose")
	codec.Uint(c, &o.Uses)
	codec.Uint(c, &o.Expires)
	c.String(&o.Operator, MaxOperatorBytes)
	codec.Uint(c, &o.QuotaBytes)
	codec.Uint(c, &o.CapacityBytes)
	if form&withRegion != 0 {
		c.String(&o.Region, MaxRegionBytes)
		c.Require(o.Region != "" && o.For == ForPeers, "a region that is empty, or not for peers")
	}
}

// An Invitation is an offer to whoever holds the secret of Bearer.
type Invitation struct {
	Offer
	Inviter   proof.Key
	Bearer    proof.Key
	Signature proof.Signature // by the inviter
}

func (in *Invitation) Code(c *codec.Coder) {
	in.Offer.Code(c)
	in.Inviter.Code(c)
	in.Bearer.Code(c)
	in.Signature.Code(c)
}

// Hash identifies in, and is what the inviter signs.
func (in *Invitation) Hash(network proof.Hash) proof.Hash {
	return proof.Digest("lanternpost/invitation", &network, &in.Offer, &in.Inviter, &in.Bearer)
}

// Check reports whether in was signed for g's network and for the purpose. Only the ledger
// knows whether its signer may invite, and whether it is cancelled, expired or used up.
func (in *Invitation) Check(g *proof.Genesis, purpose Purpose) error {
	switch {
	case !in.Inviter.Signed(in.Hash(g.Network), in.Signature):
		return fmt.Errorf("%w: it is not signed for this network", ErrInvitation)
	case in.For != purpose:
		return fmt.Errorf("%w: this one is for %v, not %v", ErrInvitation, in.For, purpose)
	}
	return nil
}

// An InvitationStatus is what the ledger knows of an invitation that has been used or cancelled.
type InvitationStatus struct {
	ID          proof.Hash  // the invitation's hash
	Invitation  *Invitation // nil if it has never been used
	Used        int
	Overruled   bool        // the stewards have cancelled it, or all the inviters of an earlier time
	CancelledBy []proof.Key // the inviters who have asked for that, of whom only its own counts
}

func (s *InvitationStatus) Code(c *codec.Coder) {
	s.ID.Code(c)
	codec.Optional(c, &s.Invitation)
	codec.Uint(c, &s.Used)
	c.Bool(&s.Overruled)
	codec.List(c, &s.CancelledBy, MaxInviters)
}

// Cancelled reports whether the invitation is known to admit nobody more.
func (s *InvitationStatus) Cancelled() bool {
	return s.Overruled || s.Invitation != nil && slices.Contains(s.CancelledBy, s.Invitation.Inviter)
}

// Stopped reports whether the invitation is cancelled, whichever of the inviters made it.
// The ledger learns who did only when it is first used.
func (s *InvitationStatus) Stopped(inviters []proof.Key) bool {
	uncancelled := func(inviter proof.Key) bool { return !slices.Contains(s.CancelledBy, inviter) }
	return s.Cancelled() || s.Invitation == nil && !slices.ContainsFunc(inviters, uncancelled)
}

// An Admission is an invitation made out to one key.
type Admission struct {
	Invitation  Invitation
	Endorsement proof.Signature // by the bearer
}

func (a *Admission) Code(c *codec.Coder) {
	a.Invitation.Code(c)
	a.Endorsement.Code(c)
}

func admissionDigest(guest proof.Key) proof.Hash {
	return proof.Digest("lanternpost/admission", &guest)
}

// check passes a nil admission: whether one is needed depends on the ledger.
func (a *Admission) check(g *proof.Genesis, guest proof.Key, purpose Purpose) error {
	if a == nil {
		return nil
	}
	if !a.Invitation.Bearer.Signed(admissionDigest(guest), a.Endorsement) {
		return fmt.Errorf("%w: it was made out to another key", ErrInvitation)
	}
	return a.Invitation.Check(g, purpose)
}
