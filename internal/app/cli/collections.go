package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/pasted"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

type registerCommand struct {
	Invitation  string     `arg:"" help:"From \"lanternpost invite collection\", or a file that has it."`
	RecoveryKey string     `path:"key" placeholder:"OUT" help:"Where to write the new collection's recovery key, such as a memory stick. By default, recovery.key in the home."`
	Retention   *retention `placeholder:"30d" help:"How long an order to delete or prune waits before anything is erased."`
}

func (cmd *registerCommand) Run(ctx context.Context, g *globals) (err error) {
	if cmd.Invitation, err = g.takeInvitation(cmd.Invitation, record.ForCollections); err != nil {
		return err
	}
	dir, _, err := g.openHome()
	if err != nil {
		return err
	}
	return g.callNetwork(ctx, func(ctx context.Context, c *client.Client) error {
		keyPath := cmp.Or(cmd.RecoveryKey, home.RecoveryPath(dir))
		used, guarded, err := register(ctx, c, cmd.Invitation, keyPath, (*time.Duration)(cmd.Retention))
		if err != nil {
			return err
		}
		home.NoteRegistered(dir)
		result := map[string]any{"collection": c.Collection(), "invitation_used": used}
		if guarded {
			result["recovery_key_file"] = keyPath
			warn("the recovery key is in %s; %s", keyPath, keepOffline)
		} else if r, err := c.Registration(ctx); cmd.RecoveryKey != "" || err == nil && r.RecoveryKey == (proof.Key{}) {
			warn(`no recovery key was made, since the collection is not new or the network is below level 7; see "lanternpost recovery"`)
		}
		if !used {
			warn("the collection is registered already, with the same quota; nothing has changed, and the invitation was not used")
			return g.print(result, "the collection %v was registered already", c.Collection())
		}
		return g.print(result, "registered the collection %v, with the invitation's quota", c.Collection())
	})
}

// grantPrefix starts a grant as people pass it on: then come the collection
// and the owner's signature. It is no secret, since it serves only one writer.
const grantPrefix = "lpg1-"

type grantCommand struct {
	Writer proof.Key `arg:"" help:"What \"lanternpost key\" shows in the writer's home. A collection has at most 64 writers besides its owner."`
	// Prefix and Prune gain no speed. Prefix is off because only the owner knows how its names are divided, and Prune
	// because few writers need to free space. See journal/retention.md.
	Prefix notEmpty `placeholder:"P" help:"Only for the blocks and folders whose names begin with this."`
	Prune  bool     `help:"Also let it prune, cancel orders and run gc."`
}

func (cmd *grantCommand) Run(ctx context.Context, g *globals) error {
	return g.call(ctx, func(ctx context.Context, c *client.Client) error {
		grant, err := archive.New(c, g.timeout()).Grant(ctx, client.Writer{Key: cmd.Writer, Prefix: string(cmd.Prefix), Prunes: cmd.Prune})
		if grant == nil {
			return err
		}
		text := fmt.Sprintf("%s%v-%s", grantPrefix, c.Collection(), home.GrantText(grant))
		warn(`the writer passes this to "lanternpost accept"`)
		return cmp.Or(g.print(map[string]string{"grant": text}, "%s", text), err)
	})
}

type acceptCommand struct {
	Grant string `arg:"" help:"From \"lanternpost grant\", or a file that has it."`
}

func (cmd *acceptCommand) Run(g *globals) error {
	dir, genesis, err := g.openHome()
	if err != nil {
		return err
	}
	writer, err := home.Identity(dir)
	if err != nil {
		return err
	}
	text, err := grantIn(cmd.Grant)
	if err != nil {
		return err
	}
	var collection proof.Key
	id, signature, _ := strings.Cut(strings.TrimPrefix(text, grantPrefix), "-")
	grant, err := home.ParseGrant(writer.Key(), signature)
	if collection.UnmarshalText([]byte(id)) != nil || err != nil {
		return badInput("that is neither a whole grant in the format %s, nor a file that has one", grantPrefix)
	}
	if !grant.IsFrom(genesis.Network, collection) {
		return badInput("the grant is damaged, or is for another key or network")
	}
	if g.Collection != nil && *g.Collection != collection {
		return badInput("the grant is for the collection %v", collection)
	}
	if err := home.SetGrant(dir, collection, grant); err != nil {
		return err
	}
	return g.print(map[string]proof.Key{"collection": collection}, "this home may now write with --collection %v", collection)
}

// maxGrantFileBytes has room for a grant with what a mail puts around it.
const maxGrantFileBytes = 64 << 10

var grantPattern = regexp.MustCompile(grantPrefix + `[\w-]+`)

// grantIn returns the grant that an argument is, or that the file of that name has.
func grantIn(typed string) (string, error) {
	if _, err := os.Stat(typed); err != nil {
		return pasted.Word(typed), nil
	}
	file, err := readAtMost(typed, maxGrantFileBytes)
	text := pasted.File(file)
	if word := pasted.Word(string(text)); grantPattern.FindString(word) == word { // even if it has been wrapped
		return word, err
	}
	return string(grantPattern.Find(text)), err
}

type revokeCommand struct {
	Writer proof.Key `arg:"" help:"The writer's id."`
}

func (cmd *revokeCommand) Run(ctx context.Context, g *globals) error {
	return g.call(ctx, func(ctx context.Context, c *client.Client) error {
		if err := c.Revoke(ctx, cmd.Writer); err != nil {
			return err
		}
		return g.print(map[string]proof.Key{"revoked": cmd.Writer}, "%v may no longer write", cmd.Writer)
	})
}

type writersCommand struct{}

func (*writersCommand) Run(ctx context.Context, g *globals) error {
	return g.call(ctx, func(ctx context.Context, c *client.Client) error {
		r, err := c.Registration(ctx)
		if err != nil {
			return err
		}
		type writer struct {
			ID     proof.Key `json:"id"`
			Owner  bool      `json:"owner"`
			Prefix string    `json:"prefix,omitempty"`
			Prunes bool      `json:"prunes,omitempty"`
		}
		writers, lines := []writer{{ID: r.Owner, Owner: true}}, []string{r.Owner.String() + "\towner"}
		for _, w := range r.Writers {
			line := w.Key.String() + "\tby grant"
			if w.Prefix != "" {
				line += fmt.Sprintf(", for names that begin with %q", w.Prefix)
			}
			if w.Prunes {
				line += ", and may prune"
			}
			writers, lines = append(writers, writer{w.Key, false, w.Prefix, w.Prunes}), append(lines, line)
		}
		return g.print(writers, "%s", columns(lines))
	})
}
