package comet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// blockOverheadBytes is about what a block costs on disk besides its bundles.
const blockOverheadBytes = 16 << 10

// A position is all that the application keeps besides its machine.
type position struct {
	book
	AppHash proof.Hash
	State   proof.Hash // from the machine's last Outcome

	// Held is the bundles of block Height, which the machine has yet to see.
	// A block's own time comes from the votes on the block before, however long
	// ago those were. The next block's comes from the votes on this one.
	Held []*bundle
}

func (p *position) Code(c *codec.Coder) {
	p.book.Code(c)
	p.AppHash.Code(c)
	p.State.Code(c)
	codec.ListFunc(c, &p.Held, proof.MaxSigners, func(b **bundle) {
		if *b == nil {
			*b = new(bundle)
		}
		(*b).Code(c)
	})
}

// An application is the engine as CometBFT sees it, for one run.
// CometBFT calls CheckTx and Query at the same time as the rest.
type application struct {
	abci.BaseApplication
	*Engine
	at       position
	data     *disk
	logBytes int            // since the last checkpoint was due
	replayed atomic.Bool    // the blocks that come now are new to this disk
	checked  bool           // those on the disk have been replayed, and have had the outcomes on record
	applying bool           // the machine has been handed a block, and has not returned
	saves    sync.WaitGroup // of checkpoints

	// pooled is, for each author, the least After that the mempool still takes. It belongs to CheckTx.
	pooled map[proof.Key]int64
}

// open restores the newest checkpoint, and opens data that CometBFT can replay on top of it.
func (a *application) open(fail func(error)) (*disk, error) {
	cp, err := a.checkpoints.newest(a.Log)
	if err != nil {
		return nil, err
	}
	a.at, a.pooled = cp.position, make(map[proof.Key]int64)
	if cp.Height == 0 {
		a.at.book = book{LogBytes: minLogBytes}.seat(a.Verifier.Genesis().Stewards)
	}
	if err := a.machine.Restore(cp.Snapshot); err != nil {
		return nil, fmt.Errorf("restore the ledger at block %d: %w", cp.Height, err)
	}
	a.publish(a.at.book, nil)
	if !a.tookBack {
		from, err := takeBack(a.Config, cp)
		if err != nil {
			return nil, err
		} else if a.tookBack = from != ""; a.tookBack {
			a.Log.Warn("taking back data that was set aside, since it is whole and has more of the ledger", "from", from)
		}
	}
	a.data, err = openDisk(a.Config, cp, fail)
	return a.data, err
}

func (a *application) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	return &abci.ResponseInfo{LastBlockHeight: a.at.Height, LastBlockAppHash: slices.Clone(a.at.AppHash[:])}, nil
}

func (a *application) InitChain(context.Context, *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
	return &abci.ResponseInitChain{AppHash: slices.Clone(a.at.AppHash[:])}, nil
}

// Query answers CometBFT's question whether to talk to a node. Only stewards
// are let in, so strangers can fill neither the mempool nor the connections.
func (a *application) Query(_ context.Context, q *abci.RequestQuery) (*abci.ResponseQuery, error) {
	if addr, byAddr := strings.CutPrefix(q.Path, "/p2p/filter/addr/"); byAddr && !a.connFilter.admits(time.Now(), addr) {
		return &abci.ResponseQuery{Code: 1, Log: "not at a steward's address"}, nil
	}
	id, byID := strings.CutPrefix(q.Path, "/p2p/filter/id/")
	if byID && !slices.ContainsFunc(a.colleagues(), func(s proof.Steward) bool { return string(a.nodeID(s.ID)) == id && a.isSource(s.ID) }) {
		return &abci.ResponseQuery{Code: 1, Log: "not a steward"}, nil
	}
	return &abci.ResponseQuery{}, nil
}

// CheckTx keeps the mempool to one bundle from each steward for each of the next few blocks.
func (a *application) CheckTx(_ context.Context, r *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	b := new(bundle)
	ok := codec.Decode(r.Tx, b) == nil && a.book.Load().mayAdmit(b)
	if r.Type == abci.CheckTxType_New {
		if ok = ok && b.After >= a.pooled[b.Author] && b.signed(a.network()); ok {
			a.pooled[b.Author] = b.After + 1
		}
	} else if !ok && a.pooled[b.Author] == b.After+1 {
		a.pooled[b.Author]--
	}
	if !ok {
		return &abci.ResponseCheckTx{Code: 1}, nil
	}
	return &abci.ResponseCheckTx{}, nil
}

// admissible returns those of the encoded bundles that may make up the next block, as they are and decoded.
func (a *application) admissible(offered [][]byte) (encoded [][]byte, bundles []*bundle) {
	for _, tx := range offered[:min(len(offered), maxMempoolBundles)] {
		b := new(bundle)
		rival := func(other *bundle) bool { return other.Author == b.Author }
		if codec.Decode(tx, b) == nil && a.at.admits(b) && !slices.ContainsFunc(bundles, rival) && b.signed(a.network()) {
			encoded, bundles = append(encoded, tx), append(bundles, b)
		}
	}
	return encoded, bundles
}

