package client

import (
	"testing"

	"lanternpost.org/lanternpost/internal/protocol/client/catalogue"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// The cohorts answer in any order, and the one with the gap lists no name.
func TestAPageHasAGapIfAnyCohortHasOne(t *testing.T) {
	for name, gap := range map[string]proof.Gap{"none": {}, "open": {From: 3, To: 5}, "written off": {To: 5}} {
		for place := range 3 {
			s := &sweep{client: new(Client)}
			for i := range 3 {
				route := new(wire.Route)
				if i == place {
					route.Charter.Gap = gap
				}
				s.take(proof.Prefix{}, route, catalogue.Page{Confirmed: true, Heard: 7})
			}
			if s.caveat != (Caveat{Gap: gap.From != 0}) || s.writtenOffTo != gap.To {
				t.Errorf("with the gap of cohort %d %s, the page has %#v, and gaps up to %d", place, name, s.caveat, s.writtenOffTo)
			}
			for accepted := range proof.Term(7) {
				if got := s.doubtsAfter(accepted); got != (Caveat{Gap: gap.From != 0 || accepted < gap.To}) {
					t.Errorf("with the gap of cohort %d %s, and gaps accepted up to %d, the page has %#v", place, name, accepted, got)
				}
			}
		}
	}
}
