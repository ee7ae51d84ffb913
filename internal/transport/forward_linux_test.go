package transport

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/transport/p2p"
	"lanternpost.org/lanternpost/internal/transport/wantest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func init() { roles["newcomer"] = playNewcomer }

// playNewcomer asks a hidden peer for a head, and then its relay for what that must not pass on.
func playNewcomer(parent *talk) error {
	var hidden proof.Contact
	n, err := New(Config{Network: network})
	if err := errors.Join(err, parent.Decode(&hidden)); err != nil {
		return err
	}
	if err = fetch(n, hidden, 10); err == nil && n.host.IsConnected(hidden.ID) {
		err = errors.New("the head waited for a connection")
	}
	relays := p2p.RelaysOf(hidden)
	for to, request := range map[proof.Key]*wire.Query{hidden.ID: query(5000), relays[1].ID: query(10)} {
		letter, _ := n.forwarder.keys.SealLetter(to, wire.Append(nil, request), nil)
		if a := <-begin(n, relays[0], &wire.Forward{To: to, Request: letter}, 5*time.Second); rpc.Is[*wire.Sealed](a.Reply) {
			err = errors.Join(err, errors.New("a relay brought bytes, or the reply of a peer that it does not relay for"))
		}
	}
	var r report
	if err != nil {
		r.Err = err.Error()
	}
	return parent.Encode(r)
}

func TestAHiddenPeersHeadComesBeforeAnyConnectionWithIt(t *testing.T) {
	slow.EvenIfShort(t)
	v := newVillageWith(t, func(_, _ netip.Addr) (time.Duration, bool) { return 50 * time.Millisecond, false }, func(*wantest.Host) {})
	if r := ask[report](t, cast(t, v.wan.AddHost("198.51.100.3", homeUplink), "newcomer"), v.contact); !succeeded(r) {
		t.Error(r.Err)
	}
}
