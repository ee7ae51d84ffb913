package survey

import (
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// checkAllegations looks into the ledger's unconfirmed losses that no member reports any more.
// Only the peer that alleged one can end it in the ledger, and only while it has its seat.
func (c *census) checkAllegations(filed []record.Filed) {
	undecided := 0
	for _, f := range filed {
		if found := c.findings.merged[f.Subject()]; f.Kind == findings.Loss && !f.Confirmed && !f.Ref.IsZero() && !found.Resolved && found.open == 0 {
			c.checkAllegation(f.Ref, found, &undecided)
		}
	}
	c.run(func() bool { return undecided == 0 })
}

// checkAllegation resolves a loss if more members hold the revision than can be lying. Undecided counts it until that is settled.
func (c *census) checkAllegation(ref proof.Ref, loss *Finding, undecided *int) {
	holders, asking := 0, 0
	open := func() int { return count(holders <= c.findings.faults && holders+asking > c.findings.faults) }
	for length := range uint8(proof.MaxPrefixBits + 1) {
		for _, id := range c.seats[ref.Block.Prefix(length)] {
			if !c.byID[id].reported {
				continue
			}
			asking++
			c.ask(c.byID[id].Contact, &wire.Query{Block: ref.Block, Revision: ref.Revision}, askTimeout, func(a rpc.Answer) {
				head, err := rpc.As[*wire.Head](a)
				*undecided -= open()
				holders, asking = holders+count(err == nil && head.Held && head.Revision == ref.Revision && head.Hash == ref.Hash), asking-1
				*undecided += open()
				loss.Resolved = holders > c.findings.faults
			})
		}
		if asking > 0 {
			break // a cohort may be listed beside its halves, and no peer may count twice
		}
	}
	*undecided += open()
}
