package survey

import (
	"sync"
	"time"

	"lanternpost.org/lanternpost/proof"
)

// answerCredit is what the slowest line needs for a proof and a sample, and about what a spinning disk needs to read a copy.
const answerCredit = 4000 * time.Second / slowestLine

// patience bounds how long, in all, a search through many blocks waits for one member after the others have answered.
// A member is allowed shortLimit, as long again as the others have taken, and answerCredit for each answer. So an honest
// one on the slowest line is heard, and one that is late on purpose can cost no more than that one does.
type patience struct {
	mu       sync.Mutex
	others   stopwatch
	accounts map[proof.Key]account
}

type account struct {
	late    stopwatch
	answers int
}

// A stopwatch adds up spans of time, which are given in the order of their ends. Time that several cover counts once.
type stopwatch struct {
	total time.Duration
	until time.Time
}

func (s *stopwatch) add(from, to time.Time) {
	if to.After(s.until) {
		s.total += min(to.Sub(from), to.Sub(s.until))
		s.until = to
	}
}

// left returns how much longer a member may be waited for.
func (p *patience) left(member proof.Key) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	a := p.accounts[member]
	return shortLimit + p.others.total + time.Duration(a.answers)*answerCredit - a.late.total
}

// worked notes time that was not spent on late members alone.
func (p *patience) worked(from, to time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.others.add(from, to)
}

// waited notes time in which a member was late, which may be none, and whether it then answered.
func (p *patience) waited(member proof.Key, from, to time.Time, answered bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.accounts == nil {
		p.accounts = make(map[proof.Key]account)
	}
	a := p.accounts[member]
	if a.answers += count(answered); to.After(from) {
		a.late.add(from, to)
	}
	p.accounts[member] = a
}
