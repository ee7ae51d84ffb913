package comet

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// Only in these tests are there names. Stewards listen at 127.0.0.1 alone.
func init() {
	lookupIP = func(ctx context.Context, network, host string) ([]netip.Addr, error) {
		switch host {
		case "two.invalid":
			return []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.1")}, nil
		case "none.invalid":
			return nil, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
		}
		return net.DefaultResolver.LookupNetIP(ctx, network, host)
	}
}

// foundAt founds a ledger whose genesis has another host in each address for stewards.
func foundAt(t *testing.T, host string) *quartet {
	q := newCouncil(t, 4)
	var listen []string
	for seat, s := range q.net.Genesis.Stewards {
		listen = append(listen, s.Consensus)
		q.net.Genesis.Stewards[seat].Consensus = strings.Replace(s.Consensus, "127.0.0.1", host, 1)
	}
	for seat := range q.engines {
		q.start(seat, Config{Dir: t.TempDir(), Listen: listen[seat], Found: func() error { return nil }})
	}
	return q
}

func TestStewardsTryEveryAddressOfAName(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	if q := foundAt(t, " two.invalid"); q.sync(0, 30*time.Second) != nil { // an earlier program let that space into a genesis
		t.Errorf("no block is agreed:%v", q)
	}
}

func TestAStewardSaysWhomItCannotConnectTo(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q := foundAt(t, "none.invalid")
	for start := time.Now(); !slices.Equal(q.engines[0].Load().Waiting().Unreached, q.ids(1, 2, 3)); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatalf("it says %+v", q.engines[0].Load().Waiting())
		}
	}
}
