package datagram

import (
	"testing"

	"lanternpost.org/lanternpost/proof"
)

func TestACarrierCannotPassOffAnyLetterButTheReply(t *testing.T) {
	ring := func() *Keyring { return NewKeyring(proof.Hash{1}, proof.NewSecret(), 8) }
	reader, member, carrier := ring(), ring(), ring()
	seal := func(from, to *Keyring, answers []byte) []byte {
		letter, err := from.SealLetter(to.self, []byte("head"), answers)
		if err != nil {
			t.Fatal(err)
		}
		return letter
	}
	earlier, request := seal(reader, member, nil), seal(reader, member, nil)
	if body, err := reader.OpenLetter(member.self, seal(member, reader, request), request); err != nil || string(body) != "head" {
		t.Fatalf("the reply opens as %q: %v", body, err)
	}
	for what, letter := range map[string][]byte{
		"an earlier reply": seal(member, reader, earlier), "its own": seal(carrier, reader, request),
		"the reader's own": seal(reader, member, request), "a scrap": {1},
	} {
		if _, err := reader.OpenLetter(member.self, letter, request); err == nil {
			t.Errorf("the carrier passed off %s", what)
		}
	}
}
