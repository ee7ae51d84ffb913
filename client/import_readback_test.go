package client_test

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A rot makes every member answer as one that has lost the bytes of a revision, until it is sent them again.
type rot struct {
	rpc.Caller
	lost    proof.Revision
	forever bool
	mended  *sync.Map // by member
}

func (r rot) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if m, ok := request.(*wire.Publish); ok && !r.forever && m.Proof.Proposal.Revision == r.lost && m.Proof.Proposal.CheckContent(m.Bytes) == nil {
		r.mended.Store(to.ID, true)
	}
	r.Caller.Go(to, request, timeout, func(reply wire.Message, err error) {
		_, mended := r.mended.Load(to.ID)
		if head, ok := reply.(*wire.Head); ok && head.Revision == r.lost && !mended {
			if head.Held = false; head.Copy != nil {
				head.Copy.Bytes = nil
			}
		}
		done(reply, err)
	})
}

func TestAMoveDoesNotCountACopyWhoseBytesTheNewNetworkHasLost(t *testing.T) {
	slow.Test(t)
	n := startTwoNetworks(t)
	for _, c := range []struct{ ownerWrites, forever bool }{{false, false}, {true, false}, {false, true}} {
		r := n.newRemoval(t)
		r.writeOld("draft", "final")
		_, err := r.move(mishap{})
		r.require(err == nil, "move: %v", err)
		if c.ownerWrites {
			r.writeOwn("the owner's")
		}
		log, before := r.log(r.atNext)
		var mended sync.Map
		to, err := client.Dial(client.Config{Genesis: r.next.Genesis, WrapCaller: func(real rpc.Caller) rpc.Caller { return rot{real, log[0].Revision, c.forever, &mended} }})
		r.next.Must(err)
		owner := to.Client(r.next.Owner, nil)
		_, err = owner.Move(t.Context(), r.from, r.history())
		_, now := r.log(r.atNext)
		r.require(slices.Equal(now, before), "the move has made new revisions, of which an old one could have stayed on top: %q", now)
		if c.forever {
			r.require(errors.Is(err, client.ErrRefused), "the draft stays lost, and the move gives %v", err)
		} else {
			draft, unread := owner.Get(t.Context(), log[0].Proof.Proposal.Name, client.GetOptions{Revision: log[0].Revision})
			r.require(err == nil && draft != nil && string(draft.Data) == "draft", "the move gives %v, and a read of the draft %v", err, unread)
		}
		to.Close()
	}
}

func TestAMoveWritesADeletionAgainOnlyIfNoMemberVouchesForIt(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("draft", tombstone)
	for range 2 {
		_, err := r.move(mishap{})
		r.require(err == nil, "move: %v", err)
	}
	log, texts := r.log(r.atNext)
	r.require(len(log) == 2, "two moves have left %q", texts)
	to, err := client.Dial(client.Config{Genesis: r.next.Genesis, WrapCaller: func(real rpc.Caller) rpc.Caller { return rot{real, log[1].Revision, true, new(sync.Map)} }})
	r.next.Must(err)
	defer to.Close()
	_, err = to.Client(r.next.Owner, nil).Move(t.Context(), r.from, r.history())
	log, texts = r.log(r.atNext)
	r.require(err == nil && len(log) == 3 && log[2].Deleted, "the move gives %v, and leaves %q", err, texts)
}

func TestAMoveDoesNotTakeSilenceForALostCopy(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("draft", "final")
	_, err := r.move(mishap{})
	r.require(err == nil, "move: %v", err)
	_, before := r.log(r.atNext)
	var drops atomic.Pointer[func(wire.Message) bool]
	drops.Store(new(func(request wire.Message) bool {
		query, ok := request.(*wire.Query)
		return ok && !query.Revision.IsZero()
	}))
	to := dialCensored(r.next, &drops)
	defer to.Close()
	_, err = to.Client(r.next.Owner, nil).Move(t.Context(), r.from, r.history())
	_, now := r.log(r.atNext)
	r.require(errors.Is(err, client.ErrRefused) && slices.Equal(now, before), "the move gives %v, and leaves %q", err, now)
}
