package survey

import (
	"maps"
	"slices"

	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// Peers report omissions and losses when their timers run out, and a slow line can make that happen while every byte is within reach.
// So a report is only a lead, and the survey tries to read the revision itself. See journal/verdict.md.

const (
	// lossTrials is how many reported losses are read at once, which happens twice at most. Their pieces make half a megabyte.
	lossTrials = 8
	// omissionCohorts bounds the cohorts whose omissions are tried, each with a read for each member.
	omissionCohorts = 2
)

// Reads counts a survey's own reads of revisions that are reported as lost. Those that neither were served nor failed could not find out.
type Reads struct {
	Tried  int `json:"tried"`
	Served int `json:"served"` // or have been pruned
	Failed int `json:"failed"`
}

// A checker has the trials of one survey. Their questions go out among those of its census.
type checker struct {
	Surveyor
	census *census
	ledger *ledger // may be nil
	trials map[proof.Ref]*trial
}

func (s Surveyor) newChecker(c *census, l *ledger) *checker {
	return &checker{s, c, l, make(map[proof.Ref]*trial)}
}

func (k *checker) try(ref proof.Ref) *trial {
	if k.trials[ref] == nil {
		k.trials[ref] = &trial{Surveyor: k.Surveyor, census: k.census, ref: ref}
		k.trials[ref].begin(k.ledger)
	}
	return k.trials[ref]
}

// trySome begins trials of up to n revisions that have none yet, and returns how many more it could have begun.
// It draws them at random, so that no report stays unread, and no liar knows which will be.
func (k *checker) trySome(refs []proof.Ref, n int) (left int) {
	lots := make(map[proof.Ref]proof.Hash, len(refs))
	for _, ref := range refs {
		if k.trials[ref] == nil {
			lots[ref] = proof.Digest("lanternpost/trial", &k.Secret, &ref)
		}
	}
	drawn := slices.SortedFunc(maps.Keys(lots), func(a, b proof.Ref) int { return lots[a].Compare(lots[b]) })
	for _, ref := range drawn[:min(n, len(drawn))] {
		k.try(ref)
	}
	return max(n-len(drawn), 0)
}

// beginWithLedger tries some of the ledger's losses while the census runs, since one slow peer can make that take all the time there is.
func (k *checker) beginWithLedger() {
	if k.ledger == nil {
		return
	}
	var refs []proof.Ref
	for _, f := range k.ledger.filed {
		if namesLoss(f.Subject()) && f.Confirmed && !f.Resolved && !f.Acknowledged {
			refs = append(refs, f.Ref)
		}
	}
	k.trySome(refs, lossTrials)
}

// namesLoss reports whether a subject is the loss of one revision, and does not stand for several.
func namesLoss(s subject) bool {
	_, spilled := s.Under()
	return s.Kind == findings.Loss && !s.Ref.IsZero() && !spilled
}

// check reads what the reports lead to, and notes in a status what came of it. Holes are the proofs that more than f members have lost.
func (k *checker) check(status *Status, holes []proof.Ref) {
	// What members still report comes before what only the ledger remembers, which lags behind repair.
	reported, remembered, lost := slices.Clone(holes), []proof.Ref(nil), make(map[proof.Ref]bool)
	faults := k.census.findings.faults
	for s, f := range k.census.findings.merged {
		if !namesLoss(s) || f.Acknowledged || !f.isAttested(faults) {
			continue
		} else if lost[s.Ref] = true; f.open > faults {
			reported = append(reported, s.Ref)
		} else {
			remembered = append(remembered, s.Ref)
		}
	}
	if k.count(reported, remembered).Failed == 0 {
		k.trySome(remembered, k.trySome(reported, lossTrials))
	}
	omissions := k.tryOmissions(status.ByCohort)
	k.finish()
	for _, ref := range slices.SortedFunc(maps.Keys(k.trials), func(a, b proof.Ref) int { return a.Hash.Compare(b.Hash) }) {
		if k.trials[ref].owesHosts() {
			k.trials[ref].turnToHosts()
		}
	}
	k.finish()

	status.Reads = k.count(reported, remembered)
	for ref, t := range k.trials {
		status.Lost -= count(lost[ref] && t.outcome() == served)
	}
	for i, trials := range omissions {
		// It takes more members' reports than can be lying, since a liar can report a revision that was never saved.
		trials = slices.DeleteFunc(trials, func(t *trial) bool { return t.outcome() != failed })
		status.ByCohort[i].Unserved = len(trials) > faults
	}
}

func (k *checker) finish() {
	until := k.census.link.Now().Add(longLimit)
	k.census.run(func() bool { return k.ended() || !k.census.link.Now().Before(until) })
}

func (k *checker) ended() bool {
	for _, t := range k.trials {
		if !t.ended() {
			return false
		}
	}
	return true
}

// count sums up the trials of the revisions in some lists.
func (k *checker) count(lists ...[]proof.Ref) (r Reads) {
	counted := make(map[proof.Ref]bool)
	for _, ref := range slices.Concat(lists...) {
		if t := k.trials[ref]; t != nil && !counted[ref] {
			counted[ref] = true
			r.Tried, r.Served, r.Failed = r.Tried+1, r.Served+count(t.outcome() == served), r.Failed+count(t.outcome() == failed)
		}
	}
	return r
}

// tryOmissions begins to read what the members report of one another, in cohorts that would serve nothing if they were right.
// It returns one trial for each reporter, by the cohort's index.
func (k *checker) tryOmissions(cohorts []CohortStatus) map[int][]*trial {
	g, trials := k.Verifier.Genesis(), make(map[int][]*trial)
	start := int(k.sampleRequest(proof.Key{}, proof.Ref{}).Leaf >> 1)
	for n := 0; n < len(cohorts) && len(trials) < omissionCohorts; n++ {
		i := (start%len(cohorts) + n) % len(cohorts)
		if c := cohorts[i]; c.Silent >= g.Threshold || c.Silent+c.Withholding < g.Threshold {
			continue
		}
		if leads := k.census.findings.leads(cohorts[i].Prefix); len(leads) > g.Faults() {
			for _, ref := range leads {
				trials[i] = append(trials[i], k.try(ref))
			}
		}
	}
	return trials
}
