package survey

import (
	"sync"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A lossReport is the losses that one member has open.
type lossReport struct {
	named map[proof.Ref]bool
	more  bool // it may have others, for which its book has no room
}

func newLossReport(book []findings.Finding) lossReport {
	r, listed := lossReport{named: make(map[proof.Ref]bool)}, 0
	for _, f := range book {
		if f.Kind == findings.Unbacked {
			r.named[f.Ref] = true
		}
		if listed += count(f.Kind == findings.Loss); f.Kind == findings.Loss && !f.Resolved && listed <= findings.MaxPerKind+1 {
			r.named[f.Ref] = true
		}
	}
	r.more = r.named[proof.Ref{}] || listed >= findings.MaxPerKind && len(r.named) > 0
	return r
}

// lossReports keeps what members have reported during one search. Their books can be long, so each is fetched once.
type lossReports struct {
	mu sync.Mutex // is held while members are asked
	by map[proof.Key]lossReport
}

// reporting counts those of some members who report a revision as lost.
// If more of them fail to answer than can be lying, the fault may be the asker's, and they are asked again next time.
func (l *lossReports) reporting(link rpc.Link, members []proof.Contact, ref proof.Ref, faults int) (n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.by == nil {
		l.by = make(map[proof.Key]lossReport)
	}
	p, failed := poller{link: link}, 0
	if r, ok := link.(RenewableLink); ok {
		p.alive = r.Renew
	}
	for _, m := range members {
		if _, known := l.by[m.ID]; !known {
			failed++
			p.ask(m, new(wire.ListFindings), longLimit, func(a rpc.Answer) {
				if book, err := rpc.As[*wire.Findings](a); err == nil {
					l.by[m.ID], failed = newLossReport(book.Findings), failed-1
				}
			})
		}
	}
	p.run(p.idle)
	for _, m := range members {
		r := l.by[m.ID]
		if n += count(r.more || r.named[ref]); failed <= faults {
			l.by[m.ID] = r
		}
	}
	return n
}
