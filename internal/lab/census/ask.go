package census

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	askTimeout   = 2 * time.Second
	maxWindow    = 256 // questions to one peer at once
	refreshBatch = 32  // cohorts in good health whose seating is looked up in each round
)

// Round asks each seat under inquiry for its revisions, up to the first that it
// lacks. The next round goes on from there, so each copy is asked for about
// once. So many cohorts are visited at a time.
func (c *Census) Round(ctx context.Context, workers int) {
	var due []*cohort
	c.mu.RLock()
	refreshed := 0
	for _, co := range c.cohorts { // in random order, which spreads the refreshing
		if co.inquiry == nil {
			refreshed++
			if refreshed > refreshBatch {
				continue
			}
		}
		due = append(due, co)
	}
	c.mu.RUnlock()

	var wg sync.WaitGroup
	slots := make(chan struct{}, workers)
	for _, co := range due {
		slots <- struct{}{}
		wg.Go(func() {
			defer func() { <-slots }()
			c.visit(ctx, co)
		})
	}
	wg.Wait()
}

func (c *Census) visit(ctx context.Context, co *cohort) {
	route, err := c.Locate(ctx, co.prefix.First())
	if err != nil {
		return
	}
	c.mu.Lock()
	c.learn(&route.Charter.Charter)
	in := co.inquiry
	if in == nil || c.cohorts[co.prefix] != co || route.Charter.Term != co.term {
		c.mu.Unlock()
		return
	}
	owed, shown, losses := co.saved[:in.owed], maps.Clone(in.shown), in.losses
	c.mu.Unlock()

	left := 0
	var denied []proof.Key
	open := make(map[proof.Key]bool) // for each member that was asked
	for i, m := range route.Charter.Members {
		switch c.Duty(m.ID) {
		case Vacate:
			left += len(owed)
		case Hold:
			n, err := c.show(ctx, route.Contact(i), owed[shown[m.ID]:])
			shown[m.ID] += n
			open[m.ID] = err == errLacks
			left += len(owed) - shown[m.ID]
			if errors.Is(err, errLacks) {
				denied = append(denied, m.ID)
			}
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if co.inquiry != in || in.losses != losses {
		return
	}
	had := in.shown
	in.shown, in.left = shown, left
	for _, id := range denied {
		if co.past != nil && shown[id] < co.past.presumed[id] {
			in.lost = co.past.lost // the cohort was not whole when it seemed so
		}
	}
	for id := range open {
		if !in.lost.IsZero() {
			co.noteRefill(id, in.lost, had[id], shown[id], owed, open[id])
		}
	}
	if left == 0 {
		co.inquiry = nil
		if !in.lost.IsZero() {
			co.past, c.longest = in, max(c.longest, time.Since(in.lost))
		}
	}
}

// errLacks is a peer's own word that it has not got a copy. It is bare only if the peer has the term open.
var (
	errLacks         = errors.New("it lacks the proof or the bytes")
	errLacksUnopened = fmt.Errorf("%w, and has no open term", errLacks)
)

// show returns how many of the revisions, from the first, a peer holds, and why not the next.
func (c *Census) show(ctx context.Context, peer proof.Contact, revisions []saved) (int, error) {
	// The window starts small, so that polling a seat that is not ready costs one
	// question, and grows, so that slow replies do not pass for slow repair.
	shown := 0
	for window := 1; shown < len(revisions); window = min(4*window, maxWindow) {
		if err := ctx.Err(); err != nil {
			return shown, err
		}
		for _, err := range c.ask(peer, revisions[shown:min(shown+window, len(revisions))]) {
			if err != nil {
				return shown, err
			}
			shown++
		}
	}
	return shown, nil
}

// ask returns nil for each revision that a peer holds.
func (c *Census) ask(peer proof.Contact, batch []saved) []error {
	errs := make([]error, len(batch))
	var wg sync.WaitGroup
	wg.Add(len(batch))
	for i, s := range batch {
		query := &wire.Query{Block: s.block, Revision: s.revision, TakesCaches: true} // so that a copy counts before its sync
		c.Caller.Go(peer, query, askTimeout, func(reply wire.Message, err error) {
			defer wg.Done()
			head, err := rpc.As[*wire.Head](rpc.NewAnswer(peer, query, reply, err))
			errs[i] = err
			if err == nil && (head.Revision != s.revision || !head.Held) {
				if errs[i] = errLacks; !head.Open {
					errs[i] = errLacksUnopened
				}
			}
		})
	}
	wg.Wait()
	return errs
}

// Explain says, for each seat still under inquiry, which copy it has not shown and why.
func (c *Census) Explain(ctx context.Context, name func(proof.Key) string, limit int) (lines []string) {
	type suspect struct {
		peer proof.Key
		next saved
	}
	var suspects []suspect
	c.mu.RLock()
	for _, co := range c.cohorts {
		for _, id := range co.members {
			if in := co.inquiry; in != nil && in.shown[id] < in.owed && len(suspects) < limit && c.Duty(id) != Excuse {
				suspects = append(suspects, suspect{id, co.saved[in.shown[id]]})
			}
		}
	}
	c.mu.RUnlock()
	for _, s := range suspects {
		route, err := c.Locate(ctx, s.next.block)
		if err == nil && route.Charter.Seat(s.peer) >= 0 {
			_, err = c.show(ctx, route.Contact(route.Charter.Seat(s.peer)), []saved{s.next})
		}
		if err != nil { // else its turn has just not come
			lines = append(lines, fmt.Sprintf("%s has not shown %s (%x) at %v: %v", name(s.peer), s.next.name, s.next.block[:6], s.next.revision, err))
		}
	}
	return lines
}
