package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// blocksPerPage makes the round trips of a long listing few, and takes a few megabytes.
const blocksPerPage = 10_000

type listedBlock struct {
	Name        string         `json:"name"`
	Revision    proof.Revision `json:"revision"`
	Size        int            `json:"size"`
	Unconfirmed bool           `json:"unconfirmed,omitempty"`
	Gap         bool           `json:"gap,omitempty"`
	Forked      bool           `json:"forked,omitempty"`
	Unanchored  bool           `json:"unanchored,omitempty"`
}

// A lister is a [client.Client].
type lister interface {
	List(context.Context, client.ListOptions) (*client.Listing, error)
}

// listBlocks prints each page as it comes. In JSON it leaves the list open if it fails part of the way, so that it cannot pass for whole.
func (cmd *lsCommand) listBlocks(ctx context.Context, g *globals, c lister, to io.Writer) error {
	out := bufio.NewWriter(to)
	defer out.Flush()
	var caveat client.Caveat
	var mayLack bool      // some block is left out for a tombstone that is in doubt
	var last *listedBlock // held back, so that it can carry the caveat of a later page that shows nothing
	separator := "["
	printLast := func() {
		if last == nil {
			return
		} else if !g.JSON {
			fmt.Fprintf(out, "%s\t%v\t%v\n", printable(last.Name), last.Revision, size(last.Size))
			return
		}
		last.Unconfirmed, last.Gap = caveat.Unconfirmed || mayLack, caveat.Gap
		out.WriteString(separator)
		separator = ","
		_ = json.NewEncoder(out).Encode(last) // the next flush reports a failure to write
	}
	hidden := func(name string) bool { return archive.IsReserved(name) && !archive.IsReserved(cmd.Prefix) }
	heed := func(e client.Entry, fate string) {
		caveat = caveat.And(client.Caveat{Forked: e.Forked, Unanchored: e.Unanchored})
		for _, doubt := range marksOf(e.Revision, e.Forked, e.Unanchored) {
			warn("%q%s: %s", e.Name, fate, doubt)
		}
	}
	for o, more := (client.ListOptions{Prefix: cmd.Prefix, Limit: blocksPerPage}), true; more; {
		pageCtx, cancel := client.WithTimeout(ctx, g.timeout())
		page, err := c.List(pageCtx, o)
		if cancel(); err != nil {
			return err
		}
		caveat = caveat.And(client.Caveat{Unconfirmed: page.Caveat.Unconfirmed, Gap: page.Caveat.Gap})
		for _, e := range page.Deleted {
			if !hidden(e.Name) {
				heed(e, " is left out as deleted")
				mayLack = true
			}
		}
		for _, e := range page.Entries {
			if !hidden(e.Name) {
				printLast()
				last = &listedBlock{Name: e.Name, Revision: e.Revision, Size: e.Size, Forked: e.Forked, Unanchored: e.Unanchored}
				heed(e, "")
			}
		}
		if o.After, more = page.Next, page.Next != ""; hidden(o.After) {
			o.After = archive.AfterReserved
		}
		if err := out.Flush(); err != nil {
			return err
		}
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
