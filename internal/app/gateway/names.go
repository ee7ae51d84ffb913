package gateway

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

const (
	namesPrefix = "/v1/names/"
	// listingsAtOnce bounds what strangers can make the gateway ask, since each page takes a request to every member of every cohort.
	listingsAtOnce = 4
)

// names serves one page of a collection's blocks.
func (g *gateway) names(w http.ResponseWriter, r *http.Request) error {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		return notAllowed(w, "GET, HEAD")
	}
	c, err := g.collection(strings.TrimPrefix(r.URL.Path, namesPrefix))
	if err != nil {
		return err
	}
	query := r.URL.Query()
	o := client.ListOptions{Prefix: query.Get("prefix"), After: query.Get("after")}
	if query.Has("limit") {
		if o.Limit, err = strconv.Atoi(query.Get("limit")); err != nil || o.Limit < 1 || o.Limit > client.DefaultListLimit {
			return fmt.Errorf("%w: the limit is a number from 1 to %d", client.ErrBadInput, client.DefaultListLimit)
		}
	}
	ctx, cancel := client.WithTimeout(r.Context(), g.Timeout)
	defer cancel()
	if err := g.listings.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("%w: too many listings are under way", client.ErrRefused)
	}
	page, err := c.List(ctx, o)
	if g.listings.Release(1); err != nil {
		return err
	}
	caveat := page.Caveat
	fresh := !caveat.Unconfirmed && !caveat.Gap
	if markGap(w, caveat.Gap); !fresh && query.Has("strict") {
		return fmt.Errorf("%w: %w", client.ErrRefused, caveat)
	}
	w.Header()["Lanternpost-Fresh"] = truth[fresh]
	mark(w, caveat, false)
	if err := admit(r, caveat, proof.Revision{}); err != nil {
		return err
	}
	type block struct {
		Name     string         `json:"name"`
		Revision proof.Revision `json:"revision"`
		Size     int            `json:"size"`
	}
	blocks := make([]block, len(page.Entries))
	for i, e := range page.Entries {
		blocks[i] = block{e.Name, e.Revision, e.Size}
	}
	if !endedByCondition(w, r) {
		sendJSON(w, struct {
			Blocks []block `json:"blocks"`
			Next   string  `json:"next,omitempty"`
		}{blocks, page.Next})
	}
	return nil
}
