package comet

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// blockOverheadBytes is about what a block costs on disk besides its bundles.
const blockOverheadBytes = 16 << 10

// A position is all that the application keeps besides its machine.
type position struct {
	Height  int64
	AppHash proof.Hash
	State   proof.Hash  // from the machine's last Outcome
	Voters  []proof.Key // the council, as CometBFT was last told it

	// Held is the bundles of block Height, which the machine has yet to see.
	// A block's own time comes from the votes on the block before, however long
	// ago those were. The next block's comes from the votes on this one.
	Held [][]byte
}

func (p *position) Code(c *codec.Coder) {
	codec.Uint(c, &p.Height)
	p.AppHash.Code(c)
	p.State.Code(c)
	codec.List(c, &p.Voters, proof.MaxSigners)
	codec.ListFunc(c, &p.Held, maxBlockBytes, func(b *[]byte) { c.Bytes(b, maxBlockBytes) })
}

// An application is the engine as CometBFT sees it, for one run.
type application[T any] struct {
	abci.BaseApplication
	*Engine[T]
	position
	data     *disk
	logBytes uint64 // since the last checkpoint was due
}

// open restores the newest checkpoint, and opens data that CometBFT can replay on top of it.
func (a *application[T]) open() (*disk, error) {
	cp, err := a.checkpoints.newest(a.Log)
	if err != nil {
		return nil, err
	}
	a.position = cp.position
	if cp.Height == 0 {
		a.Voters = keysOf(a.Verifier.Genesis().Stewards)
	}
	if err := a.machine.Restore(cp.Snapshot); err != nil {
		return nil, fmt.Errorf("restore the ledger at block %d: %w", cp.Height, err)
	}
	a.height.Store(cp.Height)
	a.data, err = openDisk(a.Config, cp)
	return a.data, err
}

func (a *application[T]) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	return &abci.ResponseInfo{LastBlockHeight: a.position.Height, LastBlockAppHash: slices.Clone(a.AppHash[:])}, nil
}

func (a *application[T]) InitChain(context.Context, *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
	return &abci.ResponseInitChain{AppHash: slices.Clone(a.AppHash[:])}, nil
}

// Query answers CometBFT's question whether to talk to a node. Only stewards
// are let in, so strangers can fill neither the mempool nor the connections.
func (a *application[T]) Query(_ context.Context, q *abci.RequestQuery) (*abci.ResponseQuery, error) {
	id, byID := strings.CutPrefix(q.Path, "/p2p/filter/id/")
	if byID && !slices.ContainsFunc(a.colleagues(), func(s proof.Steward) bool { return string(nodeID(s.ID)) == id }) {
		return &abci.ResponseQuery{Code: 1, Log: "not a steward"}, nil
	}
	return &abci.ResponseQuery{}, nil
}

func (a *application[T]) CheckTx(_ context.Context, r *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	txs, err := a.check(r.Tx)
	if err != nil || slices.ContainsFunc(txs, func(c checked[T]) bool { return c.err != nil }) {
		a.checked.Delete(sha256.Sum256(r.Tx))
		return &abci.ResponseCheckTx{Code: 1}, nil
	}
	return &abci.ResponseCheckTx{}, nil
}

func (a *application[T]) FinalizeBlock(_ context.Context, r *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	if a.logBytes >= a.CheckpointBytes {
		a.logBytes = 0
		if err := a.checkpoint(); err != nil {
			return nil, fmt.Errorf("checkpoint at block %d: %w", a.position.Height, err)
		}
	}
	reply := new(abci.ResponseFinalizeBlock)
	if len(a.Held) > 0 {
		outcome := a.applyHeld(Block[T]{Time: proof.At(r.Time)})
		a.State = outcome.State
		if outcome.Council != nil {
			reply.ValidatorUpdates = validatorUpdates(a.Voters, keysOf(outcome.Council))
			a.Voters = keysOf(outcome.Council)
		}
	}
	a.position.Height, a.Held = r.Height, r.Txs
	a.height.Store(r.Height)
	a.logBytes += blockOverheadBytes
	for _, b := range r.Txs {
		a.logBytes += uint64(len(b))
		reply.TxResults = append(reply.TxResults, new(abci.ExecTxResult))
	}
	// CometBFT makes one more block after any that changes this hash. That is
	// the block that the held bundles need, and it changes nothing in turn.
	if len(a.Held) > 0 {
		a.AppHash = proof.Digest("lanternpost/consensus", &a.AppHash, &a.State)
	}
	reply.AppHash = slices.Clone(a.AppHash[:])
	return reply, nil
}

// applyHeld hands the machine the held transactions. Those that fail their check
// can come only from a lying proposer, and are skipped.
func (a *application[T]) applyHeld(block Block[T]) Outcome {
	ends := make([]int, len(a.Held))
	for i, encoded := range a.Held {
		txs, _ := a.check(encoded)
		for _, c := range txs {
			if c.err == nil {
				block.Txs = append(block.Txs, c.tx)
			}
		}
		ends[i] = len(block.Txs)
	}
	outcome := a.machine.Apply(block)
	start := 0
	for i, encoded := range a.Held {
		id := sha256.Sum256(encoded)
		a.checked.Delete(id)
		a.outbox.finish(id, append([]error{}, outcome.Errs[start:ends[i]]...))
		start = ends[i]
	}
	return outcome
}

// Commit lets CometBFT prune the blocks that neither checkpoint needs.
func (a *application[T]) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	return &abci.ResponseCommit{RetainHeight: a.data.retain}, nil
}

// checkpoint saves the state as it is before the block now being finalized.
func (a *application[T]) checkpoint() error {
	cp := &checkpoint{position: a.position}
	if ok, err := a.data.describe(cp); !ok {
		return err
	}
	cp.Snapshot = a.machine.Snapshot()
	if err := a.checkpoints.save(cp); err != nil {
		return err
	}
	a.data.trimMessages()
	if kept := a.checkpoints.list(); len(kept) > 1 {
		a.data.retain = kept[len(kept)-1].Height
	}
	return nil
}

func validatorUpdates(before, after []proof.Key) []abci.ValidatorUpdate {
	var updates []abci.ValidatorUpdate
	for _, k := range before {
		if !slices.Contains(after, k) {
			updates = append(updates, abci.Ed25519ValidatorUpdate(k[:], 0))
		}
	}
	for _, k := range after {
		if !slices.Contains(before, k) {
			updates = append(updates, abci.Ed25519ValidatorUpdate(k[:], votingPower))
		}
	}
	return updates
}

func keysOf(council proof.Council) []proof.Key {
	keys := make([]proof.Key, len(council))
	for i, s := range council {
		keys[i] = s.ID
	}
	return keys
}