func (a *application) PrepareProposal(_ context.Context, r *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	txs, _ := a.admissible(r.Txs)
	return &abci.ResponsePrepareProposal{Txs: txs}, nil
}

// ProcessProposal holds a proposer to the same shares as the mempool.
func (a *application) ProcessProposal(_ context.Context, r *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	if txs, _ := a.admissible(r.Txs); len(txs) < len(r.Txs) {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

func (a *application) FinalizeBlock(_ context.Context, r *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	defer a.noteSlowBlock(r.Height, time.Now())
	if a.Found != nil {
		if err := a.Found(); err != nil {
			return nil, a.data.check(fmt.Errorf("record that the ledger has begun: %w", err))
		}
		a.Found = nil
	}
	if a.replayed.Load() {
		if a.untested.Load() {
			a.behind() // this block may be the one that hides it
		}
		a.data.trimMessages()
	}
	if a.logBytes >= cmp.Or(a.CheckpointBytes, a.at.LogBytes) {
		a.logBytes = 0
		if err := a.checkpoint(); err != nil {
			return nil, a.data.check(fmt.Errorf("checkpoint at block %d: %w", a.at.Height, err))
		}
	}
	_, bundles := a.admissible(r.Txs)
	reply, book := new(abci.ResponseFinalizeBlock), a.at.next(proof.At(r.Time), bundles)
	if len(a.at.Held) > 0 {
		outcome := a.applyHeld(book.Time)
		if outcome.Halt != nil {
			a.data.fail(outcome.Halt)
			return nil, a.data.check(outcome.Halt)
		}
		a.at.State, book.LogBytes = outcome.State, max(outcome.LogBytes, minLogBytes)
		if outcome.Council != nil {
			book = book.seat(outcome.Council)
			reply.ValidatorUpdates = validatorUpdates(&a.at.book, &book)
		}
	}
	a.at.book, a.at.Held = book, bundles
	a.publish(book, bundles)
	a.widenSources(&book)
	a.logBytes += blockOverheadBytes
	for _, b := range r.Txs {
		a.logBytes += len(b)
		reply.TxResults = append(reply.TxResults, new(abci.ExecTxResult))
	}
	// CometBFT makes one more block after any that changes this hash. That is
	// the block that the held bundles need, and it changes nothing in turn.
	if len(bundles) > 0 {
		a.at.AppHash = proof.Digest("lanternpost/consensus", &a.at.AppHash, &a.at.State)
	}
	reply.AppHash = slices.Clone(a.at.AppHash[:])
	return reply, nil
}

// slowBlock is long enough for peers to notice, since no heartbeat is answered during a block.
const slowBlock = 250 * time.Millisecond

func (a *application) noteSlowBlock(height int64, began time.Time) {
	if took := time.Since(began); took > slowBlock {
		a.Log.Info("a block was slow to apply", "block", height, "took", took)
	}
}

// applyHeld hands the machine the held transactions.
func (a *application) applyHeld(at proof.Time) Outcome {
	block := Block{Time: at, Replayed: !a.checked}
	for _, b := range a.at.Held {
		block.Txs = append(block.Txs, b.Txs...)
	}
	a.applying = true
	outcome := a.machine.Apply(block)
	a.applying = false
	if outcome.Halt != nil {
		return outcome
	}
	errs := outcome.Errs
	for _, b := range a.at.Held {
		a.outbox.finish(b, errs[:len(b.Txs)])
		errs = errs[len(b.Txs):]
	}
	return outcome
}

// Commit lets CometBFT prune the blocks that neither checkpoint needs.
func (a *application) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	return &abci.ResponseCommit{RetainHeight: a.data.retain.Load()}, nil
}

// checkpoint saves the state as it is before the block now being finalized. It does not wait for the disk:
// the blocks since the checkpoint before are kept until this one is durable, so a crash loses nothing.
func (a *application) checkpoint() error {
	cp := &checkpoint{position: a.at}
	if ok, err := a.data.describe(cp); !ok {
		return err
	}
	a.saves.Wait()
	snapshot := a.machine.Snapshot()
	a.saves.Go(func() {
		a.saving.Lock()
		defer a.saving.Unlock()
		if err := a.checkpoints.save(cp, snapshot()...); err != nil {
			a.data.fail(fmt.Errorf("%w: checkpoint at block %d: %w", errHalted, cp.Height, err))
		} else if kept := a.checkpoints.list(); len(kept) > 1 {
			a.data.retain.Store(kept[len(kept)-1].Height)
		}
	})
	return nil
}

func validatorUpdates(before, after *book) []abci.ValidatorUpdate {
	var updates []abci.ValidatorUpdate
	for _, a := range before.Accounts {
		if after.account(a.Steward) == nil {
			updates = append(updates, abci.Ed25519ValidatorUpdate(a.Steward[:], 0))
		}
	}
	for _, a := range after.Accounts {
		if before.account(a.Steward) == nil {
			updates = append(updates, abci.Ed25519ValidatorUpdate(a.Steward[:], votingPower))
		}
	}
	return updates
}
