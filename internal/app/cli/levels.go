package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

type raiseLevelCommand struct {
	ballot
	Level     uint16 `arg:"" help:"One above the level that \"lanternpost status\" shows."`
	FromEpoch uint32 `placeholder:"N" help:"The first epoch at that level. By default, or if it has passed, the next after the motion is carried. All who vote must give the same."`
}

// Help is shown by --help.
func (*raiseLevelCommand) Help() string {
	return "A level never falls, and a node whose release does not support it stops. " +
		"So the vote is refused while that would leave the council or any cohort without a quorum. " +
		"Until the named epoch has come, another vote can name another."
}

func (cmd *raiseLevelCommand) Run(ctx context.Context, g *globals) error {
	motion := record.Motion{Action: record.RaiseLevel, Level: record.Level(cmd.Level), Through: proof.Term(cmd.FromEpoch)}
	return cmd.vote(ctx, g, motion, func(link rpc.Link, v *proof.Verifier) error { return checkRaise(link, v, &motion) })
}

// checkRaise objects to a raise that would leave the council or a cohort without a quorum.
func checkRaise(link rpc.Link, v *proof.Verifier, motion *record.Motion) error {
	levels, err := survey.Surveyor{Verifier: v}.Levels(link)
	if err != nil {
		return fromStewards(err)
	}
	return objectionTo(motion, levels)
}

func objectionTo(motion *record.Motion, levels survey.Levels) error {
	switch {
	case motion.Level <= levels.Level: // the ledger refuses that, and says why
	case motion.Level > levels.Level+1: // the ledger would take it if the level rose meanwhile, and nothing would have checked it
		return badInput(`the network is at level %d, and rises one level at a time; vote again once "lanternpost status" shows level %d`, levels.Level, motion.Level-1)
	case motion.Level == levels.Next && motion.Through > levels.From: // to put a raise off is the remedy for an obstacle
	case !levels.Raisable:
		return fmt.Errorf("%w: %s. Upgrade or start those nodes, and vote again", client.ErrRefused, levels.Obstacle)
	}
	return nil
}

// raisePatience allows the stewards of a local network to hear every peer, and to replace those that did not start.
const raisePatience = 30 * time.Second

// raiseToNewest votes with the key of every steward of a local network until that is at this program's level.
func raiseToNewest(ctx context.Context, n *localnet.Network) error {
	for level := record.FirstLevel(n.Genesis) + 1; level <= record.NewestLevel; level++ {
		if err := raiseTo(ctx, n, level); err != nil {
			return err
		}
	}
	return nil
}

// raiseTo makes one such step, with a patience of its own, unless the network is that far already.
func raiseTo(ctx context.Context, n *localnet.Network, level record.Level) error {
	ctx, cancel := context.WithTimeout(ctx, raisePatience)
	defer cancel()
	g := &globals{Home: n.Home()}
	return insist(ctx, func(ctx context.Context) error {
		return g.withCouncil(ctx, func(link rpc.Link, v *proof.Verifier) error {
			levels, err := survey.Surveyor{Verifier: v}.Levels(link)
			switch {
			case err != nil || levels.Level >= level:
				return err
			case !levels.Raisable:
				return errors.New(levels.Obstacle)
			}
			if err := carry(link, v, n, record.Motion{Action: record.RaiseLevel, Level: levels.Level + 1}); err != nil {
				return err
			}
			warn("raising the network from level %d to level %d", levels.Level, levels.Level+1)
			return errors.New("the raise has yet to take effect")
		})
	})
}

// carry has the stewards of a local network vote for a motion until it is carried.
func carry(link rpc.Link, v *proof.Verifier, n *localnet.Network, motion record.Motion) error {
	failures := errors.New("too few of the serving stewards have voted")
	for _, node := range n.All(localnet.Steward) {
		voter, err := home.Identity(node.Dir)
		if err == nil {
			var open []proof.Key
			if open, err = council.Vote(link, v, voter, &record.Vote{Motion: motion}); err == nil && len(open) == 0 {
				return nil
			}
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// levelRows are the lines of status about the level, and about who runs what.
func levelRows(s *client.Status) []string {
	rows := []string{"level\t" + describeLevel(s)}
	label := "releases"
	for _, r := range s.Releases[:min(len(s.Releases), maxReleasesShown)] {
		rows = append(rows, fmt.Sprintf("%s\t%s, up to level %d: %s and %s", label, printable(r.Name), r.Supports,
			someNodes(r.Stewards, "stewards", len(s.Releases) > 1), someNodes(r.Peers, "peers", len(s.Releases) > 1)))
		label = ""
	}
	if more := len(s.Releases) - maxReleasesShown; more > 0 {
		rows = append(rows, fmt.Sprintf("\tand %d more, which --json lists", more))
	}
	return rows
}

// These keep status to a screen.
const maxReleasesShown, maxNodesShown = 8, 8

func describeLevel(s *client.Status) string {
	text := fmt.Sprint(s.Level)
	offered := slices.ContainsFunc(s.Releases, func(r client.Release) bool { return r.Supports > s.Level })
	switch {
	case s.Level == 0:
		return "unknown, since the stewards are out of reach"
	case s.Next != 0 && s.Raisable:
		text += fmt.Sprintf(", and %d from epoch %d", s.Next, s.From)
	case s.Next != 0:
		text += fmt.Sprintf(", and %d from epoch %d, but as things stand %s", s.Next, s.From, harmless(s.Obstacle))
	case s.Raisable:
		text += fmt.Sprintf(`; the stewards can raise it, with "lanternpost raise-level %d"`, s.Level+1)
	case offered:
		text += "; it cannot rise yet, since " + harmless(s.Obstacle)
	}
	if s.Level > record.NewestLevel {
		text += fmt.Sprintf("\n\tthis program supports only level %d; install a newer release", record.NewestLevel)
	}
	return text
}

// someNodes counts nodes and, if named is set, names the first few.
func someNodes(ids []proof.Key, role string, named bool) string {
	text := fmt.Sprint(len(ids), " ", role)
	if len(ids) == 1 {
		text = strings.TrimSuffix(text, "s")
	}
	if !named || len(ids) == 0 {
		return text
	}
	var names []string
	for _, id := range ids[:min(len(ids), maxNodesShown)] {
		names = append(names, id.Short())
	}
	if len(ids) > maxNodesShown {
		names = append(names, "...")
	}
	return fmt.Sprintf("%s (%s)", text, strings.Join(names, " "))
}
