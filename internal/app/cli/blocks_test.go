package cli

import (
	"encoding/json"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

func TestTheResultOfAWriteSaysIfItIsNotAnchored(t *testing.T) {
	for want, b := range map[string]*client.Block{
		`{"revision":"1.1","size":0}`:                   {Anchored: true},
		`{"revision":"1.1","size":0,"undated":true}`:    {Undated: true},
		`{"revision":"1.1","size":0,"unanchored":true}`: {},
	} {
		b.Revision, b.Fresh = proof.Revision{Term: 1, Seq: 1}, true
		if got, _ := json.Marshal(resultOf(b)); string(got) != want {
			t.Errorf("the result is %s, want %s", got, want)
		}
	}
}
