package client_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/storage/floors"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// laggards answers each query for a named revision with the head that it holds, if any, as members do that have missed a prune.
type laggards struct {
	rpc.Caller
	head *atomic.Pointer[wire.Head]
}

func (l laggards) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	query, isQuery := request.(*wire.Query)
	if !isQuery || query.Revision.IsZero() {
		l.Caller.Go(to, request, timeout, done)
	} else if head := l.head.Load(); head != nil && head.Revision == query.Revision {
		go done(head, nil)
	} else {
		l.Caller.Go(to, request, timeout, func(reply wire.Message, err error) {
			if head, ok := reply.(*wire.Head); ok && head.Copy != nil {
				l.head.CompareAndSwap(nil, head)
			}
			done(reply, err)
		})
	}
}

func TestAClientDoesNotReadWhatItHasPrunedFromMembersThatMissedThat(t *testing.T) {
	slow.Test(t)
	n := labtest.Start(t, localnet.DefaultPlan(4, 1))
	draft, final := n.Put("atlas", []byte("draft")), n.Put("atlas", []byte("final"))
	var head atomic.Pointer[wire.Head]
	network, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return laggards{c, &head} }})
	n.Must(err)
	defer network.Close()
	owner := network.Client(n.Owner, floors.InMemory()).AllowCaveats()
	_, err = owner.Get(t.Context(), "atlas", client.GetOptions{Revision: draft.Revision})
	n.Must(err)
	_, err = owner.Prune(t.Context(), "atlas", final.Revision)
	n.Must(err)
	reader, lister := network.Client(n.Owner, floors.InMemory()).AllowCaveats(), network.Client(n.Owner, floors.InMemory()).AllowCaveats()
	_, err = reader.Get(t.Context(), "atlas", client.GetOptions{Strict: true})
	n.Must(err)
	n.Eventually("the log has the order", func() bool {
		log, err := lister.Log(t.Context(), "atlas")
		return err == nil && log[0].Revision.After(final.Revision)
	})
	for who, c := range map[string]*client.Client{"gave": owner, "read": reader, "listed": lister} {
		if got, err := c.Get(t.Context(), "atlas", client.GetOptions{Revision: draft.Revision}); !errors.Is(err, client.ErrNoRevision) {
			t.Errorf("the client that %s the order gets %+v, and the error %v", who, got, err)
		}
		if _, err := c.Get(t.Context(), "atlas", client.GetOptions{Revision: final.Revision}); err != nil {
			t.Errorf("the client that %s the order does not get the revision that was kept: %v", who, err)
		}
	}
}

// forgetful gives the list of revisions that it holds in place of each member's, as members do that have missed a prune.
type forgetful struct {
	rpc.Caller
	list []proof.Proof
}

func (f forgetful) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if rpc.Is[*wire.Log](request) {
		go done(&wire.Proofs{Proofs: f.list}, nil)
	} else {
		f.Caller.Go(to, request, timeout, done)
	}
}

func TestAClientDoesNotListWhatItHasPruned(t *testing.T) {
	slow.Test(t)
	n, kept := labtest.Start(t, localnet.DefaultPlan(4, 1)), floors.InMemory()
	draft, final := n.Put("atlas", []byte("draft")), n.Put("atlas", []byte("final"))
	n.Eventually("it is pruned", func() bool {
		_, err := n.NewClient().Network().Client(n.Owner, kept).Prune(t.Context(), "atlas", final.Revision)
		return err == nil
	})
	list := []proof.Proof{*n.Put("atlas", []byte("later")).Proof, *final.Proof, *draft.Proof}
	network, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return forgetful{c, list} }})
	n.Must(err)
	defer network.Close()
	log, err := network.Client(n.Owner, kept).AllowCaveats().Log(t.Context(), "atlas")
	if n.Must(err); log[len(log)-1].Revision != final.Revision {
		t.Errorf("the log goes back to %v, though it is pruned below %v", log[len(log)-1].Revision, final.Revision)
	}
}

// unpublished loses every proof on its way to the members.
type unpublished struct{ rpc.Caller }

func (u unpublished) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if rpc.Is[*wire.Publish](request) {
		go done(nil, rpc.ErrUnreachable)
	} else {
		u.Caller.Go(to, request, timeout, done)
	}
}

func TestAPruneThatFinishesAnEarlierOneSaysWhatWasDropped(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	n := labtest.Start(t, localnet.DefaultPlan(4, 1))
	network, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return unpublished{c} }})
	n.Must(err)
	defer network.Close()
	cutShort := func(name string) (second, third proof.Revision) {
		n.Put(name, []byte("first"))
		second, third = n.Put(name, []byte("second")).Revision, n.Put(name, []byte("third")).Revision
		n.Eventually("an order is sent", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			_, err := network.Client(n.Owner, nil).Prune(ctx, name, third)
			return errors.Is(err, client.ErrUnknown)
		})
		return second, third
	}
	_, third := cutShort("atlas")
	if order, err := n.NewClient().Prune(t.Context(), "atlas", third); err != nil || order.Proof.Proposal.KeepFrom != third {
		t.Errorf("the same prune again gives %+v, and the error %v", order, err)
	}
	second, third := cutShort("gazette")
	if _, err := n.NewClient().Prune(t.Context(), "gazette", second); !errors.Is(err, client.ErrConflict) || !strings.Contains(err.Error(), "dropped the revisions before "+third.String()) {
		t.Errorf("a prune that would keep more gives %v", err)
	}
}
