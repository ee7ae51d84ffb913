package survey

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// A State is a network's health in one word.
type State string

const (
	// OK means that a survey reached every seat, and found nothing wrong.
	OK State = "ok"
	// Degraded means that something needs repair or attention, or that the survey could not find out.
	Degraded State = "degraded"
	// Damaged means that a saved revision may be lost or out of reach.
	Damaged State = "damaged"
)

// A Verdict is a state with the reasons for it, the gravest first. It has none exactly if it is OK.
type Verdict struct {
	State   State    `json:"state"`
	Reasons []string `json:"reasons"`
}

// Judge gives the one verdict that the status command, the dashboard and the metrics all show.
// The zero Status, of a survey that learned nothing, is Degraded.
//
// Damage is a gap or a second history in the ledger, or something that the survey has seen for itself: t members that
// are silent, or a read that fails. A peer's report is never enough. So one liar can make a healthy network
// Degraded, as it could by switching itself off, but it cannot make one Damaged.
func Judge(g *proof.Genesis, s *Status) Verdict {
	var unreachable, unwritable, short, termless, full, unknown, withheld, discredited int
	for _, c := range s.ByCohort {
		discredited += count(c.Evicted+c.Withholding > 0)
		full += count(c.Full > 0) // f of those who say that they take writes may be lying, so every member must
		switch {
		case c.Silent >= g.Threshold: // who may be all that have saved some write
			unreachable++
		case c.Unserved:
			withheld++
		case c.Writable+c.Unheard < g.Threshold:
			unwritable++
		case c.Complete+c.Unheard < g.CohortSize:
			short++
		case c.Termless > 0:
			termless++
		case c.Unheard > 0, c.Reported < g.Threshold:
			unknown++
		}
	}

	var r reasons
	r.when(s.SignedTwice != 0, "The stewards have signed two different epochs numbered %d, so the ledger has two histories, and a read may miss what was saved under the other.", s.SignedTwice)
	r.when(s.Reads.Failed > 0, "Of %d reads of revisions that are reported as lost, %d failed just now. Start any peer that may still have them, "+
		"or have the owners run \"lanternpost check\", which mends them with --repair-from.", s.Reads.Tried, s.Reads.Failed)
	r.count(s.WrittenOff, "write-off has", "write-offs have", "given up on earlier terms of a cohort, so whatever was saved only in those may be lost, even if the members are back. "+
		"Have the owners run \"lanternpost check\". "+s.acknowledgeAdvice()+" That vote does nothing for readers. "+GapCure)
	r.count(s.Incomplete, "cohort", "cohorts", "took over without enough of the earlier members, so saved revisions may be missing. Start those members again, with their disks, before the terms are written off.")
	r.count(unreachable, "cohort has", "cohorts have", fmt.Sprintf("%d or more members that do not answer, so saved revisions may have no holder within reach. Start them again, with their disks.", g.Threshold))
	r.when(unreachable > 0 && s.Spares > 0, "Readers may still be served from spare copies, but those cannot show that they have all that was saved.")
	r.count(withheld, "cohort has", "cohorts have", fmt.Sprintf("%d or more members that fail their audits or do not answer, and nobody served the revisions that they failed on. \"lanternpost findings\" says which, and the stewards can evict them.", g.Threshold))
	damaged := len(r) > 0

	if !damaged && s.check() != nil {
		return Verdict{Degraded, []string{"No peer answers and the stewards are out of reach, so the network's state is unknown. Check this machine's connection."}}
	}
	r.count(s.Lost, "revision is", "revisions are", "proven, and members report that nobody serves the bytes. \"lanternpost findings\" has the names.")
	r.count(s.Spilled, "cohort has", "cohorts have", "reported more losses than the ledger has room to name, and the members have not found them all again.")
	r.count(s.Unproven, "revision has", "revisions have", "a proof that is damaged at several members, and nobody has given them another.")
	r.when(s.reportsLoss() && s.Reads.Failed == 0, "No read has confirmed a loss, nor ruled one out. Have the owners run \"lanternpost check\".")
	r.count(s.Reads.Served, "revision is", "revisions are", "reported as lost, but could be read just now. Keep all former members running until the report has ended.")
	r.count(s.Unbacked, "revision is", "revisions are", "proven, but nobody serves the bytes and nothing shows that the write was saved"+s.unbackedIn()+
		". Its writer may have held the proof back. \"lanternpost findings\" has the names, and the owner can prune the revision.")
	r.count(s.Diskless, "member has", "members have", "a disk that cannot be read or has stopped answering. \"lanternpost findings\" says which.")
	r.when(s.CutShort, "The survey ran out of time, so the state of some cohorts is unknown.")
	r.count(unknown, "cohort has", "cohorts have", "members that were too busy or too slow to say how things stand.")
	r.when(s.Unread, "The stewards did not list the findings that their ledger keeps, so there may be a loss among them.")
	r.when(!s.Ledger, "The stewards are out of reach, so writes stop, and what their ledger knows of losses cannot be read. "+startStewards)
	r.when(s.Ledger && s.Stewards < s.Quorum, "Only %d of the %d stewards answer, and it takes %d to renew leases and replace peers, so writes stop. "+startStewards, s.Stewards, s.Council, s.Quorum)
	r.when(s.stalled(g), "The stewards' ledger has been stuck for %v, so rotation has stopped: lost and restarted peers get no new term.", s.Stalled.Round(time.Second))
	r.when(s.Ledger && s.Cohorts == 0, "No cohort is seated, so nothing can be saved until %d peers have joined.", g.FoundingPeers)
	r.count(unwritable, "cohort cannot", "cohorts cannot", fmt.Sprintf("save writes: fewer than %d members answer, have an open term and have room on disk.", g.Threshold))
	r.when(s.Unsaved, "The last write from this machine was not saved.")
	r.count(s.Concentrated, "cohort has", "cohorts have", fmt.Sprintf("more than %d seats with one operator, who could stop writes or pass off an old revision as the newest.", g.Faults()))
	r.count(s.Unlisted, "cohort was", "cohorts were", "not surveyed, because nobody showed who is seated there.")
	r.count(discredited, "cohort has", "cohorts have", "a member that is evicted and still seated, or that fails the audits of the others. \"lanternpost findings\" says which.")
	r.count(short, "cohort has", "cohorts have", "a member that does not answer, lacks revisions, or differs from the others.")
	r.count(termless, "cohort has", "cohorts have", "a member that waits for an open term, as after a restart, and cannot vote until then.")
	r.count(full, "cohort has", "cohorts have", "a member whose disk is full, so that it takes no writes. Give it more room, or add a peer.")
	r.count(int(s.Stuck), "copy is", "copies are", "waiting for bytes that nobody served when last asked.")
	r.count(int(s.UnderWay()), "copy is", "copies are", "still to be made.")
	r.count(int(s.Deferred), "copy is", "copies are", "with members that are away and expected back. Their stand-ins vote, and will copy the bytes if they stay away.")
	r.count(int(s.Spares), "spare copy of a cohort's blocks is", "spare copies of cohorts' blocks are", "with other peers, because the ledger is not filling seats. Keep all peers running until it does.")
	r.when(s.Quorum <= s.Stewards && s.Stewards < s.Council, "Only %d of the %d stewards answer. Writes stop if fewer than %d do. "+startStewards, s.Stewards, s.Council, s.Quorum)
	if !s.stalled(g) {
		r.count(s.CutOff, "steward is", "stewards are", "cut off from the other stewards or from most peers, and cannot help to renew leases or replace peers.")
	}
	r = append(r, s.Troubles...)
	for _, id := range s.StillOff {
		r = append(r, fmt.Sprintf("Stewards were started with --without %v, so whatever only that one had of the ledger is lost. Replace it with `nominate`, or restore it from its key alone.", id))
	}
	switch {
	case damaged:
		return Verdict{Damaged, r}
	case len(r) > 0:
		return Verdict{Degraded, r}
	}
	return Verdict{OK, []string{}}
}

