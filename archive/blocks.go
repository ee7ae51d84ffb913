package archive

import (
	"context"

	"lanternpost.org/lanternpost/client"
)

// EachBlock visits, in order, the blocks whose names have a prefix, and returns what is not known about the listing.
// It leaves out the archive's own blocks, unless the prefix is theirs.
func (a *Archive) EachBlock(ctx context.Context, prefix string, visit func(e client.Entry, sofar client.Caveat) error) (caveat client.Caveat, _ error) {
	hidden := func(name string) bool { return IsReserved(name) && !IsReserved(prefix) }
	bounded, cancel := client.WithTimeout(ctx, a.timeout)
	limit := a.caller.LongPage(bounded)
	cancel()
	for o, more := (client.ListOptions{Prefix: prefix, Limit: limit}), true; more; {
		pageCtx, cancel := client.WithTimeout(ctx, a.timeout)
		page, err := a.caller.AllowCaveats().List(pageCtx, o)
		if cancel(); err != nil {
			return caveat, err
		}
		caveat = caveat.And(client.Caveat{Unconfirmed: page.Caveat.Unconfirmed, Gap: page.Caveat.Gap})
		for _, e := range page.Entries {
			if hidden(e.Name) {
				continue
			} else if err := visit(e, caveat); err != nil {
				return caveat, err
			}
		}
		if o.After, more = page.Next, page.Next != ""; hidden(o.After) {
			o.After = AfterReserved
		}
	}
	return caveat, nil
}
