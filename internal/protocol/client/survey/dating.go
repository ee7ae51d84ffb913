package survey

import (
	"cmp"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/common/horizon"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// date settles the undated remnants. One passes if its term cannot have been closed, or if the members last heard that it was open.
func (s Surveyor) date(link rpc.Link, blocks [][]*Remnant) {
	p, words := poller{link: link}, make([][]horizon.Word, len(blocks))
	for i, history := range blocks {
		route := history[0].cohort
		if route == nil {
			continue
		}
		for _, r := range history {
			if open := cmp.Or(route.Charter.Gap.From, route.Charter.Term); r.Revision().Term >= open {
				r.Verified = r.Under(open)
			}
		}
		if !slices.ContainsFunc(history, func(r *Remnant) bool { return r.Verdict() == proof.Undated }) {
			continue
		}
		for _, member := range route.Contacts() {
			p.ask(member, &wire.Query{Block: history[0].Ref().Block}, shortLimit, func(a rpc.Answer) {
				if h, err := rpc.As[*wire.Head](a); err == nil {
					words[i] = append(words[i], horizon.Word{From: h.Horizon, Leased: h.Open && h.Term == route.Charter.Term})
				}
			})
		}
	}
	p.run(p.idle)
	for i, history := range blocks {
		for _, r := range history {
			// One that is merely young will never get its stamp, so it passes now.
			if dated, unsure := horizon.Date(s.Verifier.Genesis(), r.Verified, words[i]); !unsure {
				r.Verified = dated.Under(r.Revision().Term)
			}
		}
	}
}
