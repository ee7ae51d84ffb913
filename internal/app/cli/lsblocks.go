package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

type listedBlock struct {
	Name        string         `json:"name"`
	Revision    proof.Revision `json:"revision"`
	Size        int            `json:"size"`
	Unconfirmed bool           `json:"unconfirmed,omitempty"`
	Gap         bool           `json:"gap,omitempty"`
	Forked      bool           `json:"forked,omitempty"`
	Unanchored  bool           `json:"unanchored,omitempty"`
}

// listBlocks prints each page as it comes. In JSON it leaves the list open if it fails part of the way, so that it cannot pass for whole.
func (cmd *lsCommand) listBlocks(ctx context.Context, g *globals, c *client.Client) error {
	out := bufio.NewWriter(os.Stdout)
	defer out.Flush()
	var caveat client.Caveat
	var last *listedBlock // held back, so that it can carry the caveat of a later page that shows nothing
	separator := "["
	printLast := func() {
		if last == nil {
			return
		} else if !g.JSON {
			fmt.Fprintf(out, "%s\t%v\t%v\n", harmless(last.Name), last.Revision, size(last.Size))
			return
		}
		last.Unconfirmed, last.Gap = caveat.Unconfirmed, caveat.Gap
		out.WriteString(separator)
		separator = ","
		_ = json.NewEncoder(out).Encode(last) // the next flush reports a failure to write
	}
	ofList, err := archive.New(c, g.timeout()).EachBlock(ctx, cmd.Prefix, func(e client.Entry, sofar client.Caveat) error {
		caveat = caveat.And(sofar).And(client.Caveat{Forked: e.Forked, Unanchored: e.Unanchored})
		printLast()
		last = &listedBlock{Name: e.Name, Revision: e.Revision, Size: e.Size, Forked: e.Forked, Unanchored: e.Unanchored}
		for _, doubt := range doubtsOf(&client.Block{Revision: e.Revision, Fresh: true, Anchored: !e.Unanchored, Forked: e.Forked}, revision{}) {
			warn("%q: %s", e.Name, doubt)
		}
		_, failed := out.Write(nil) // it keeps the error of any earlier write
		return failed
	})
	if caveat = caveat.And(ofList); err != nil {
		return err
	}
	if caveat.Gap {
		warn("%v: blocks may be missing from this list, or out of date; see \"lanternpost findings\"", client.ErrGap)
	}
	if caveat.Unconfirmed {
		warn("this list is unconfirmed: too few members of some cohort answered, and blocks may be missing from it, or out of date")
	}
	switch printLast(); {
	case !g.JSON:
	case last != nil:
		out.WriteString("]\n")
	case caveat.Err() != nil:
		return errSeemsEmpty("the list of blocks", caveat.Gap)
	default:
		out.WriteString("[]\n")
	}
	return cmd.delivered(out.Flush(), caveat)
}

type acceptGapsCommand struct{}

func (*acceptGapsCommand) Run(ctx context.Context, g *globals) error {
	return g.connect(func(c *client.Client) error {
		accepted, err := c.AcceptGaps(ctx)
		if err != nil {
			return err
		} else if !accepted {
			return g.print(map[string]bool{"accepted": false}, "no cohort has a gap")
		}
		return g.print(map[string]bool{"accepted": true}, "listings of blocks no longer report the gaps so far")
	})
}
