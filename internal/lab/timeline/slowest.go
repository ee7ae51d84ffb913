package timeline

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"lanternpost.org/lanternpost/proof"
)

// kept is how many timelines a Slowest keeps. That is over 1% of the calls of one kind in a run of a minute or two.
const kept = 64

// A Slowest keeps the slowest of the calls that it is given. The zero Slowest is empty.
type Slowest struct{ calls []slowCall }

type slowCall struct {
	*Timeline
	Account
	title string
	peers []string // for each request
}

// Add takes a call that has ended. It asks for the title and the peers' names only if it keeps the call.
func (s *Slowest) Add(t *Timeline, a *Account, title func() string, name func(proof.Key) string) {
	i, _ := slices.BinarySearchFunc(s.calls, t.end.wall, func(c slowCall, took time.Duration) int { return cmp.Compare(took, c.end.wall) })
	if i < kept {
		c := slowCall{Timeline: t, Account: *a, title: title()}
		for _, r := range t.requests {
			c.peers = append(c.peers, name(r.to))
		}
		s.calls = slices.Insert(s.calls, i, c)
		s.calls = s.calls[:min(len(s.calls), kept)]
	}
}

// Print lists each call with its cause and phases, and under it each request with the milliseconds at which it was sent and answered.
func (s *Slowest) Print(w io.Writer) {
	for _, c := range s.calls {
		fmt.Fprintf(w, "%d ms, %v: %s", c.end.wall.Milliseconds(), c.Cause, c.title)
		for phase, took := range c.Phases {
			if took >= time.Millisecond {
				fmt.Fprintf(w, "; %v %d", Phase(phase), took.Milliseconds())
			}
		}
		fmt.Fprintln(w)
		for i, r := range c.requests {
			fmt.Fprintf(w, "  %5d %5d  %-18s %-12s %s\n", r.asked.wall.Milliseconds(), r.answered.wall.Milliseconds(), c.peers[i], r.describe(), r.reply.describe())
		}
	}
}

func (r *request) describe() string {
	name := [...]string{"aside", "locate", "query", "fetch", "settle", "permit", "draft", "upload", "propose", "publish"}[r.purpose]
	switch r.part {
	case noPart:
		return name
	case wholeBlock:
		return name + " bytes"
	}
	return fmt.Sprint(name, " ", r.part)
}

func (r *reply) describe() (text string) {
	if !r.came {
		return "unanswered"
	} else if r.err != nil {
		return r.err.Error()
	}
	text = "answered"
	say := func(when bool, format string, args ...any) {
		if when {
			text += ", " + fmt.Sprintf(format, args...)
		}
	}
	say(r.closed(), "not open")
	say(r.outbid, "outbid")
	say(!r.revision.IsZero(), "revision %d..%03d", r.revision.Term, r.revision.Seq%1000)
	say(r.lacks, "not held")
	say(r.bytes > 0, "%d bytes", r.bytes)
	say(r.bytes > 0 && !r.useful, "of no use")
	say(r.staged != 0, "has %d pieces", r.staged.Len())
	say(r.queued >= time.Millisecond, "%d ms queued", r.queued.Milliseconds())
	say(r.overloaded, "overloaded")
	return text
}
