package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/proof"
)

// FollowStewards is [Network.Genesis] after asking the stewards for any change. It is ErrRefused if none answers.
func (n *Network) FollowStewards(ctx context.Context) (_ *proof.Genesis, err error) {
	link, cancel := n.link(ctx)
	defer cancel()
	defer n.diagnose(ctx, nil)(&err)
	if err := n.followCouncil(link); err != nil {
		return nil, fmt.Errorf("%w: %v", ErrRefused, err)
	}
	return n.Genesis(), nil
}

// Bridge verifies a copy of p that has the bridges which p lacks, because it was exported before its stewards retired.
// If the result is still unanchored, no bridge can change that. It is ErrRefused if the stewards could not be heard.
func (n *Network) Bridge(ctx context.Context, p *proof.Proof) (_ proof.Verified, err error) {
	link, cancel := n.link(ctx)
	defer cancel()
	if p = new(*p); p.Stamp != nil {
		p.Stamp = new(*p.Stamp)
	}
	for _, e := range p.Epochs() {
		if e.Council >= uint32(len(n.verifier.Successions())) {
			continue
		} else if e.Bridge, err = council.Bridge(link, n.verifier, &e.Epoch); err != nil && !errors.Is(err, council.ErrNoBridge) {
			return proof.Verified{}, fmt.Errorf("%w: %v", ErrRefused, err)
		}
	}
	return n.verifier.Verify(p, proof.At(time.Now()))
}
