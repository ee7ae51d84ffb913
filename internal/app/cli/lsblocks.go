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

type listedBlock struct {
	Name     string         `json:"name"`
	Revision proof.Revision `json:"revision"`
	Size     int            `json:"size"`
	caveatResult
}

// listBlocks prints each page as it comes. In JSON it leaves the list open if it fails part of the way, so that it cannot pass for whole.
func (cmd *lsCommand) listBlocks(ctx context.Context, g *globals, c archive.Lister, to io.Writer) error {
	out := bufio.NewWriter(to)
	defer out.Flush()
	var caveat, mayLack client.Caveat // of the whole answer, and the part of it by which blocks may be missing
	var last *listedBlock             // held back, so that it can carry the caveat of a later page that shows nothing
	separator := "["
	printLast := func() {
		if last == nil {
			return
		} else if !g.JSON {
			fmt.Fprintf(out, "%s\t%v\t%v\n", printable(last.Name), last.Revision, size(last.Size))
			return
		}
		last.caveatResult = caveatResult(client.Caveat(last.caveatResult).And(onItems(mayLack)))
		out.WriteString(separator)
		separator = ","
		_ = json.NewEncoder(out).Encode(last) // the next flush reports a failure to write
	}
	ofList, err := archive.EachListed(ctx, c, g.timeout(), string(cmd.Prefix), func(e client.Entry, sofar client.Caveat) error {
		caveat, mayLack = caveat.And(e.Doubts()), mayLack.And(sofar)
		subject := fmt.Sprintf("revision %v of %q", e.Revision, e.Name)
		if e.Deleted {
			mayLack = mayLack.And(e.Doubts())
			warn("%q is left out as deleted", e.Name)
		} else {
			printLast()
			last = &listedBlock{e.Name, e.Revision, e.Size, caveatResult(e.Doubts())}
		}
		warnOf(subject, e.Doubts())
		_, failed := out.Write(nil) // it keeps the error of any earlier write
		return failed
	})
	if caveat, mayLack = caveat.And(ofList), mayLack.And(ofList); err != nil {
		return err
	}
	warnOf("this list", ofList)
	switch printLast(); {
	case !g.JSON:
	case last != nil:
		out.WriteString("]\n")
	case caveat.Err() != nil:
		return errSeemsEmpty("the list of blocks", caveat)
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
