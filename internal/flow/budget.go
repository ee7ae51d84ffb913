package flow

import (
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/proof"
)

// A Claim is a request to have signatures checked. Only Sender is authentic.
type Claim struct {
	Sender     proof.Key
	Neighbour  bool      // Sender shares a cohort with this peer
	Collection proof.Key // that the request names; zero if none
	Proof      bool      // it is of a whole proof, which has a dozen signatures to a proposal's one
}

// An Outcome is what a check turned out to be worth.
type Outcome uint8

const (
	// Useful checks passed and brought something new, which takes a writer's
	// signature that this peer had not seen. Nobody can make a flood of those
	// in another's name.
	Useful Outcome = iota
	// Redundant checks did not fail, but brought nothing: a retry or a replay.
	Redundant
	// Failed checks found a forgery. An honest sender never causes one.
	Failed
)

// Each sender, collection and pool has a token bucket of time, which holds credit. Each check takes a price from it.
const (
	credit = time.Second

	collectionPrice = time.Second / 2000 // for a useful check
	senderPrice     = time.Second / 500  // for a redundant one
	poolPrice       = time.Second / 500  // for any but a useful one from a stranger
	proofPrice      = time.Second / 50   // the same, if it is of a proof
	idlerPrice      = time.Second / 100  // for a redundant one from an idler
	failurePrice    = 5 * time.Second    // to the sender

	// crowd is how many admitted requests must be under way before a collection
	// is held to its rate. Until then there is nobody to protect from it.
	crowd = 256

	// trials is how many checks a stranger may waste and still be a newcomer.
	// An honest writer's first few can be reservations, or be outbid.
	trials = 4

	// An idler has wasted idleRun checks since its last useful one. No writer does that.
	idleRun = 500
)

// A Budget decides whose proofs get checked. It is safe for concurrent use.
//
// Useful work is charged to its collection, and waste to its sender. A sender
// that is neither a neighbour nor has been useful is a stranger: identities are
// free, so strangers' waste is charged to one pool as well. A flood therefore
// drains its own accounts and the pool, and never the collection that it names
// or the writers who are at work there. Newcomers have a pool of their own,
// which it takes a new connection for every few checks to drain. Proofs have a
// third, and a small one: no writer's first useful request is a proof.
type Budget struct {
	mu                            sync.Mutex
	running                       int
	pool, newcomerPool, proofPool Bucket
	wasted                        *recent.Map[proof.Key, int] // since its last useful check, by sender; it outlasts more of them than can be connected
	// Apart, so that strangers cannot make a budget forget anyone else.
	collections, neighbours, regulars, strangers *recent.Map[proof.Key, Bucket]
}

// NewBudget returns a budget with nobody in debt.
func NewBudget() *Budget {
	accounts := func() *recent.Map[proof.Key, Bucket] { return recent.New[proof.Key, Bucket](maxAccounts) }
	return &Budget{
		wasted:      recent.New[proof.Key, int](maxAccounts),
		collections: accounts(), neighbours: accounts(), regulars: accounts(), strangers: accounts(),
	}
}

// Admit reports whether to check c. If so, Settle must follow.
func (b *Budget) Admit(now time.Time, c Claim) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	accounts := b.accountsOf(c)
	if sender, _ := accounts.Get(c.Sender); inDebt(sender, now) {
		return false
	}
	if pool, _ := b.poolOf(c); accounts == b.strangers && inDebt(*pool, now) {
		return false
	}
	if collection, _ := b.collections.Get(c.Collection); b.running >= crowd && inDebt(collection, now) {
		return false
	}
	b.running++
	return true
}

// Settle charges for a claim that was admitted.
func (b *Budget) Settle(now time.Time, c Claim, outcome Outcome) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.running--
	accounts := b.accountsOf(c)
	if accounts == b.strangers && outcome != Useful {
		pool, price := b.poolOf(c)
		*pool = charged(*pool, now, price)
	}
	wasted, _ := b.wasted.Get(c.Sender)
	if outcome != Useful {
		b.wasted.Put(c.Sender, wasted+1)
	}
	switch outcome {
	case Useful:
		b.wasted.Delete(c.Sender)
		charge(b.collections, c.Collection, now, collectionPrice)
		if accounts == b.strangers {
			b.regulars.Put(c.Sender, Bucket{})
		}
	case Redundant:
		price := senderPrice
		if wasted >= idleRun {
			price = idlerPrice
		}
		charge(accounts, c.Sender, now, price)
	case Failed:
		b.regulars.Delete(c.Sender)
		charge(b.accountsOf(c), c.Sender, now, failurePrice)
	}
}

func (b *Budget) accountsOf(c Claim) *recent.Map[proof.Key, Bucket] {
	if c.Neighbour {
		return b.neighbours
	}
	if _, ok := b.regulars.Get(c.Sender); ok {
		return b.regulars
	}
	return b.strangers
}

func (b *Budget) poolOf(c Claim) (pool *Bucket, price time.Duration) {
	switch wasted, _ := b.wasted.Get(c.Sender); {
	case wasted < trials:
		return &b.newcomerPool, poolPrice
	case c.Proof:
		return &b.proofPool, proofPrice
	}
	return &b.pool, poolPrice
}

func charge(accounts *recent.Map[proof.Key, Bucket], key proof.Key, now time.Time, price time.Duration) {
	account, _ := accounts.Get(key)
	accounts.Put(key, charged(account, now, price))
}

// charged caps a debt, so that what was run up in a quiet hour is soon forgiven.
func charged(b Bucket, now time.Time, price time.Duration) Bucket {
	b.Rate, b.Burst = 1, credit.Seconds()
	b.Charge(now, price.Seconds())
	b.Forgive(max(price, credit).Seconds())
	return b
}

func inDebt(b Bucket, now time.Time) bool { return b.Level(now) < 0 }
