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
	routes      codec.Value
}

func (f *contents) Code(c *codec.Coder) {
	codec.List(c, &f.successions, wire.MaxSuccessions)
	f.routes.Code(c)
}

// Save writes the successions that v knows, and what the node knows of routes.
func Save(path string, v *proof.Verifier, routes codec.Value) error {
	return durable.WriteFile(path, codec.Encode(&contents{v.Successions(), routes}), 0o600)
}

// Load has v follow the saved successions, and fills routes, which have yet to be verified. Unless ok, they are not to be used.
func Load(path string, v *proof.Verifier, routes codec.Value) (ok bool) {
	f := contents{routes: routes}
	if file, err := os.ReadFile(path); err != nil || codec.Decode(file, &f) != nil {
		return false
	}
	_ = v.Follow(f.successions)
	return true
}
