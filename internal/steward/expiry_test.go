package steward

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// Steward 0 lies, and puts what it likes in its bundle. By the ledger's time the invitation has not expired.
func TestAnInvitationThatExpiresAdmitsOnlyOnTheWordOfAnHonestSteward(t *testing.T) {
	net, inviter, owner := prooftest.New(3, 4), proof.NewSecret(), proof.NewSecret()
	g, expires := *net.Genesis, net.Now.Add(proof.Duration(time.Hour))
	g.Inviters = []proof.Key{inviter.Key()}
	token := record.Invite(g.Network, inviter, proof.NewSecret(), record.Offer{For: record.ForCollections, Uses: 1, Expires: expires})
	tx := record.Sign(g.Network, owner, &record.Register{Admission: token.Admit(owner.Key())})
	asked := wire.AskSecond{Tx: tx.Hash(g.Network), Expires: expires}
	second := func(by proof.Secret, what wire.AskSecond) wire.Second {
		return wire.Second{Steward: by.Key(), Signature: by.Sign(what.Digest())}
	}
	liar, honest := second(net.Stewards[0], asked), net.Stewards[1]
	with := func(more ...wire.Second) codec.Value { return &secondedTx{*tx, append(more, liar)} }
	for name, c := range map[string]struct {
		level  record.Level
		tx     codec.Value
		admits bool
	}{
		"two stewards":                  {record.Level7, with(second(honest, asked)), true},
		"no steward":                    {record.Level7, tx, false},
		"the liar alone":                {record.Level7, with(), false},
		"the liar twice":                {record.Level7, with(liar), false},
		"a stranger":                    {record.Level7, with(second(owner, asked)), false},
		"a forgery":                     {record.Level7, with(wire.Second{Steward: honest.Key(), Signature: liar.Signature}), false},
		"a word on another transaction": {record.Level7, with(second(honest, wire.AskSecond{Expires: expires})), false},
		"a word on a later expiry":      {record.Level7, with(second(honest, wire.AskSecond{Tx: asked.Tx, Expires: expires + 1})), false},
		"an old block":                  {record.Level6, tx, true},
		"junk in an old block":          {record.Level6, with(second(honest, asked)), false},
	} {
		g.Rules = int(c.level)
		state := ledger.New(&g)
		state.Begin(net.Now)
		parsed, err := parseTx(&g, codec.Encode(c.tx))
		if err == nil {
			err = parsed.applyTo(state)
		}
		if (err == nil) != c.admits || err != nil && !errors.Is(err, errUnseconded) {
			t.Errorf("with %s: %v", name, err)
		}
	}
}