const startStewards = "Start each steward that has stopped, with its own folder."

// GapCure says how the refusals end that a write-off leaves behind.
const GapCure = `A folder or block from before a write-off is refused until its owner saves it again, with "lanternpost add" or "put", ` +
	`and a collection's lists are refused until the owner runs "lanternpost accept-gaps" or, for the list of folders, "add --mend-list".`

// acknowledgeAdvice must give every steward's operator the same motion, though they look at different times.
func (s *Status) acknowledgeAdvice() string {
	epoch := "EPOCH"
	if s.LastWriteOff != 0 {
		epoch = fmt.Sprint(s.LastWriteOff)
	}
	return fmt.Sprintf(`The stewards' operators can then clear this, each with "lanternpost acknowledge %s --home STEWARD". `+
		`All must give the same epoch, so if "lanternpost motions" lists such a vote already, join that one.`, epoch)
}

// LastingGaps says what acknowledged write-offs still mean for readers, or nothing if there are none.
// They never end, so they do not bear on the verdict, which could then show nothing new.
func (s *Status) LastingGaps() string {
	var n int
	for _, c := range s.ByCohort {
		n += count(c.LastingGap && !c.Gap)
	}
	var r reasons
	r.count(n, "cohort has", "cohorts have", "a gap from a write-off that the stewards have acknowledged, and waiting does not end it. "+GapCure)
	return strings.Join(r, "")
}

func (s *Status) reportsLoss() bool { return s.Lost+s.Spilled+s.Unproven > 0 }

func (s *Status) unbackedIn() string {
	if len(s.UnbackedIn) == 0 {
		return ""
	}
	return ", as in the collection " + strings.Join(s.UnbackedIn, " and the collection ")
}

// LacksNothing reports whether the survey shows that no disk outside the network can have a last copy. A large network is seldom OK,
// so it asks only that t members of each cohort agree, and that one of those who want no bytes is honest. An acknowledged loss is still a loss.
func (s *Status) LacksNothing(g *proof.Genesis) bool {
	lost := func(f Finding) bool {
		return f.Ledger && !f.Resolved && (f.Kind == findings.Loss.String() || f.Kind == findings.WriteOff.String())
	}
	weak := func(c CohortStatus) bool {
		return min(c.Writable, c.Complete, c.Reported) < g.Threshold || c.Complete-c.Fetching <= g.Faults()
	}
	known := s.Ledger && !s.Unread && !s.CutShort && s.Cohorts > 0 && s.Unlisted == 0 && s.Sampled == 0
	return known && s.State != Damaged && !s.reportsLoss() && s.Reads.Served == 0 && !slices.ContainsFunc(s.Findings, lost) && !slices.ContainsFunc(s.ByCohort, weak)
}

// reasons collects the sentences that apply.
type reasons []string

func (r *reasons) when(applies bool, format string, args ...any) {
	if applies {
		*r = append(*r, fmt.Sprintf(format, args...))
	}
}

func (r *reasons) count(n int, one, many, rest string) {
	r.when(n == 1, "1 %s %s", one, rest)
	r.when(n > 1, "%d %s %s", n, many, rest)
}
