package figures

import (
	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/latency"
)

// A Group is the calls to some of the cohorts.
type Group struct {
	SmallReads, LargeReads, Writes latency.Histogram
	Unconfirmed                    uint64
}

func (g *Group) add(c *history.Call, missed bool) {
	switch took := c.End - c.Due; {
	case c.Op.IsWrite():
		g.Writes.Add(took, missed)
		return
	case c.Size <= SmallBytes:
		g.SmallReads.Add(took, missed)
	default:
		g.LargeReads.Add(took, missed)
	}
	if !missed && c.Outcome == history.OK && !c.Fresh {
		g.Unconfirmed++
	}
}

func (g *Group) merge(o *Group) {
	g.SmallReads.Merge(o.SmallReads)
	g.LargeReads.Merge(o.LargeReads)
	g.Writes.Merge(o.Writes)
	g.Unconfirmed += o.Unconfirmed
}

// A GroupSummary is a Group as it is reported.
type GroupSummary struct {
	Reads       latency.Summary `json:"reads"`
	SmallReads  latency.Summary `json:"small_reads"`
	LargeReads  latency.Summary `json:"large_reads"`
	Writes      latency.Summary `json:"writes"`
	Unconfirmed float64         `json:"unconfirmed_share"`
}

// summarise returns the figures of some groups together.
func summarise(groups ...*Group) GroupSummary {
	var all Group
	for _, g := range groups {
		all.merge(g)
	}
	var reads latency.Histogram
	reads.Merge(all.SmallReads)
	reads.Merge(all.LargeReads)
	return GroupSummary{
		reads.Summary(), all.SmallReads.Summary(), all.LargeReads.Summary(), all.Writes.Summary(),
		float64(all.Unconfirmed) / float64(max(reads.Count(), 1)),
	}
}
