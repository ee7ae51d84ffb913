package survey

import (
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// checkAllegations looks into the ledger's losses that stay open only on the word of peers that have lost their seats.
// Such a peer can no longer end its allegation in the ledger, and does not learn that the revision has been mended or pruned.
func (c *census) checkAllegations(filed []record.Filed) {
	undecided := 0
	for _, f := range filed {
		if found := c.findings.merged[f.Subject()]; f.Kind == findings.Loss && (!f.Confirmed || f.Resolved) && !f.Ref.IsZero() && !found.Resolved && found.open == 0 {
			c.checkAllegation(f, found, &undecided)
		}
	}
	c.run(func() bool { return undecided == 0 })
}

// checkAllegation resolves a loss if more members hold the revision, or have pruned it, than can be lying. Undecided counts it until that is settled.
func (c *census) checkAllegation(f record.Filed, loss *Finding, undecided *int) {
	ref, holders, asking := f.Ref, 0, 0
	open := func() int { return count(holders <= c.findings.faults && holders+asking > c.findings.faults) }
	for length := range uint8(proof.MaxPrefixBits + 1) {
		for _, id := range c.seats[ref.Block.Prefix(length)] {
			if !c.byID[id].reported {
				continue
			}
			asking++
			c.askIfFound(c.byID[id].Contact, ref, func(found bool) {
				*undecided -= open()
				holders, asking = holders+count(found), asking-1
				*undecided += open()
				loss.Resolved = holders > c.findings.faults
				loss.Ledger = f.Confirmed && loss.Resolved
			})
		}
		if asking > 0 {
			break // a cohort may be listed beside its halves, and no peer may count twice
		}
	}
	*undecided += open()
}

// askIfFound calls done once, with whether a member says that it holds a revision or has pruned it.
func (c *census) askIfFound(member proof.Contact, ref proof.Ref, done func(found bool)) {
	c.ask(member, &wire.Query{Block: ref.Block, Revision: ref.Revision}, askTimeout, func(a rpc.Answer) {
		if head, err := rpc.As[*wire.Head](a); err != nil || head.Held && head.Revision == ref.Revision && head.Hash == ref.Hash {
			done(err == nil)
			return
		}
		c.ask(member, &wire.Survey{Block: ref.Block, Holdings: []wire.Holding{{Ref: ref}}}, askTimeout, func(a rpc.Answer) {
			s, err := rpc.As[*wire.Surveyed](a)
			done(err == nil && len(s.Custody) == 1 && s.Custody[0] == wire.Pruned)
		})
	})
}
