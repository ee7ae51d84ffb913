package home

import (
	"encoding/hex"
	"errors"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

type chain struct{ *proof.Grant }

func (ch *chain) Code(c *codec.Coder) { proof.CodeGrant(c, &ch.Grant) }

// GrantText returns a grant as people pass it on and homes keep it. Of a plain one that is only the signature.
func GrantText(g *proof.Grant) string {
	if g.IsPlain() {
		return hex.EncodeToString(g.Signature[:])
	}
	return hex.EncodeToString(codec.Encode(&chain{g}))
}

// ParseGrant is the inverse of GrantText. It checks no signature.
func ParseGrant(writer proof.Key, text string) (*proof.Grant, error) {
	if plain := (&proof.Grant{Writer: writer}); plain.Signature.UnmarshalText([]byte(text)) == nil {
		return plain, nil
	}
	var ch chain
	if coded, err := hex.DecodeString(text); err != nil || codec.Decode(coded, &ch) != nil || ch.Grant == nil {
		return nil, errors.New("not a whole grant")
	}
	ch.Writer = writer // so that another's fails as a plain one does
	return ch.Grant, nil
}
