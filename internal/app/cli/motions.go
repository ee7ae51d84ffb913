package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A ballot is what every command has by which a steward votes.
type ballot struct {
	// Withdraw takes back a vote, in which there is no gain to measure. It is off because the command is otherwise the vote itself.
	// Give it to stop supporting a motion that is still open. See journal/motions.md.
	Withdraw bool `help:"Take back this steward's vote instead."`
}

// vote casts the vote of the steward whose folder is the home. Check, if set, may object first.
func (b ballot) vote(ctx context.Context, g *globals, motion record.Motion, check func(rpc.Link, *proof.Verifier) error) error {
	voter, err := g.identity()
	if err != nil {
		return err
	}
	deadline := time.Now().Add(g.timeout())
	return g.withCouncil(ctx, func(link rpc.Link, v *proof.Verifier) error {
		serving := v.Council()
		if serving.Seat(voter.Key()) < 0 {
			return badInput("only a serving steward has a vote: name its folder with --home")
		}
		if check != nil && !b.Withdraw {
			if err := check(link, v); err != nil {
				return err
			}
		}
		voters, err := council.VoteBy(link, v, voter, &record.Vote{Motion: motion, Withdraw: b.Withdraw}, deadline)
		if err != nil {
			return fmt.Errorf("%v: %w", &motion, fromStewards(err))
		}
		carried := len(voters) == 0 && !b.Withdraw
		result := map[string]any{"carried": carried, "votes": len(voters), "votes_needed": serving.Quorum()}
		switch {
		case carried:
			if motion.Action != record.RaiseLevel { // that is lodged when it takes effect
				if err := council.AwaitWitnesses(link, v); err != nil {
					return fmt.Errorf("%v is carried: %w", &motion, fromStewards(err))
				}
			}
			result["votes"] = serving.Quorum()
			return g.print(result, "voted, and the motion is carried")
		case b.Withdraw:
			return g.print(result, "withdrawn; the motion has %d of the %d votes that it needs", len(voters), serving.Quorum())
		}
		return g.print(result, "voted; the motion has %d of the %d votes that it needs", len(voters), serving.Quorum())
	})
}

// fromStewards gives an error of package council its exit code.
func fromStewards(err error) error {
	switch {
	case errors.Is(err, council.ErrUnconfirmed), errors.Is(err, council.ErrUnwitnessed):
		return fmt.Errorf("%w: %w", client.ErrUnknown, err)
	case errors.Is(err, council.ErrNoVote):
		return badInput("%w", err)
	case errors.Is(err, rpc.ErrUnreachable):
		return fmt.Errorf("%w: %w", client.ErrRefused, err)
	}
	if failure, ok := errors.AsType[*wire.Failure](err); ok {
		return badInput("%s", failure.Detail)
	}
	return err
}

// A keyBallot is a vote on a motion about one key.
type keyBallot struct {
	ballot
	ID proof.Key `arg:"" help:"Its id."`
}

func (b *keyBallot) voteTo(ctx context.Context, g *globals, action record.Action) error {
	return b.vote(ctx, g, record.Motion{Action: action, Subject: proof.Hash(b.ID)}, nil)
}

type pardonCommand struct{ keyBallot }

func (cmd *pardonCommand) Run(ctx context.Context, g *globals) error {
	return cmd.voteTo(ctx, g, record.Pardon)
}

type evictCommand struct{ keyBallot }

func (cmd *evictCommand) Run(ctx context.Context, g *globals) error {
	return cmd.voteTo(ctx, g, record.Evict)
}

type setQuotaCommand struct {
	ballot
	ID    proof.Key `arg:"" help:"The collection's id."`
	Quota quota     `arg:"" help:"How much it may hold, such as 50GB. If it holds more, that stays, and it can add nothing. All who vote must give the same."`
}

func (cmd *setQuotaCommand) Run(ctx context.Context, g *globals) error {
	return cmd.vote(ctx, g, record.Motion{Action: record.SetQuota, Subject: proof.Hash(cmd.ID), Bytes: int64(cmd.Quota)}, nil)
}

type acceptClocksCommand struct{ ballot }

func (cmd *acceptClocksCommand) Run(ctx context.Context, g *globals) error {
	return cmd.vote(ctx, g, record.Motion{Action: record.AcceptClocks}, nil)
}

// An epochBallot is a vote on a motion about all that had happened by some epoch.
type epochBallot struct {
	ballot
	Epoch proof.Term `arg:"" help:"The epoch that \"lanternpost status\" showed when you looked. Nothing later is covered. All who vote must give the same."`
}

type writeOffCommand struct {
	epochBallot
	Cohort string `default:"*" placeholder:"PREFIX" help:"Only the cohorts under this prefix, as \"lanternpost findings\" writes it, such as 0110*."`
}

func (cmd *writeOffCommand) Run(ctx context.Context, g *globals) error {
	digits := strings.TrimSuffix(cmd.Cohort, "*")
	bits, err := strconv.ParseUint("0"+digits, 2, 64)
	if err != nil || len(digits) > proof.MaxPrefixBits {
		return badInput("%q is not a cohort's prefix, which is at most %d binary digits and a *", cmd.Cohort, proof.MaxPrefixBits)
	}
	prefix := proof.Prefix{Bits: bits << (64 - len(digits)), Len: uint8(len(digits))}
	return cmd.vote(ctx, g, record.Motion{Action: record.WriteOff, Prefix: prefix, Through: cmd.Epoch}, nil)
}

type acknowledgeCommand struct{ epochBallot }

func (cmd *acknowledgeCommand) Run(ctx context.Context, g *globals) error {
	return cmd.vote(ctx, g, record.Motion{Action: record.Acknowledge, Through: cmd.Epoch}, nil)
}

type motionsCommand struct{}

func (*motionsCommand) Run(ctx context.Context, g *globals) error {
	type shown struct {
		Action      string        `json:"action"`
		Subject     proof.Hash    `json:"subject,omitzero"`
		Stewards    proof.Council `json:"stewards,omitempty"`
		Epoch       proof.Term    `json:"epoch,omitempty"`
		Level       record.Level  `json:"level,omitempty"`
		Quota       int64         `json:"quota,omitempty"`
		Motion      string        `json:"motion"` // in words
		Voters      []proof.Key   `json:"voters"`
		VotesNeeded int           `json:"votes_needed"`
	}
	return g.withCouncil(ctx, func(link rpc.Link, v *proof.Verifier) error {
		open, err := council.Motions(link, v)
		if err != nil {
			return fromStewards(err)
		}
		list, needed := []shown{}, v.Council().Quorum()
		if len(open) == 0 {
			return g.print(list, "no motion is open")
		}
		rows := []string{"MOTION\tVOTES\tVOTERS"}
		for _, m := range open {
			list = append(list, shown{m.Action.String(), m.Subject, m.Stewards, m.Through, m.Level, m.Bytes, m.Motion.String(), m.Voters, needed})
			var voters []string
			for _, voter := range m.Voters {
				voters = append(voters, voter.Short())
			}
			rows = append(rows, fmt.Sprintf("%v\t%d of %d\t%s", &m.Motion, len(voters), needed, strings.Join(voters, " ")))
		}
		return g.print(list, "%s", columns(rows))
	})
}
