package ledger

import (
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// The ledger keeps members' findings, so that they outlive the peers that made them.
// A finding is only alleged until more members of its block's cohort have made it than
// can be lying. It is then confirmed, and in the end resolved if as many say so. As many again can reopen it.
// The two sorts are kept apart, so that no number of allegations can push out a confirmed finding.
const (
	maxCases       = 1024               // of each kind and sort
	maxAllegations = record.MaxFindings // of each kind, by one peer
)

var errNoRoom = fmt.Errorf("%w: the sender is not seated for these findings, or has alleged too many lately", ErrSender)

// errOvertaken is not ErrStale, so that an honest member sends its word again when it has heard of the next epoch.
var errOvertaken = fmt.Errorf("%w: the finding has changed since the epoch that the sender has heard of", ErrSender)

// filedKinds is how many kinds of finding a snapshot has lists for. Later kinds are not filed.
const filedKinds = findings.Equivocation + 1

// cases holds the filed findings of each kind, oldest first.
type cases struct{ alleged, confirmed [filedKinds][]*filing }

type filing struct {
	record.Filed
	account     account
	at          uptime
	confirmedAt proof.Term  // the first epoch that followed
	reporters   []proof.Key // members who have made the finding, until it is confirmed
	resolvers   []proof.Key // members who say that it has been put right

	// These take over once a confirmed finding has been resolved.
	turnedAt proof.Term // the first epoch after it was last resolved or reopened
	words    []word     // the last of each member since then
}

// A word is a member's on a finding that has been resolved at least once.
type word struct {
	member   proof.Key
	dissents bool       // from what the ledger has
	at       proof.Term // as it comes, the epoch that the member had heard of; as it is kept, the first that followed
}

// An account is whose share of the room a filing takes: the peer that alleged it, or the cohort that confirmed it.
type account struct {
	peer   proof.Key
	prefix proof.Prefix
}

func (s *State) file(sender proof.Key, b *record.Findings) (change, error) {
	if _, err := s.admitted(sender); err != nil {
		return nil, err
	}
	refusal := ErrStale
	for _, f := range b.List {
		if !f.Kind.Lasting() || f != record.Bare(f) {
			return nil, fmt.Errorf("%w: the ledger keeps no such finding", ErrEvidence)
		}
		if _, err := s.fileOne(sender, f, b.Epoch); refusal != nil && err != ErrStale {
			refusal = err
		}
	}
	if refusal != nil {
		return nil, refusal
	}
	return func() {
		for _, f := range b.List {
			if apply, err := s.fileOne(sender, f, b.Epoch); err == nil {
				apply()
			}
		}
	}, nil
}

func (s *State) fileOne(sender proof.Key, f findings.Finding, heard proof.Term) (change, error) {
	c, known := s.cohortOf(f.Ref.Block), s.cases.find(f.Subject())
	switch {
	case c == nil || c.charter.Seat(sender) < 0 || f.Subject() == unnamedLosses.Subject():
		return nil, errNoRoom
	case f.Ref.IsZero() && s.Level() >= record.Level5: // it could pass for a spill
		return nil, errNoRoom
	case known != nil && known.turnedAt != 0:
		return s.revisit(c, known, word{member: sender, dissents: f.Resolved != known.Resolved, at: heard})
	case known == nil && f.Resolved, known != nil && !known.learnsFrom(sender, f):
		return nil, ErrStale
	case known != nil:
		return func() { s.second(c, known, sender, f) }, nil
	}
	// A peer that has had its share can replace only an allegation that has
	// had a handover's time to be confirmed, and that no other member has made.
	alleged, from := &s.cases.alleged[f.Kind], account{peer: sender}
	victim, fair := displaced(*alleged, from, maxAllegations)
	if !fair && (s.clock.up < victim.at+span(s.timing.Handover) || len(victim.reporters) > 1 && !victim.Resolved) {
		return nil, errNoRoom
	}
	return func() {
		f.Last = s.Date()
		fresh := &filing{Filed: record.Filed{Finding: f}, account: from, at: s.clock.up}
		*alleged = append(without(*alleged, victim), fresh)
		s.second(c, fresh, sender, f)
	}, nil
}

func (g *filing) learnsFrom(sender proof.Key, f findings.Finding) bool {
	return !g.Confirmed && !slices.Contains(g.reporters, sender) ||
		f.Resolved && !slices.Contains(g.resolvers, sender)
}

// second adds a member's word to a filing. Only those who are seated together
// count, or liars who pass through a cohort over the years would add up.
func (s *State) second(c *cohort, g *filing, sender proof.Key, f findings.Finding) {
	unseated := func(id proof.Key) bool { return c.charter.Seat(id) < 0 }
	enough := func(ids []proof.Key) bool {
		return len(slices.DeleteFunc(slices.Clone(ids), unseated)) > s.genesis.Faults()
	}
	with := func(ids []proof.Key) []proof.Key {
		if len(ids) == proof.MaxSigners {
			ids = slices.DeleteFunc(ids, unseated)
		}
		if slices.Contains(ids, sender) {
			return ids
		}
		return append(ids, sender)
	}
	if g.Label.Name == "" {
		g.Label = f.Label
	}
	if f.Resolved {
		g.resolvers = with(g.resolvers)
	}
	if !g.Confirmed {
		g.reporters = with(g.reporters)
	}
	if enough(g.reporters) {
		g.Confirmed, g.confirmedAt, g.reporters, g.account = true, s.dateFinding(), nil, account{prefix: c.prefix()}
		s.confirm(g)
	}
	g.Resolved = enough(g.resolvers) || !g.Confirmed && len(g.resolvers) == len(g.reporters)
	if g.Confirmed && g.Resolved {
		g.turnedAt, g.resolvers = s.dateFinding(), nil
	}
}

// unnamedLosses stands for the losses that have had to make way before they ended, and are in no [spill]. It is dated when the last did.
// The members who filed those count on the ledger to remember them, and nobody can tell it that they have all ended. So only the stewards can acknowledge it.
var unnamedLosses = findings.Finding{Kind: findings.Loss}

// confirm moves a filing to the confirmed ones, and makes room for it there.
func (s *State) confirm(g *filing) {
	cs, date, spills := &s.cases, s.Date(), s.Level() >= record.Level5
	cs.alleged[g.Kind] = without(cs.alleged[g.Kind], g)
	list := &cs.confirmed[g.Kind]
	for len(*list) >= maxCases {
		victim, _ := displaced(*list, g.account, maxCases)
		if i := slices.IndexFunc(*list, func(o *filing) bool { return o.Resolved }); i >= 0 && victim.isOpenLoss() {
			victim = (*list)[i]
		}
		if i := slices.IndexFunc(*list, (*filing).canSpill); spills && i >= 0 && !victim.Resolved && !victim.canSpill() {
			victim = (*list)[i]
		}
		if *list = without(*list, victim); victim.Kind != findings.Loss || victim.Resolved {
			continue
		} else if spills && victim.canSpill() {
			s.spill(victim)
			continue
		}
		rest := cs.find(unnamedLosses.Subject())
		if rest == nil { // it comes last, so another makes way for it
			rest = &filing{Filed: record.Filed{Finding: unnamedLosses, Confirmed: true, Acknowledged: true}}
			*list = append(*list, rest)
		}
		rest.confirmedAt, rest.Last, rest.Acknowledged = max(rest.confirmedAt, victim.confirmedAt), date, rest.Acknowledged && victim.Acknowledged
	}
	*list = append(*list, g)
}

// canSpill reports whether g is a loss that later members will find again. One without a name may be of a proof that nobody has.
func (g *filing) canSpill() bool { return g.Kind == findings.Loss && g.Label.Name != "" }

func (g *filing) isOpenLoss() bool { return g.Kind == findings.Loss && !g.Resolved && !g.Acknowledged }

// revisit takes a member's word that a resolved finding holds again, or that a reopened one is resolved.
// Anyone can send an old transaction again, so a word counts only if it was signed after whatever it would undo.
func (s *State) revisit(c *cohort, g *filing, w word) (change, error) {
	last := word{at: g.turnedAt}
	if i := slices.IndexFunc(g.words, func(o word) bool { return o.member == w.member }); i >= 0 {
		last = g.words[i]
	}
	switch {
	case w.dissents == last.dissents:
		return nil, ErrStale
	case w.at < last.at:
		return nil, errOvertaken
	}
	return func() {
		w.at = s.dateFinding()
		g.words = append(slices.DeleteFunc(g.words, func(o word) bool { return o.member == w.member || c.charter.Seat(o.member) < 0 }), w)
		dissenters := slices.DeleteFunc(slices.Clone(g.words), func(o word) bool { return !o.dissents })
		if len(dissenters) <= s.genesis.Faults() {
			return
		}
		g.Resolved, g.turnedAt, g.words = !g.Resolved, w.at, nil
		if !g.Resolved {
			g.confirmedAt, g.Acknowledged, g.Last = w.at, false, s.Date()
		}
	}, nil
}

// dateFinding returns the next epoch, and sees that it is issued, however quiet the network is.
// So whoever names an earlier one cannot have seen what is happening now.
func (s *State) dateFinding() proof.Term {
	s.outcome.datesFindings = true
	return s.nextTerm()
}

// displaced returns the filing that must make way for one more of an account, or nil if there is room.
// It is taken from the largest account, which is the newcomer's own if that has used its quota,
// and is the oldest of those there that matter least. Fair reports whether
// there is room, or the account that pays is still left with as many as the newcomer's.
func displaced(list []*filing, newcomer account, quota int) (_ *filing, fair bool) {
	sizes := make(map[account]int)
	for _, g := range list {
		sizes[g.account]++
	}
	if sizes[newcomer] < quota && len(list) < maxCases {
		return nil, true
	}
	payer := newcomer
	for _, g := range list {
		if sizes[g.account] > sizes[payer] {
			payer = g.account
		}
	}
	theirs := slices.DeleteFunc(slices.Clone(list), func(g *filing) bool { return g.account != payer })
	return slices.MinFunc(theirs, func(a, b *filing) int { return a.weight() - b.weight() }), sizes[payer] > sizes[newcomer]+1
}

func (g *filing) weight() int {
	if g.Resolved {
		return 0
	}
	return 1 + len(g.reporters)
}

func without(list []*filing, g *filing) []*filing {
	return slices.DeleteFunc(list, func(other *filing) bool { return other == g })
}

func (cs *cases) find(subject findings.Subject) *filing {
	for _, list := range [][]*filing{cs.confirmed[subject.Kind], cs.alleged[subject.Kind]} {
		if i := slices.IndexFunc(list, func(g *filing) bool { return g.Subject() == subject }); i >= 0 {
			return list[i]
		}
	}
	return nil
}

func (cs *cases) count() (n int) {
	for kind := range filedKinds {
		n += len(cs.confirmed[kind]) + len(cs.alleged[kind])
	}
	return n
}

// Filed returns up to limit of the findings that the ledger keeps, after the first skip. The confirmed come first, and the spills last.
func (s *State) Filed(skip, limit int) (page []record.Filed) {
	all := slices.Concat(slices.Concat(s.cases.confirmed[:]...), slices.Concat(s.cases.alleged[:]...))
	for _, g := range all {
		page = append(page, g.Filed)
	}
	page = append(page, s.spills.filed()...)
	page = page[min(skip, len(page)):]
	return page[:min(limit, len(page))]
}

// UnresolvedLosses returns the confirmed losses that have not ended. The acknowledged ones are among
// them, since one that is left standing after its end would pass for the next loss of that revision.
func (s *State) UnresolvedLosses() (list []record.Filed) {
	for _, g := range s.cases.confirmed[findings.Loss] {
		if !g.Resolved {
			list = append(list, g.Filed)
		}
	}
	spills := s.spills.filed()
	return append(list, spills[:min(len(spills), maxCases)]...)
}

// LossesFor returns up to limit of the losses that a peer may have to end: UnresolvedLosses, and then its own open allegations.
// It may have had no room to remember those. Others are not given them, since their word would confirm a loss before it ended it.
func (s *State) LossesFor(peer proof.Key, limit int) []record.Filed {
	list := s.UnresolvedLosses()
	for _, g := range s.cases.alleged[findings.Loss] {
		if len(list) < limit && slices.Contains(g.reporters, peer) && !slices.Contains(g.resolvers, peer) {
			list = append(list, g.Filed)
		}
	}
	return list
}

func (cs *cases) Code(c *codec.Coder) {
	for kind := range filedKinds {
		codePointers(c, &cs.alleged[kind], maxCases)
		codePointers(c, &cs.confirmed[kind], maxCases)
	}
}

func (g *filing) Code(c *codec.Coder) {
	g.Filed.Code(c)
	g.account.peer.Code(c)
	g.account.prefix.Code(c)
	codec.Uint(c, &g.at)
	codec.Uint(c, &g.confirmedAt)
	codec.List(c, &g.reporters, proof.MaxSigners)
	codec.List(c, &g.resolvers, proof.MaxSigners)
	codec.Uint(c, &g.turnedAt)
	codec.ListFunc(c, &g.words, proof.MaxSigners, func(w *word) {
		w.member.Code(c)
		c.Bool(&w.dissents)
		codec.Uint(c, &w.at)
	})
}
