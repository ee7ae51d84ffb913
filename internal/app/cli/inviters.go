package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

type invitersCommand struct {
	List   listInvitersCommand  `cmd:"" default:"1" help:"List the keys that may invite now."`
	Add    addInviterCommand    `cmd:"" help:"As a steward, vote to let a key invite."`
	Remove removeInviterCommand `cmd:"" help:"As a steward, vote to stop a key from inviting. Those it has admitted stay."`
}

// inviters returns the keys that the ledger lets invite.
func (g *globals) inviters(ctx context.Context) (keys []proof.Key, err error) {
	err = g.withCouncil(ctx, func(link rpc.Link, v *proof.Verifier) (err error) {
		keys, err = council.Inviters(link, v)
		return fromStewards(err)
	})
	return keys, err
}

type listInvitersCommand struct{}

func (*listInvitersCommand) Run(ctx context.Context, g *globals) error {
	keys, err := g.inviters(ctx)
	if err != nil {
		return err
	}
	ids := []string{}
	for _, key := range keys {
		ids = append(ids, key.String())
	}
	return g.print(ids, "%s", cmp.Or(strings.Join(ids, "\n"), "nobody may invite"))
}

type addInviterCommand struct{ keyBallot }

func (cmd *addInviterCommand) Run(ctx context.Context, g *globals) error {
	return cmd.voteTo(ctx, g, record.AddInviter)
}

type removeInviterCommand struct{ keyBallot }

func (cmd *removeInviterCommand) Run(ctx context.Context, g *globals) error {
	return cmd.voteTo(ctx, g, record.RemoveInviter)
}

type invitationsCommand struct {
	List   listInvitationsCommand  `cmd:"" default:"1" help:"List the invitations that have been used or cancelled. The stewards know of no others."`
	Cancel cancelInvitationCommand `cmd:"" help:"Cancel an invitation as its inviter, or vote for that as a steward. Those it has admitted stay."`
}

type listInvitationsCommand struct{}

// A shownInvitation has only an id and a state until it has been used.
type shownInvitation struct {
	ID       proof.Hash `json:"id"`
	State    string     `json:"state"`
	Inviter  proof.Key  `json:"inviter,omitzero"`
	For      string     `json:"for,omitempty"`
	Operator string     `json:"operator,omitempty"`
	Region   string     `json:"region,omitempty"`
	Used     int        `json:"used"`
	Uses     int        `json:"uses,omitempty"`
	Expires  time.Time  `json:"expires,omitzero"`
	// CancelledBy is set if the state is "open unless made by".
	CancelledBy []proof.Key `json:"cancelled_by,omitempty"`
}

func showInvitation(status record.InvitationStatus, inviters []proof.Key) shownInvitation {
	shown, in := shownInvitation{ID: status.ID, State: "cancelled", Used: status.Used}, status.Invitation
	if in == nil {
		if !status.Stopped(inviters) {
			shown.State, shown.CancelledBy = "open unless made by", status.CancelledBy
		}
		return shown
	}
	shown.Inviter, shown.For, shown.Operator, shown.Uses = in.Inviter, in.For.String(), in.Operator, in.Uses
	if shown.Region = in.Region; in.Expires != 0 {
		shown.Expires = in.Expires.Std().UTC()
	}
	switch {
	case status.Cancelled():
	case status.Used >= in.Uses:
		shown.State = "spent"
	case in.Expires != 0 && shown.Expires.Before(time.Now()):
		shown.State = "expired"
	case !slices.Contains(inviters, in.Inviter):
		shown.State = "inviter removed"
	default:
		shown.State = "open"
	}
	return shown
}

func (*listInvitationsCommand) Run(ctx context.Context, g *globals) error {
	return g.withCouncil(ctx, func(link rpc.Link, v *proof.Verifier) error {
		known, err := council.Invitations(link, v)
		if err != nil {
			return fromStewards(err)
		}
		inviters, err := council.Inviters(link, v) // last, so that none is missed who was added before a cancellation
		if err != nil {
			return fromStewards(err)
		}
		list, rows := []shownInvitation{}, []string{"ID\tSTATE\tUSED\tFOR\tINVITER\tOPERATOR"}
		for _, status := range known {
			in := showInvitation(status, inviters)
			state := in.State
			for _, key := range in.CancelledBy {
				state += " " + key.Short()
			}
			row := fmt.Sprintf("%v\t%s\tnever\t\t\t", in.ID, state)
			if in.Used > 0 {
				row = fmt.Sprintf("%v\t%s\t%d of %d\t%s\t%s\t%s", in.ID, in.State, in.Used, in.Uses, in.For, in.Inviter.Short(), printable(in.Operator))
			}
			list, rows = append(list, in), append(rows, row)
		}
		return g.print(list, "%s", columns(rows))
	})
}

type cancelInvitationCommand struct {
	ballot
	Invitation string `arg:"" help:"The invitation itself, or its id."`
}

func (cmd *cancelInvitationCommand) Run(ctx context.Context, g *globals) error {
	dir, _, err := g.openHome()
	if err != nil {
		return err
	}
	secret, err := inviterKey(dir)
	if err != nil {
		return err
	}
	return g.withCouncil(ctx, func(link rpc.Link, v *proof.Verifier) error {
		id, inviter, err := cmd.parse(v.Genesis())
		own := inviter == secret.Key()
		vote := func() error {
			return cmd.vote(ctx, g, record.Motion{Action: record.CancelInvitation, Subject: id}, nil)
		}
		anothers, mayVote := !own && inviter != proof.Key{}, !own && v.Council().Seat(secret.Key()) >= 0
		switch {
		case err != nil:
			return err
		case cmd.Withdraw || anothers && mayVote:
			return vote()
		case anothers:
			return badInput("the invitation was made by %v; only that key or the stewards may cancel it", inviter)
		}
		makers := []proof.Key{inviter}
		if !own {
			if makers, err = council.Inviters(link, v); err != nil {
				return fromStewards(err)
			}
		}
		if mayVote && !slices.Contains(makers, secret.Key()) {
			return vote()
		}
		status, inviters, err := council.Cancel(link, v, secret, id)
		if !own {
			makers = inviters // one may have been added meanwhile
		}
		if mayVote && (errors.Is(err, wire.ErrForbidden) || err == nil && !status.Stopped(makers)) { // it is another's, or may be
			return vote()
		}
		if err != nil {
			return fmt.Errorf("cancel invitation %v: %w", id, fromStewards(err))
		}
		if !status.Stopped(makers) {
			return fmt.Errorf("%w: the invitation %v is cancelled only if %s made it, which its id does not show; give the whole invitation, or have the stewards vote to cancel it",
				client.ErrUnknown, id, secret.Key().Short())
		}
		if err := council.AwaitWitnesses(link, v); err != nil {
			return fmt.Errorf("cancel invitation %v: %w", id, fromStewards(err))
		}
		return g.print(map[string]proof.Hash{"cancelled": id}, "cancelled the invitation %v", id)
	})
}

// parse returns the invitation's id, and its inviter too if the whole invitation was given.
func (cmd *cancelInvitationCommand) parse(genesis *proof.Genesis) (id proof.Hash, inviter proof.Key, err error) {
	if id.UnmarshalText([]byte(cmd.Invitation)) == nil {
		return id, inviter, nil
	}
	token, err := record.ParseToken(cmd.Invitation)
	if err != nil {
		return id, inviter, err
	}
	return token.Hash(genesis.Network), token.Inviter, token.Check(genesis, token.For)
}
