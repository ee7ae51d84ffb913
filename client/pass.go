package client

import (
	"cmp"
	"context"
	"os"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/protocol/common/pass"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// renewalGap keeps a client whose pass is refused, or whose stewards are down, from asking them with every read.
const renewalGap = time.Minute

// A bearer is the identity that a Network makes up for itself, and the stewards' pass for it. See package pass.
// The two are kept between runs for as long as the pass is good.
type bearer struct {
	identity proof.Secret
	path     string // empty if they are not kept

	mu      sync.Mutex
	pass    wire.Pass
	askedAt time.Time
	unsaved bool
}

// A passFile is a bearer on disk.
type passFile struct {
	seed [32]byte
	pass wire.Pass
}

func (f *passFile) Code(c *codec.Coder) {
	c.Fixed(f.seed[:])
	f.pass.Code(c)
}

// loadBearer returns the bearer that is kept where c says, or else a new one with no pass.
func loadBearer(c Config) *bearer {
	if c.RouteCache == "" && c.PassFile == "" {
		return &bearer{identity: proof.NewSecret()}
	}
	b, f := &bearer{path: cmp.Or(c.PassFile, c.RouteCache+".pass")}, new(passFile)
	if file, err := os.ReadFile(b.path); err == nil && codec.Decode(file, f) == nil && time.Now().Before(pass.Expires(f.pass)) {
		b.identity, b.pass = proof.SecretFromSeed(f.seed), f.pass
	} else {
		b.identity = proof.NewSecret()
	}
	return b
}

// save writes a new pass to disk. The file is a cache, so a failure costs only time.
func (b *bearer) save() {
	if b.unsaved && b.path != "" {
		_ = durable.WriteFile(b.path, codec.Encode(&passFile{b.identity.Seed(), b.pass}), 0o600)
	}
}

// due reports whether to ask for a new pass now, and if so takes note that this is being done.
func (b *bearer) due(refused func() bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if now.Sub(b.askedAt) < renewalGap || pass.Expires(b.pass).Sub(now) > pass.Life/2 && !refused() {
		return false
	}
	b.askedAt = now
	return true
}

// Introduce has the stewards vouch for this machine's address, so that peers will send it blocks at the first asking.
// Reads do that in the background when it is needed. Calling it beforehand saves the first of them a round trip.
func (n *Network) Introduce(ctx context.Context) error {
	p, err := pass.Obtain(rpc.NewLink(ctx, n.wrap(n.node)), n.verifier, n.bearer.identity.Key())
	if err != nil {
		return err
	}
	n.node.Present(codec.Encode(&p))
	n.bearer.mu.Lock()
	defer n.bearer.mu.Unlock()
	n.bearer.pass, n.bearer.unsaved = p, true
	return nil
}

// renewPass gets a new pass in the background, if one is due. Close does not wait for it.
// Stewards vouch only by datagram, so a client that has none would dial them all for nothing.
func (n *Network) renewPass() {
	if !n.quorum.Peers().NoDatagrams.Load() && n.bearer.due(n.node.PassRefused) {
		n.renewing.Go(func() { _ = n.Introduce(n.background) })
	}
}
