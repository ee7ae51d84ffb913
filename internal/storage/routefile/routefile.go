// Package routefile keeps routes between runs, with the changes of stewards that
// vouch for them. The file is a cache: a node carries on without whatever fails.
package routefile

import (
	"os"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

type contents struct {
	successions []proof.Succession
	routes      []wire.Route
	extra       codec.Value // may be nil
}

func (f *contents) Code(c *codec.Coder) {
	codec.List(c, &f.successions, wire.MaxSuccessions)
	codec.List(c, &f.routes, wire.MaxLeases)
	if f.extra != nil {
		f.extra.Code(c)
	}
}

// Save writes the successions that v knows, the routes, and extra unless that is nil.
func Save(path string, v *proof.Verifier, routes []wire.Route, extra codec.Value) error {
	return durable.WriteFile(path, codec.Encode(&contents{v.Successions(), routes, extra}), 0o600)
}

// Load has v follow the saved successions, fills extra, and returns the routes,
// which have yet to be verified. Unless ok, extra is not to be used.
func Load(path string, v *proof.Verifier, extra codec.Value) (routes []wire.Route, ok bool) {
	f := contents{extra: extra}
	if file, err := os.ReadFile(path); err != nil || codec.Decode(file, &f) != nil {
		return nil, false
	}
	_ = v.Follow(f.successions)
	return f.routes, true
}
