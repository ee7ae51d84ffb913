package quorum

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/gather"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A writer may die, or hold its proof back, when few members have it. A reader who is shown that proof
// finishes the job before it calls the revision fresh. journal/settling.md has the argument.

// settleNewest settles the revision that the read is about to return, if t members know of nothing newer.
func (r *read) settleNewest() {
	served := r.tally.Served()
	if !served.IsZero() && r.Revision.IsZero() && !r.AnyHolder && r.confirmed() && r.tally.Best().Revision() == served.Revision() {
		r.makeLast(served)
	}
}

func (r *read) lasts(v proof.Verified) bool { return r.tally.Lasts(v.Ref(), &r.route.Charter.Charter) }

// makeLast hands a proof to the members that have not said that they keep it, until t have. If those fail or are late,
// it turns to the rest, who may have the certificate. It reports whether the revision lasts.
func (r *read) makeLast(v proof.Verified) bool {
	if r.lasts(v) {
		return true
	}
	r.handedOn = v.Ref()
	s := &settling{read: r, of: v, request: &wire.Publish{Copy: wire.Copy{Proof: *v.Proof()}, Settle: true}}
	var first, rest []proof.Contact
	for _, member := range r.members() {
		if s.keeps(member.ID) || s.seemsDown(member.ID) {
			rest = append(rest, member)
		} else {
			first = append(first, member)
		}
	}
	s.ask(first)
	for hedgeAt := r.link.Now().Add(r.patience(new(source))); !r.lasts(v); {
		if rest != nil && (!s.mayReachQuorum() || !hedgeAt.After(r.link.Now())) {
			s.ask(rest)
			rest = nil
		}
		until := s.deadline()
		if rest != nil {
			until = gather.Sooner(until, hedgeAt)
		}
		if !until.After(r.link.Now()) || r.link.Err() != nil {
			return false
		}
		if a, ok := r.link.Next(until); ok {
			s.take(a)
		}
	}
	return true
}

// A settling is one proof on its way to the members.
type settling struct {
	*read
	of      proof.Verified
	request *wire.Publish
	awaited []awaited
}

type awaited struct {
	member proof.Key
	until  time.Time
}

func (s *settling) keeps(member proof.Key) bool {
	return s.tally.Keeps(member, s.of.Ref(), s.route.Charter.Term)
}

func (s *settling) seemsDown(member proof.Key) bool {
	known := s.source(member)
	return known != nil && known.head == nil && (known.Silent || known.err != nil)
}

// ask allows a member time for a sync, unless it seems to be down.
func (s *settling) ask(members []proof.Contact) {
	for _, member := range members {
		wait := s.longestWait()
		if s.seemsDown(member.ID) {
			wait = max(hearOut, 2*s.patience(new(source)))
		}
		if known := s.source(member.ID); known != nil {
			known.pushed = s.of.Revision()
		}
		s.link.Ask(member, s.request, callTimeout)
		s.awaited = append(s.awaited, awaited{member.ID, s.link.Now().Add(wait)})
	}
}

// mayReachQuorum reports whether t members keep the revision, or have yet to answer.
func (s *settling) mayReachQuorum() bool {
	count := 0
	for _, m := range s.route.Charter.Members {
		if s.keeps(m.ID) || slices.ContainsFunc(s.awaited, func(w awaited) bool { return w.member == m.ID }) {
			count++
		}
	}
	return count >= s.genesis.Threshold
}

// deadline returns when no answer is worth waiting for any more.
func (s *settling) deadline() (last time.Time) {
	for _, w := range s.awaited {
		if w.until.After(last) {
			last = w.until
		}
	}
	return last
}

// take leaves to read-repair whatever tells of a newer revision. The read has heard enough,
// and one that began again for each would never end while a block is being written.
func (s *settling) take(a rpc.Answer) {
	if a.Request != s.request {
		if head, ok := a.Reply.(*wire.Head); ok && head.Revision.After(s.of.Revision()) || rpc.Is[*wire.Copy](a.Reply) || rpc.Is[*wire.Proofs](a.Reply) {
			s.putOff = append(s.putOff, a)
		} else {
			s.read.take(a)
		}
		return
	}
	s.awaited = slices.DeleteFunc(s.awaited, func(w awaited) bool { return w.member == a.From.ID })
	settled, err := rpc.As[*wire.Settled](a)
	if err != nil {
		return
	}
	s.tally.AddSettled(a.From.ID, s.of.Ref(), settled)
	if c := settled.Certificate; c != nil && !s.lasts(s.of) && s.verifier.CheckCertificate(c, s.of.Proof()) == nil {
		s.tally.AddCertified(s.of.Ref())
	}
}
