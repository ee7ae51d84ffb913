package cli

import (
	"cmp"
	"context"
	"fmt"

	"lanternpost.org/lanternpost/client"
)

type peersCommand struct {
	All bool `help:"List those that have gone too, even if they are hundreds."`
}

func (cmd *peersCommand) Run(ctx context.Context, g *globals) error {
	return g.callNetwork(ctx, func(ctx context.Context, c *client.Client) error {
		roster, err := c.Network().Peers(showSurvey(ctx), client.PeersOptions{All: cmd.All})
		if err != nil {
			return err
		}
		var used int64
		rows, silent := []string{"PEER\tSTATE\tSEATS\tUSED\tCAPACITY\tOPERATOR\tVERSION\tADDRESS"}, 0
		for _, v := range roster.List {
			if used += *cmp.Or(v.Bytes, new(int64)); v.Silent {
				silent++
			}
			rows = append(rows, fmt.Sprintf("%v\t%s\t%d\t%s\t%v\t%s\t%s\t%s", v.ID, v.Condition(), v.Seats, usedOf(v.Bytes, v.CapacityBytes),
				size(v.CapacityBytes), cell(v.Operator), cell(v.Release), cell(cmp.Or(v.Addrs...))))
		}
		return g.print(roster.List, "%s\n\npeers: %d%s; %v is used on those that answered, and the live ones have room for %v",
			columns(rows), roster.Count, also(silent, "silent"), size(used), size(roster.CapacityBytes))
	})
}

type collectionsCommand struct{}

func (*collectionsCommand) Run(ctx context.Context, g *globals) error {
	return g.callNetwork(ctx, func(ctx context.Context, c *client.Client) error {
		list, err := c.Network().Collections(showSurvey(ctx))
		if err != nil {
			return err
		} else if len(list) == 0 {
			return g.print(list, "no collection is registered")
		}
		rows := []string{"COLLECTION\tUSED\tQUOTA\tOTHER WRITERS"}
		for _, r := range list {
			quota := "none"
			if r.QuotaBytes > 0 {
				quota = size(r.QuotaBytes).String()
			}
			rows = append(rows, fmt.Sprintf("%v\t%s\t%s\t%d", r.ID, usedOf(r.Bytes, r.QuotaBytes), quota, len(r.Writers)))
		}
		return g.print(list, "%s", columns(rows))
	})
}

// usedOf shows some bytes, if they are known, as a part of a limit, if there is one.
func usedOf(bytes *int64, limit int64) string {
	switch {
	case bytes == nil:
		return "?"
	case limit == 0:
		return size(*bytes).String()
	}
	return fmt.Sprintf("%v (%.0f%%)", size(*bytes), 100*float64(*bytes)/float64(limit))
}

// cell shows a stranger's text in a table.
func cell(text string) string { return printable(cmp.Or(text, "-")) }
