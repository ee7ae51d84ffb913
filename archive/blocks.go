package archive

import (
	"context"
	"slices"
	"time"

	"lanternpost.org/lanternpost/client"
)

// A Lister is a [client.Client].
type Lister interface {
	List(context.Context, client.ListOptions) (*client.Listing, error)
	LongPage(context.Context) int
}

// EachBlock visits, in order, the blocks whose names have a prefix, and returns what is not known about the listing.
// It leaves out the archive's own blocks, unless the prefix is theirs.
func (a *Archive) EachBlock(ctx context.Context, prefix string, visit func(e client.Entry, sofar client.Caveat) error) (client.Caveat, error) {
	return EachListed(ctx, a.caller.AllowCaveats(), a.timeout, prefix, func(e client.Entry, sofar client.Caveat) error {
		if e.Deleted {
			return nil
		}
		return visit(e, sofar)
	})
}

// EachListed is [Archive.EachBlock] for a client that allows caveats. Before the blocks of each page,
// it also visits those that are left out for a tombstone in doubt: see [client.Listing.Deleted].
func EachListed(ctx context.Context, c Lister, timeout time.Duration, prefix string, visit func(e client.Entry, sofar client.Caveat) error) (caveat client.Caveat, _ error) {
	hidden := func(name string) bool { return IsReserved(name) && !IsReserved(prefix) }
	bounded, cancel := client.WithTimeout(ctx, timeout)
	limit := c.LongPage(bounded)
	cancel()
	for o, more := (client.ListOptions{Prefix: prefix, Limit: limit}), true; more; {
		pageCtx, cancel := client.WithTimeout(ctx, timeout)
		page, err := c.List(pageCtx, o)
		if cancel(); err != nil {
			return caveat, err
		}
		caveat = caveat.And(client.Caveat{Unconfirmed: page.Caveat.Unconfirmed, Gap: page.Caveat.Gap})
		for _, e := range slices.Concat(page.Deleted, page.Entries) {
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
