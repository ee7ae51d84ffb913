//go:build 386 || arm

package directory

import (
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// Half of all sums have their top bit set, which makes a negative int here. Run it with GOARCH=386.
func TestAHighSumDoesNotCrashA32BitPeer(t *testing.T) {
	if knownbug.Open(t, "transport-7") {
		return
	}
	defer func() {
		if r := recover(); r != nil {
			t.Error("one request for the directory makes the peer panic: ", r)
		}
	}()
	NewReplica(prooftest.New(5, 7).Verifier()).Answer(&wire.FetchDirectory{Sums: []uint32{1<<31 + 1}})
}
