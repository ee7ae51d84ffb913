package wire

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestAFailureKeepsItsReasonAcrossTheWire(t *testing.T) {
	m, err := Decode(Append(nil, Fail(fmt.Errorf("%w: no room", ErrFull))))
	if f, ok := m.(*Failure); err != nil || !ok || !errors.Is(f, ErrFull) || f.Detail != "no room" {
		t.Fatalf("came back as %v, %v", m, err)
	}
}

func TestAMessageIsRefusedFromItsLength(t *testing.T) {
	p := prooftest.New(5, 7).Seat(proof.Prefix{}).Commit("atlas", 1, nil)
	p.Votes.Signatures = make([]proof.Signature, 50_000)
	if _, err := Decode(Append(nil, &Publish{Copy: Copy{Proof: *p}})); !errors.Is(err, codec.ErrOversized) {
		t.Fatalf("got %v, want ErrOversized", err)
	}
}

func FuzzDecode(f *testing.F) {
	for _, k := range kindByCode {
		if k != nil {
			f.Add(append([]byte{k.code}, make([]byte, 40)...))
			if _, signed := k.new().(*Submit); !signed && k.code < 120 {
				f.Add(Append(nil, k.new()))
			}
		}
	}
	p := prooftest.New(5, 7).Seat(proof.Prefix{}).Commit("atlas", 1, []byte("maps"))
	f.Add(Append(nil, &Head{Copy: &Copy{Proof: *p, Bytes: []byte("maps")}}))
	f.Add(Append(nil, &Close{Old: p.Charter, New: Route{p.Charter, make([][]string, 7)}}))
	f.Fuzz(func(t *testing.T, input []byte) {
		if m, err := Decode(input); err == nil && !bytes.Equal(Append(nil, m), input) {
			t.Fatalf("%T: %x came back as %x", m, input, Append(nil, m))
		}
	})
}
