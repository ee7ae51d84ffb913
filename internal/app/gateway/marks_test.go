package gateway

import (
	"net/http/httptest"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

func TestHeadersTellAYoungRevisionFromAnUnanchoredOne(t *testing.T) {
	for want, b := range map[string]*client.Block{
		"Anchored cached ": {Anchored: true},
		"Anchored Unsure ": {Anchored: true, Unsure: true},
		"Undated ":         {Undated: true},
		"Undated Unsure ":  {Undated: true, Unsure: true},
		"":                 {},
	} {
		w, got := httptest.NewRecorder(), ""
		describe(w, b)
		terms{revision: proof.Revision{Term: 1, Seq: 1}}.allowCaching(w, b)
		for _, name := range []string{"Anchored", "Undated", "Unsure"} {
			if w.Header().Get("Lanternpost-"+name) != "false" {
				got += name + " "
			}
		}
		if w.Header().Get("Cache-Control") != "" {
			got += "cached "
		}
		if got != want {
			t.Errorf("%+v is sent as %q, want %q", b, got, want)
		}
	}
}
