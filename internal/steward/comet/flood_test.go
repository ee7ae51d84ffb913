package comet

import (
	"context"
	"crypto/rand"
	"flag"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/p2p"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/ports"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A scale is a machine that only weighs what it is given.
type scale struct{ bytes, first, last atomic.Int64 }

func (m *scale) Apply(b Block) Outcome {
	m.first.CompareAndSwap(0, int64(b.Time))
	m.last.Store(int64(b.Time))
	for _, tx := range b.Txs {
		m.bytes.Add(int64(len(tx)))
	}
	return Outcome{Errs: make([]error, len(b.Txs))}
}

func (*scale) Snapshot() func() [][]byte      { return func() [][]byte { return nil } }
func (*scale) Restore([]byte) error           { return nil }
func (*scale) Contradicts([]byte) bool        { return false }
func (*scale) Behind() bool                   { return false }
func (*scale) AwaitWitnesses(context.Context) {}
func (*scale) Attested() bool                 { return true }

// A switchboard carries one engine's questions to the others. Consensus has real connections.
type switchboard struct {
	from    proof.Key
	engines map[proof.Key]*Engine
}

func (s switchboard) Go(to proof.Contact, request wire.Message, _ time.Duration, done func(wire.Message, error)) {
	go func() { done(s.engines[to.ID].Handle(s.from, request), nil) }()
}

var _ rpc.Caller = switchboard{}

func junk(net *prooftest.Network, author proof.Secret, after int64, bytes int) []byte {
	b := new(bundle)
	b.Author, b.After = author.Key(), after
	rand.Read(b.Nonce[:])
	for ; bytes > txFrameBytes; bytes -= MaxTxBytes {
		tx := make([]byte, min(bytes, MaxTxBytes)-txFrameBytes)
		rand.Read(tx)
		b.Txs = append(b.Txs, tx)
	}
	b.Signature = author.Sign(b.digest(net.Genesis.Network))
	return codec.Encode(b)
}

// The flag -flood makes the flood last. In one run of four minutes, 13 MB of 34 GB of junk got into blocks. It is off because
// the test then takes that long. Give it after a change to the stewards' allowances. See journal/ledger.md.
var floodFor = flag.Duration("flood", 0, "how long at least one steward floods the others")

func TestOneStewardCannotCrowdOutTheOthers(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	net, pool := prooftest.New(3, 4), new(ports.Pool)
	defer pool.Release()
	for i := range net.Stewards {
		var err error
		if net.Genesis.Stewards[i].Consensus, err = pool.Take(); err != nil {
			t.Fatal(err)
		}
	}
	engines := make(map[proof.Key]*Engine)
	for i, secret := range net.Stewards {
		engines[secret.Key()] = New(Config{
			Dir: t.TempDir(), Identity: secret, Listen: net.Genesis.Stewards[i].Consensus, Verifier: net.Verifier(),
			Caller: switchboard{secret.Key(), engines}, Log: slog.New(slog.DiscardHandler), Now: time.Now, Found: func() error { return nil },
		}, new(scale))
	}
	ctx, stop := context.WithTimeout(context.Background(), *floodFor+2*time.Minute)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	for _, e := range engines {
		tasks.Go(func() {
			if err := e.Run(ctx); err != nil {
				t.Error(err)
			}
		})
	}
	liar, honest := engines[net.Stewards[0].Key()], engines[net.Stewards[1].Key()]
	if err := liar.Sync(ctx); err != nil {
		t.Fatal(err)
	}

	// The liar sends the largest bundle that it may, and larger ones, as fast as its connections take them.
	// Toward the end it sends bundles for later blocks instead.
	var sent atomic.Int64
	var early atomic.Bool
	tasks.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			book := liar.book.Load()
			mine := book.account(liar.Identity.Key())
			after, bytes := mine.Last, []int{book.allowance(mine), maxBundleBytes}[i%2]
			if early.Load() {
				after = book.Height + 1
			}
			b := junk(net, liar.Identity, after, bytes)
			liar.mu.RLock()
			node := liar.node
			liar.mu.RUnlock()
			if node != nil {
				node.offer(b)
				node.broadcast(b)
				sent.Add(int64(len(b)))
			}
		}
	})
	var waits []time.Duration
	for began := time.Now(); len(waits) < 6 || time.Since(began) < *floodFor; {
		early.Store(len(waits) >= 4 && time.Since(began) >= *floodFor*3/4)
		asked := time.Now()
		future, err := honest.Submit(net.Owner.Key(), []byte("a registration"))
		if err != nil || future(ctx) != nil {
			t.Fatalf("an honest transaction was not applied: %v", err)
		}
		waits = append(waits, time.Since(asked))
	}

	m := honest.machine.(*scale)
	taken := m.bytes.Load()
	if limit := minLogBytes/4 + minLogBytes*(m.last.Load()-m.first.Load()+1000)/int64(refillTime); taken > limit {
		t.Errorf("the ledger took %d bytes, and the liar's share is %d", taken, limit)
	}
	var folder int64
	filepath.WalkDir(honest.Dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				folder += info.Size()
			}
		}
		return nil
	})
	slices.Sort(waits)
	t.Logf("the liar made %d MB and got %d KB into blocks; %d honest transactions took %v at the median and %v at worst; the folder has %d MB",
		sent.Load()>>20, taken>>10, len(waits), waits[len(waits)/2], waits[len(waits)-1], folder>>20)
}

