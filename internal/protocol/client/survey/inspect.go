package survey

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// copyTime is how long a copy of the largest block takes over a third of the slowest line.
const copyTime = 3 * proof.MaxBlockBytes * time.Second / slowestLine

// shortCopyBytes is the most that comes with a member's first answer. The slowest line carries seven such answers in about a second.
const shortCopyBytes = 16 << 10

var (
	// errOutOfTime stands for an answer that had not come when the link ended.
	errOutOfTime = errors.Join(rpc.ErrUnreachable, errors.New("the time ran out"))
	// errCopyStalled stands for a long copy that did not follow its proof.
	errCopyStalled = errors.Join(rpc.ErrUnreachable, errors.New("the copy stopped coming"))
)

// A RenewableLink ends after a while without progress. A task that bounds its own waits can have that while begin again.
type RenewableLink interface {
	rpc.Link
	Renew()
}

// busyPause is how long a member that says that it is busy is left alone.
const busyPause = time.Second

// silentPause is how long one that has never answered is left alone, so that the dead take up little of a search.
const silentPause = time.Minute

// inspect returns what each seat shows. Only if no other holds the block does it ask
// the members that have been too slow before, those that were silent a while ago, and once more those that say that they are busy.
func (s *Finder) inspect(link rpc.Link, route *wire.Route, query inquiry) []showing {
	shown := make([]showing, len(route.Addrs))
	var seats, spared, silent []int
	for i, member := range route.Charter.Members {
		if _, slow := s.slow.Load(member.ID); slow {
			shown[i].err, spared = errTooSlow, append(spared, i)
		} else if alive, asked := s.alive.Load(member.ID); asked && alive == false {
			shown[i].err = rpc.ErrUnreachable
			if at, _ := s.failed.Load(member.ID); query.askSilent || link.Now().Sub(at.(time.Time)) >= silentPause {
				silent = append(silent, i)
			}
		} else {
			seats = append(seats, i)
		}
	}
	s.hear(link, route, query, slices.Clone(seats), shown)
	if isHeld(shown, query) {
		return shown
	}
	busy := slices.DeleteFunc(seats, func(i int) bool { return !errors.Is(shown[i].err, wire.ErrBusy) })
	if len(busy) > 0 {
		(&poller{link: link}).runFor(busyPause)
	}
	before := slices.Clone(shown)
	s.hear(link, route, query, slices.Concat(spared, busy, silent), shown)
	for _, i := range slices.Concat(busy, silent) {
		if shown[i].head == nil {
			shown[i].err = before[i].err // it has said nothing new
		}
	}
	return shown
}

// isHeld reports whether some member holds the highest revision that any has proved, and the asker knows of none newer.
func isHeld(shown []showing, query inquiry) bool {
	var best proof.Verified
	for _, sh := range shown {
		best = higher(best, sh.best)
	}
	if best.IsZero() || query.Revision.IsZero() && query.floor.After(best.Revision()) {
		return false
	}
	return slices.ContainsFunc(shown, func(sh showing) bool { return sh.lacks(best.Ref(), query.MaxBytes == 0) == "" })
}

// hear notes in shown what some seats show.
func (s *Finder) hear(link rpc.Link, route *wire.Route, query inquiry, seats []int, shown []showing) {
	for _, i := range seats {
		shown[i].err = errOutOfTime
	}
	// On a slow line the copies can crowd one another out. So if any took long, those who seemed silent are asked again without it.
	for len(seats) > 0 && s.collect(link, route, query, seats, shown) {
		seats = slices.DeleteFunc(seats, func(i int) bool { return !errors.Is(shown[i].err, rpc.ErrUnreachable) || shown[i].err == errTooSlow })
	}
}

// collect asks some seats, and reports whether any answer took long. The slow line may be the asker's or a
// member's, so after each answer it waits for as long as that line needs for all the copies that are still to come.
func (s *Finder) collect(link rpc.Link, route *wire.Route, query inquiry, seats []int, shown []showing) (crowded bool) {
	p, began := poller{link: link}, link.Now()
	if l, ok := link.(RenewableLink); ok {
		p.alive = l.Renew
	}
	for _, i := range seats {
		s.askForCopy(&p, route.Contact(i), query, &shown[i], func() {
			crowded = crowded || shown[i].head != nil && link.Now().Sub(began) > askTimeout
		})
	}
	for left := len(p.queued); left > 0 && link.Err() == nil; left-- {
		until := link.Now().Add(2*askTimeout + time.Duration(left)*copyTime)
		for p.pending() == left && link.Err() == nil && link.Now().Before(until) {
			p.step(earlier(until, link.Now().Add(askTimeout)))
		}
		if p.pending() == left && link.Err() == nil {
			for _, q := range slices.Concat(p.out, p.queued) {
				s.slow.Store(q.to.ID, true)
				shown[route.Charter.Seat(q.to.ID)].err = errTooSlow
			}
			break
		}
	}
	return crowded
}

