package e2e

import (
	"sync"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Whether an answer is "in time" must not depend on how busy the machine is, so
// these readers get their members' answers in an order that the test decides.

// readHearingFirst reads with every other answer held back until holder has sent its proof.
func (n *network) readHearingFirst(holder *testbed.Node, name string) *client.Block {
	n.t.Helper()
	return n.readInOrder(name, func(from proof.Key, reply wire.Message) (hold, release bool) {
		head, _ := reply.(*wire.Head)
		_, isCopy := reply.(*wire.Copy)
		return from != holder.ID && head != nil, from == holder.ID && (isCopy || head != nil && head.Copy != nil)
	})
}

// readHearingLast reads with holder's answer held back until the read has returned.
func (n *network) readHearingLast(holder *testbed.Node, name string) *client.Block {
	n.t.Helper()
	return n.readInOrder(name, func(from proof.Key, reply wire.Message) (hold, release bool) {
		_, isHead := reply.(*wire.Head)
		return from == holder.ID && isHead, false
	})
}

func (n *network) readInOrder(name string, rule func(from proof.Key, reply wire.Message) (hold, release bool)) (got *client.Block) {
	n.t.Helper()
	n.Eventually(name+" is read", func() bool {
		released := make(chan struct{})
		u := &reorderer{rule: rule, released: released, release: sync.OnceFunc(func() { close(released) })}
		defer u.release()
		network, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { u.caller = c; return u }})
		n.Must(err)
		n.t.Cleanup(func() { network.Close() })
		if got, err = network.Client(n.Owner, nil).AllowCaveats().Get(n.t.Context(), name, client.GetOptions{}); err != nil {
			n.t.Log(err)
		}
		return err == nil
	})
	return got
}

// A reorderer is a caller that holds back some replies until they are released.
type reorderer struct {
	caller   rpc.Caller
	rule     func(from proof.Key, reply wire.Message) (hold, release bool)
	released <-chan struct{}
	release  func()
}

func (u *reorderer) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	u.caller.Go(to, request, timeout, func(reply wire.Message, err error) {
		hold, release := u.rule(to.ID, reply)
		if hold {
			go func() { <-u.released; done(reply, err) }()
			return
		}
		if done(reply, err); release {
			u.release()
		}
	})
}
