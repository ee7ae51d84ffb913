package proof_test

import (
	"reflect"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// Any guide may tell a client of a succession, and any steward may tell a peer. It needs no key to alter the addresses.
func TestFalseAddressesInASuccessionDoNotLast(t *testing.T) {
	if knownbug.Open(t, "stewards-3") {
		return
	}
	net := prooftest.New(3, 4)
	genuine := proof.Succession{From: 2, Stewards: slices.Clone(net.Genesis.Stewards)}
	for i := range genuine.Stewards {
		genuine.Stewards[i].Addrs = []string{"/dns/steward.example/tcp/4640"}
	}
	for i, steward := range net.Stewards[:3] {
		genuine.Retiring.Add(i, steward.Sign(genuine.Digest(net.Genesis.Network)))
	}
	altered := genuine
	altered.Stewards = slices.Clone(genuine.Stewards)
	for i := range altered.Stewards {
		altered.Stewards[i].Addrs = []string{"/ip4/192.0.2.1/tcp/9"}
	}

	v := net.Verifier()
	_ = v.Follow([]proof.Succession{altered})
	if err := v.Follow([]proof.Succession{genuine}); err != nil {
		t.Fatal(err)
	}
	if got := v.Council(); !reflect.DeepEqual(got, genuine.Stewards) {
		t.Errorf("after the genuine succession, the first steward is still looked for at %v", got[0].Addrs)
	}
}
