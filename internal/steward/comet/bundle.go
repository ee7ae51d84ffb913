package comet

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

const (
	// MaxTxBytes bounds a transaction.
	MaxTxBytes = 256 << 10

	maxBundleTxs   = 4096
	maxBundleBytes = 2 * MaxTxBytes

	// envelopeBytes covers all of a bundle but its transactions, and txFrameBytes the length before each.
	envelopeBytes = 128
	txFrameBytes  = 3

	// minLogBytes is the log that the smallest ledger is worth. A quarter of it holds two full bundles.
	minLogBytes = 8 * maxBundleBytes
	// refillTime is how long one steward takes to fill the log between two checkpoints. At 40,000
	// peers that allows each steward 680 KB a second, where ten evictions a second take 100 KB in all.
	refillTime = proof.Time(time.Minute / time.Millisecond)
)

// A bundle is what CometBFT takes for one transaction. Its cost for each of
// those is far above ours, so a steward sends what it has gathered as one.
type bundle struct {
	unsignedBundle
	Signature proof.Signature
}

type unsignedBundle struct {
	Author proof.Key
	// After is the block that holds the author's last bundle. So an author can
	// have only one in a block, and nobody can have an old one ordered again.
	After int64
	Nonce [16]byte // makes it new, however old its transactions
	Txs   [][]byte
}

func (b *bundle) Code(c *codec.Coder) {
	b.unsignedBundle.Code(c)
	b.Signature.Code(c)
}

func (b *unsignedBundle) Code(c *codec.Coder) {
	b.Author.Code(c)
	codec.Uint(c, &b.After)
	c.Fixed(b.Nonce[:])
	codec.ListFunc(c, &b.Txs, maxBundleTxs, func(tx *[]byte) { c.Bytes(tx, MaxTxBytes) })
}

func (b *bundle) digest(network proof.Hash) proof.Hash {
	return proof.Digest("lanternpost/bundle", &network, &b.unsignedBundle)
}

func (b *bundle) signed(network proof.Hash) bool {
	return b.Author.Signed(b.digest(network), b.Signature)
}

// cost returns what a bundle takes from its author's allowance. An empty one is free, so that time can always pass.
func (b *bundle) cost() (bytes int) {
	for _, tx := range b.Txs {
		bytes += len(tx) + txFrameBytes
	}
	return bytes
}

// A book says what each steward may put in the next block. It is a token bucket for
// each of them, in block time, so that all agree on it. It is never changed in place.
type book struct {
	Height   int64
	Time     proof.Time
	LogBytes int       // from the machine's last Outcome, and at least minLogBytes
	Accounts []account // one for each steward that CometBFT has been told of
}

type account struct {
	Steward proof.Key
	Last    int64 // the block that holds its last bundle, or in which it joined
	Spent   int   // bytes that have yet to be refilled
}

func (a *account) Code(c *codec.Coder) {
	a.Steward.Code(c)
	codec.Uint(c, &a.Last)
	codec.Uint(c, &a.Spent)
}

func (k *book) Code(c *codec.Coder) {
	codec.Uint(c, &k.Height)
	codec.Uint(c, &k.Time)
	codec.Uint(c, &k.LogBytes)
	codec.List(c, &k.Accounts, proof.MaxSigners)
}

func (k *book) account(steward proof.Key) *account {
	if i := slices.IndexFunc(k.Accounts, func(a account) bool { return a.Steward == steward }); i >= 0 {
		return &k.Accounts[i]
	}
	return nil
}

// allowance returns the most that a steward's next bundle may cost.
func (k *book) allowance(a *account) int { return min(max(k.LogBytes/4-a.Spent, 0), maxBundleBytes) }

// admits reports whether b, if it is signed, may be in the next block.
func (k *book) admits(b *bundle) bool {
	a := k.account(b.Author)
	return a != nil && b.After == a.Last && b.cost() <= k.allowance(a)
}

// mayAdmit is admits, except that b may also follow a block that this steward is about to apply.
func (k *book) mayAdmit(b *bundle) bool {
	return k.admits(b) || k.account(b.Author) != nil && k.Height < b.After && b.After <= k.Height+2
}

// next returns the book after a block.
func (k book) next(at proof.Time, bundles []*bundle) book {
	refill := int(int64(k.LogBytes) * int64(min(at-k.Time, refillTime)) / int64(refillTime))
	k.Height, k.Time, k.Accounts = k.Height+1, at, slices.Clone(k.Accounts)
	for i := range k.Accounts {
		k.Accounts[i].Spent = max(k.Accounts[i].Spent-refill, 0)
	}
	for _, b := range bundles {
		if a := k.account(b.Author); a != nil {
			a.Last, a.Spent = k.Height, a.Spent+b.cost()
		}
	}
	return k
}

// seat returns the book with accounts for just the given stewards.
func (k book) seat(council proof.Council) book {
	accounts := make([]account, len(council))
	for i, s := range council {
		accounts[i] = account{Steward: s.ID, Last: k.Height}
		if a := k.account(s.ID); a != nil {
			accounts[i] = *a
		}
	}
	k.Accounts = accounts
	return k
}
