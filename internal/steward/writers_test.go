package steward_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func TestRevokeReturnsOnlyWhenNoCohortObeysTheWriter(t *testing.T) {
	slow.Test(t)
	n := newNetwork(t)
	var cut atomic.Bool // the peers get their heartbeats through, but cannot fetch the registry
	for _, d := range n.stewards {
		d.config.WrapHandler = func(h rpc.Handler) rpc.Handler {
			return rpc.HandlerFunc(func(from proof.Key, request wire.Message) wire.Message {
				if cut.Load() && rpc.Is[*wire.ListCollections](request) {
					return wire.Fail(wire.ErrBusy)
				}
				return h.Handle(from, request)
			})
		}
	}
	n.start(n.stewards...)
	network, owner, secret := n.runRealPeers().Network(), proof.NewSecret(), proof.NewSecret()
	token := record.Invite(n.genesis.Network, n.inviter, proof.NewSecret(), record.Offer{For: record.ForCollections, Uses: 1})
	n.must(network.Register(t.Context(), owner, token.String()))
	grant, err := network.Grant(t.Context(), owner, secret.Key())
	n.must(err)
	write := func() error {
		_, err := network.Client(secret, nil).In(owner.Key()).WithGrant(grant).Put(t.Context(), "atlas", []byte("maps"), client.PutOptions{})
		return err
	}
	n.eventually("write with the grant", write)

	// The members lose their leases, so none can say what the writer had begun.
	cut.Store(true)
	if err := network.Revoke(t.Context(), owner, secret.Key()); !errors.Is(err, client.ErrUnknown) || !strings.Contains(err.Error(), "no new write can be made") {
		t.Errorf("the revocation ends with %v", err)
	}
	if write() == nil {
		t.Error("the revoked writer has saved a write")
	}
	cut.Store(false)
	n.eventually("repeat the revocation", func() error {
		if err := network.Revoke(t.Context(), owner, secret.Key()); !errors.Is(err, client.ErrBadInput) {
			return fmt.Errorf("it ends with %v", err)
		}
		return nil
	})
}

func TestAGrantBeyondTheLimitSaysSo(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.start(n.stewards...)
	owner, writers := proof.NewSecret(), make([]proof.Key, record.MaxWriters)
	token := record.Invite(n.genesis.Network, n.inviter, proof.NewSecret(), record.Offer{For: record.ForCollections, Uses: 1})
	n.commit(n.stewards[0], owner, &record.Register{Admission: token.Admit(owner.Key()), Writers: writers})
	for _, d := range n.stewards {
		insist[*wire.Collections](n, n.client, d, &wire.FetchCollection{Owner: owner.Key()})
	}
	_, err := n.dial(n.genesis).Grant(t.Context(), owner, proof.NewSecret().Key())
	if !errors.Is(err, client.ErrBadInput) || !strings.Contains(err.Error(), "at most 64 writers") {
		t.Errorf("the grant gives: %v", err)
	}
}
