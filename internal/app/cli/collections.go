package cli

import (
	"context"
	"fmt"
	"strings"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/pasted"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// asOwner runs f, which changes the ledger's entry for the home's own collection.
func (g *globals) asOwner(ctx context.Context, f func(context.Context, *client.Network, proof.Secret) error) error {
	owner, err := g.identity()
	if err != nil {
		return err
	}
	if g.Collection != nil && *g.Collection != owner.Key() {
		return fmt.Errorf("%w: only a collection's owner may do that", client.ErrForbidden)
	}
	return g.callNetwork(ctx, func(ctx context.Context, c *client.Client) error { return f(ctx, c.Network(), owner) })
}

type registerCommand struct {
	Invitation string `arg:"" help:"From \"lanternpost invite collection\"."`
}

func (cmd *registerCommand) Run(ctx context.Context, g *globals) error {
	return g.asOwner(ctx, func(ctx context.Context, n *client.Network, owner proof.Secret) error {
		if err := checkInvitation(cmd.Invitation, n.Genesis(), record.ForCollections); err != nil {
			return err
		}
		used, err := n.Redeem(ctx, owner, cmd.Invitation)
		if err != nil {
			return err
		}
		if dir, err := g.homeDir(n.Genesis()); err == nil {
			home.NoteRegistered(dir)
		}
		result := map[string]any{"collection": owner.Key(), "invitation_used": used}
		if !used {
			warn("the collection is registered already, with the same quota; nothing has changed, and the invitation was not used")
			return g.print(result, "the collection %v was registered already", owner.Key())
		}
		return g.print(result, "registered the collection %v, with the invitation's quota", owner.Key())
	})
}

// grantPrefix starts a grant as people pass it on: then come the collection
// and the owner's signature. It is no secret, since it serves only one writer.
const grantPrefix = "lpg1-"

type grantCommand struct {
	Writer proof.Key `arg:"" help:"What \"lanternpost key\" shows in the writer's home. A collection has at most 64 writers besides its owner."`
}

func (cmd *grantCommand) Run(ctx context.Context, g *globals) error {
	return g.asOwner(ctx, func(ctx context.Context, n *client.Network, owner proof.Secret) error {
		grant, err := n.Grant(ctx, owner, cmd.Writer)
		if err != nil {
			return err
		}
		text := fmt.Sprintf("%s%v-%x", grantPrefix, owner.Key(), grant.Signature[:])
		warn(`the writer passes this to "lanternpost accept"`)
		return g.print(map[string]string{"grant": text}, "%s", text)
	})
}

type acceptCommand struct {
	Grant string `arg:"" help:"From \"lanternpost grant\"."`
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
	var collection proof.Key
	grant := &proof.Grant{Writer: writer.Key()}
	id, signature, _ := strings.Cut(strings.TrimPrefix(pasted.Word(cmd.Grant), grantPrefix), "-")
	if collection.UnmarshalText([]byte(id)) != nil || grant.Signature.UnmarshalText([]byte(signature)) != nil {
		return badInput("not a whole grant in the format %s", grantPrefix)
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

type revokeCommand struct {
	Writer proof.Key `arg:"" help:"The writer's id."`
}

func (cmd *revokeCommand) Run(ctx context.Context, g *globals) error {
	return g.asOwner(ctx, func(ctx context.Context, n *client.Network, owner proof.Secret) error {
		if err := n.Revoke(ctx, owner, cmd.Writer); err != nil {
			return err
		}
		return g.print(map[string]proof.Key{"revoked": cmd.Writer}, "%v may no longer write", cmd.Writer)
	})
}

type writersCommand struct{}

func (*writersCommand) Run(ctx context.Context, g *globals) error {
	return g.call(ctx, func(ctx context.Context, c *client.Client) error {
		keys, err := c.Network().Writers(ctx, c.Collection())
		if err != nil {
			return err
		}
		type writer struct {
			ID    proof.Key `json:"id"`
			Owner bool      `json:"owner"`
		}
		writers, lines := []writer{{c.Collection(), true}}, []string{c.Collection().String() + "\towner"}
		for _, key := range keys {
			writers, lines = append(writers, writer{ID: key}), append(lines, key.String()+"\tby grant")
		}
		return g.print(writers, "%s", columns(lines))
	})
}
