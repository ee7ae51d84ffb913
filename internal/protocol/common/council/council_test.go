package council_test

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// An entry from before a grant would pass for the news that it has been revoked.
func TestOneStewardCannotPassOffAnOldEntry(t *testing.T) {
	net := prooftest.New(3, 4)
	entry := func(version uint64) *wire.Collections {
		c := record.Collection{Owner: net.Owner.Key(), Version: version}
		anchor := net.Epoch(c.Hash())[0]
		return &wire.Collections{Collections: []record.SignedCollection{{Collection: c, Anchor: anchor}}}
	}
	old, newest, verifier := entry(1), entry(2), net.Verifier()
	for _, lie := range []wire.Message{old, wire.Fail(wire.ErrUnregistered)} {
		for range 50 {
			link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
				switch net.Genesis.Stewards.Seat(to.ID) {
				case 0:
					return lie, 0
				case 1:
					return nil, rpctest.Never
				}
				return newest, time.Millisecond
			})
			if c, err := council.Collection(link, verifier, net.Owner.Key()); err != nil || c.Version != 2 {
				t.Fatalf("got %+v, %v", c, err)
			}
		}
	}
}

// One steward lies, and one has been cut off from the others. Both answer sooner than the rest.
func TestALiarAndAStewardThatIsBehindCannotPassOffAnOldEntry(t *testing.T) {
	net := prooftest.New(3, 4)
	var entries [2]*wire.Collections
	for i := range entries {
		c := record.Collection{Owner: net.Owner.Key(), Version: uint64(i + 1)}
		entries[i] = &wire.Collections{Collections: []record.SignedCollection{{Collection: c, Anchor: net.Epoch(c.Hash())[0]}}}
	}
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
		if net.Genesis.Stewards.Seat(to.ID) < 2 {
			return entries[0], 0
		}
		return entries[1], time.Second
	})
	if c, err := council.Collection(link, net.Verifier(), net.Owner.Key()); err != nil || c.Version != 2 {
		t.Fatalf("got %+v, %v", c, err)
	}
}