// askForCopy asks one member, notes in into what it shows, and calls done once. A long copy is asked for only when its proof has come. The member is
// then known to be there, so it is allowed the long pauses of a connection that shares a slow line with six others.
func (s *Finder) askForCopy(p *poller, member proof.Contact, query inquiry, into *showing, done func()) {
	finish := func(sh showing) {
		sh.best = higher(into.best, sh.proven)
		*into = sh
		done()
	}
	take := func(sh showing) {
		sh.sound = query.noSamples && !sh.proven.IsZero() && sh.head.Held
		if sh.sound || sh.proven.IsZero() || sh.head.Copy.Proof.Proposal.Size == 0 || sh.head.Held && query.MaxBytes > 0 {
			finish(sh)
			return
		}
		if into.best = higher(into.best, sh.proven); !sh.head.Held {
			*into = sh // it has answered, whatever becomes of the next question
		}
		s.askForSample(p, member, sh, finish)
	}
	first := query.Query
	first.MaxBytes = min(query.MaxBytes, shortCopyBytes)
	p.ask(member, &first, rpc.Forever, func(a rpc.Answer) {
		sh := s.examine(a, query, p.link.Now())
		if first.MaxBytes == query.MaxBytes || sh.proven.IsZero() || sh.head.Copy.HasBytes() || sh.head.Copy.Proof.Proposal.Size <= first.MaxBytes {
			take(sh)
			return
		}
		into.best = higher(into.best, sh.proven) // the proof stands, whatever becomes of the copy
		p.ask(member, &query.Query, rpc.Forever, func(a rpc.Answer) {
			if errors.Is(a.Err, rpc.ErrUnreachable) {
				a.Err = errCopyStalled
			}
			take(s.examine(a, query, p.link.Now()))
		}).timeout = copyTime
	})
}

// examine checks one member's answer to a query.
func (s *Finder) examine(a rpc.Answer, query inquiry, now time.Time) (sh showing) {
	if errors.Is(a.Err, rpc.ErrUnreachable) {
		s.failed.Store(a.From.ID, now)
		s.alive.LoadOrStore(a.From.ID, false)
	} else {
		s.alive.Store(a.From.ID, true)
	}
	if sh.head, sh.err = rpc.As[*wire.Head](a); sh.err != nil || sh.head.Copy == nil {
		return sh
	}
	if p := &sh.head.Copy.Proof; p.Proposal.Block() != query.Block || !query.Revision.IsZero() && p.Proposal.Revision != query.Revision {
		sh.err = fmt.Errorf("%w: it is not the one that was asked for", proof.ErrInvalid)
	} else {
		sh.proven, sh.err = s.Verifier.Verify(p, proof.At(now))
	}
	return sh
}

// follow returns a newer route, if members speak of one and can show it.
func (s *Finder) follow(link rpc.Link, route *wire.Route, block proof.BlockID, shown []showing) (newer *wire.Route) {
	var ahead []proof.Contact
	for i, sh := range shown {
		if sh.head != nil && sh.head.Term > route.Charter.Term {
			ahead = append(ahead, route.Contact(i))
		}
	}
	if len(ahead) > s.Verifier.Genesis().Faults() {
		s.looked.Delete(route.Charter.Prefix) // a slow member may have left this call no time to follow them
	}
	poll(link, ahead, &wire.Locate{Block: block}, func(a rpc.Answer) {
		located, err := rpc.As[*wire.Located](a)
		if err != nil || located.Route == nil || !located.Route.Charter.Prefix.Contains(block) {
			return
		}
		if r, err := s.Routes.Learn(located.Route); err == nil && r.Charter.Term > route.Charter.Term {
			route, newer = &r.Route, &r.Route
		}
	})
	return newer
}
