package s3

import (
	"testing"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

func TestAWriteIsMadeAgainOnlyIfItCannotHaveBeenSaved(t *testing.T) {
	own, base, later := randomID(), proof.Revision{Term: 1, Seq: 5}, proof.Revision{Term: 1, Seq: 9}
	at := func(revision, keepFrom proof.Revision) []*client.Block {
		b := &client.Block{Revision: revision, Proof: new(proof.Proof)}
		b.Proof.Proposal.KeepFrom = keepFrom
		return []*client.Block{b}
	}
	saved := []stated{{record: &record{ObjectHead: archive.ObjectHead{Version: own}}, deleted: true}}
	for what, unsafe := range map[string]bool{
		"is empty":                    isSupplanted(own, base, nil, nil),
		"ends at its base":            isSupplanted(own, base, nil, at(base, proof.Revision{})),
		"has it, though deleted":      isSupplanted(own, base, saved, at(later, proof.Revision{})),
		"is erased where it would be": isSupplanted(own, base, nil, at(later, later)),
	} {
		if unsafe {
			t.Errorf("a write is made again although the log %s", what)
		}
	}
	if !isSupplanted(own, base, nil, at(later, base)) {
		t.Error("a write whose place is taken is not made again")
	}
}