func TestAProposerIsHeldToEachStewardsShare(t *testing.T) {
	net := prooftest.New(3, 4)
	a, b := net.Stewards[0], net.Stewards[1]
	app := &application{Engine: New(Config{Verifier: net.Verifier()}, nil)}
	app.at.book = book{Height: 5, LogBytes: minLogBytes}.seat(net.Genesis.Stewards)
	app.at.Accounts[1].Spent = minLogBytes/4 - 100
	forged := junk(net, a, 5, 10)
	forged[len(forged)-1]++
	for _, c := range []struct {
		what string
		txs  [][]byte
		ok   bool
	}{
		{"a bundle from each of two stewards", [][]byte{junk(net, a, 5, maxBundleBytes), junk(net, b, 5, 100)}, true},
		{"two from one", [][]byte{junk(net, a, 5, 10), junk(net, a, 5, 10)}, false},
		{"one over its author's allowance", [][]byte{junk(net, b, 5, 101)}, false},
		{"an old one again", [][]byte{junk(net, a, 4, 10)}, false},
		{"a stranger's", [][]byte{junk(net, net.Owner, 5, 10)}, false},
		{"a forged one", [][]byte{forged}, false},
	} {
		reply, _ := app.ProcessProposal(context.Background(), &abci.RequestProcessProposal{Txs: c.txs})
		if reply.IsAccepted() != c.ok {
			t.Errorf("a block with %s: %v", c.what, reply.Status)
		}
	}
}

func TestNothingThatCometBFTSignsCanPassForADigest(t *testing.T) {
	net := prooftest.New(3, 4)
	e := New(Config{Identity: net.Stewards[0], Verifier: net.Verifier()}, nil)
	if e.linkSecret().Key() == e.Identity.Key() {
		t.Error("handshakes, which sign 32 bare bytes, use the steward's own key")
	}
	if chain := chainID(net.Genesis); len(chain) <= len(proof.Hash{}) {
		t.Errorf("a vote that names the chain %q could be as short as a digest", chain)
	}
	thief := net.Stewards[1].Key()
	if e.learnLink(thief, e.linkKey()); e.nodeID(thief) != "" {
		t.Error("one steward could claim another's connections")
	}
}

// CometBFT asks about a connection only when it is made, so each new key would be one more place for good.
func TestAStewardHasOneKeyForItsConnections(t *testing.T) {
	net := prooftest.New(3, 4)
	app, liar := &application{Engine: New(Config{Identity: net.Stewards[0], Verifier: net.Verifier()}, nil)}, net.Stewards[1].Key()
	for n := range 64 {
		other := prooftest.Secret("steward %d", n).Key()
		if app.learnLink(other, wire.LinkKey{}); app.nodeID(other) != "" {
			t.Fatal("a message without a key has used up a steward's only one")
		}
	}
	for i := range 3 {
		key := prooftest.Secret("link %d", i)
		app.learnLink(liar, wire.LinkKey{Key: key.Key(), Signature: key.Sign(linkDigest(liar))})
		reply, _ := app.Query(t.Context(), &abci.RequestQuery{Path: "/p2p/filter/id/" + string(p2p.PubKeyToID(publicKey(key.Key())))})
		if reply.IsOK() != (i == 0) {
			t.Errorf("key %d is let in: %v", i, reply.IsOK())
		}
	}
}
