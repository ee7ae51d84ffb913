package record

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// KindLossesEnded is the kind of a [LossesEnded].
const KindLossesEnded Kind = 68

// LossesEnded is a member's word that it has every revision of its cohort, but for the losses that the ledger still names.
type LossesEnded struct {
	Prefix proof.Prefix
	Named  proof.Hash // see NamedLosses
	Epoch  proof.Term // as in Findings
}

func (*LossesEnded) Kind() Kind { return KindLossesEnded }

func (b *LossesEnded) Code(c *codec.Coder) {
	b.Prefix.Code(c)
	b.Named.Code(c)
	codec.Uint(c, &b.Epoch)
}

// NamedLosses returns a digest of the revisions under a prefix that the ledger's list of unresolved losses names.
// A member takes that list from any one steward, and by the digest the ledger sees that it was the true one.
func NamedLosses(unresolved []Filed, prefix proof.Prefix) (digest proof.Hash) {
	for _, f := range unresolved {
		if !f.Ref.IsZero() && prefix.Contains(f.Ref.Block) {
			digest = proof.Digest("lanternpost/named-losses", &digest, &f.Ref)
		}
	}
	return digest
}
