package client

import (
	"context"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/storage/routefile"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A network that has not been told to hold the directory earns it. Each byte that it receives in asking the way to a new cohort
// is a credit. It copies the directory, or the changes to it, whenever the credit would pay for the whole, and is charged what that takes.
// So the directory costs about as much as the searches at most, and nothing once they end. See journal/routes.md.

const (
	// bytesPerCohort is a little more than the directory has for each cohort, with its share of the peers.
	bytesPerCohort = 80
	// leastPrice is about twenty searches. A network that needs fewer has its routes by then.
	leastPrice = 256 << 10
	// A pull is charged at least one part in leastShare of the price, since a home writes the whole copy after each.
	leastShare = 8
	// Close waits for a pull for a second, and as long as the price takes at this rate, which most home lines have.
	partingBytesPerSecond = 1 << 20

	// These name files beside the routes.
	directorySuffix, creditSuffix = ".directory", ".credit"
)

type earnings struct {
	balance atomic.Int64 // to add to the bytes of this run's searches
	onDisk  atomic.Int64 // the credit that a later run would find

	mu      sync.Mutex
	nextAt  time.Time     // of a pull, at the soonest
	pulling chan struct{} // closed once the last pull has ended; nil before the first
}

func (n *Network) credit() int64 { return n.earnings.balance.Load() + n.quorum.SearchedBytes() }

// price returns about how long the whole directory is.
func (n *Network) price() int64 {
	price := max(int64(n.quorum.Cohorts())*bytesPerCohort, leastPrice)
	if replica := n.directory.Load(); replica != nil {
		price = max(price, int64(replica.Table().Edition().Bytes))
	}
	return price
}

// spendCredit begins a pull if one has been earned. It is for the end of a call, whose bytes the pull would have held up.
func (n *Network) spendCredit() {
	if n.credit() < leastPrice || n.held.Load() || n.credit() < n.price() {
		return
	}
	e := &n.earnings
	e.mu.Lock()
	defer e.mu.Unlock()
	if time.Now().Before(e.nextAt) || n.background.Err() != nil {
		return
	}
	done, price := make(chan struct{}), n.price()
	e.nextAt, e.pulling = time.Now().Add(2*pullLimit), done
	// A long run of searches must not pay for pulls long after it. And a pull that fails, or is killed, costs the whole price.
	e.balance.Add(min(2*price-n.credit(), 0) - price)
	n.renewing.Go(func() {
		defer close(done)
		n.saveCredit()
		replica, meter := n.ownDirectory(), &meter{Caller: n.wrap(n.node)}
		writes := replica.Writes()
		least := price
		if n.pull(replica, meter, n.quorum.HeardSince(time.Now().Add(-pullEvery))) == nil {
			least = price / leastShare
		}
		e.balance.Add(price - max(meter.bytes.Load(), least))
		if n.config.RouteCache != "" && replica.Writes() != writes {
			_ = routefile.Save(n.config.RouteCache+directorySuffix, n.verifier, (*directory.Cached)(replica.Save()))
		}
		e.mu.Lock()
		defer e.mu.Unlock()
		e.nextAt = time.Now().Add(pullEvery)
	})
}

// A meter counts the bytes of the replies to a caller.
type meter struct {
	rpc.Caller
	bytes atomic.Int64
}

func (m *meter) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	m.Caller.Go(to, request, timeout, func(reply wire.Message, err error) {
		if reply != nil {
			m.bytes.Add(int64(len(wire.Append(nil, reply))))
		}
		done(reply, err)
	})
}

// finishPull gives a pull time to end, if its copy can be kept. A home that only runs short commands would otherwise never have one.
func (n *Network) finishPull() {
	n.earnings.mu.Lock()
	done := n.earnings.pulling
	n.earnings.mu.Unlock()
	if done == nil || n.config.RouteCache == "" {
		return
	}
	ctx, cancel := context.WithTimeout(n.background, min(time.Second+time.Duration(n.price())*time.Second/partingBytesPerSecond, pullLimit))
	defer cancel()
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// recallEarnings takes up the credit and the copy of earlier runs. A copy counts only if the stewards have signed it.
func (n *Network) recallEarnings() {
	if n.config.RouteCache == "" {
		return
	}
	text, _ := os.ReadFile(n.config.RouteCache + creditSuffix)
	if credit, err := strconv.ParseInt(string(text), 10, 32); err == nil {
		n.earnings.onDisk.Store(credit)
		n.earnings.balance.Store(credit)
	}
	if saved := new(directory.Saved); routefile.Load(n.config.RouteCache+directorySuffix, n.verifier, (*directory.Cached)(saved)) {
		n.ownDirectory().Restore(saved)
	}
}

// saveCredit ignores failures, which cost only time.
func (n *Network) saveCredit() {
	if credit := min(n.credit(), 2*n.price()); n.config.RouteCache != "" && !n.held.Load() && n.earnings.onDisk.Swap(credit) != credit {
		_ = os.WriteFile(n.config.RouteCache+creditSuffix, strconv.AppendInt(nil, credit, 10), 0o600)
	}
}
