package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// folders lists the folders of a collection.
func (g *gateway) folders(w http.ResponseWriter, r *http.Request) error {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		return notAllowed(w, "GET, HEAD")
	}
	a, err := g.archive(strings.TrimPrefix(r.URL.Path, foldersPrefix))
	if err != nil {
		return err
	}
	folders, gap, err := a.Folders(r.Context())
	if err != nil {
		return err
	}
	list := make([]map[string]any, len(folders))
	for i, f := range folders {
		list[i] = map[string]any{"name": f.Name, "title": f.Title, "revision": f.Block.Revision}
	}
	markGap(w, gap)
	sendJSON(w, list)
	return nil
}

// serveLog lists a block's revisions with their proofs, newest first. It is the only way to get a tombstone's proof.
func serveLog(ctx context.Context, w http.ResponseWriter, c *client.Client, name string, floor proof.Revision) error {
	history, err := c.Log(ctx, name)
	if !floor.IsZero() && errors.Is(err, client.ErrAbsent) || err == nil && floor.After(history[0].Revision) {
		return fmt.Errorf("%w: no member shows revision %v of %q, or a later one", client.ErrRefused, floor, name)
	} else if err != nil {
		return err
	}
	type revision struct {
		Revision proof.Revision `json:"revision"`
		Proof    []byte         `json:"proof"`
	}
	list := make([]revision, len(history))
	for i, b := range history {
		file, err := b.Proof.MarshalBinary()
		if err != nil {
			return err
		}
		list[i] = revision{b.Revision, file}
	}
	markGap(w, slices.ContainsFunc(history, func(b *client.Block) bool { return b.Gap }))
	sendJSON(w, list)
	return nil
}

func sendJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(value)
}
