package export

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

// This file keeps the folder's proofs verifiable when its genesis is damaged, or learns of new stewards.

// Exists reports whether a folder has an export, which may be damaged or unfinished.
func Exists(dir string) bool {
	e := &Export{Dir: dir}
	return e.has(indexName) || e.has(filepath.Base(home.GenesisPath(dir)))
}

func (e *Export) verifier() (*proof.Verifier, error) {
	genesis, err := home.Genesis(e.Dir)
	if isUnreadable(err) {
		return nil, err
	} else if err != nil {
		err = damaged(e.Dir, filepath.Base(home.GenesisPath(e.Dir)), errors.New("it is missing, or is no genesis"))
		return nil, fmt.Errorf("%w, and give a good copy as --genesis", err)
	}
	return proof.NewVerifier(genesis, verifierMemory), nil
}

// isUnreadable reports whether an error says nothing of what a file has in it.
func isUnreadable(err error) bool { return errors.As(err, new(*fs.PathError)) }

// setGenesis brings the folder's genesis up to date. As in a home, it replaces no other network's, and none that knows of more stewards.
// It keeps the one that it replaces, if that is damaged or if some proofs may verify only against that.
func (e *Export) setGenesis(genesis *proof.Genesis) error {
	path := home.GenesisPath(e.Dir)
	kept, err := home.Genesis(e.Dir)
	switch {
	case isUnreadable(err):
		return err
	case err == nil && kept.Network == genesis.Network:
		if n := len(kept.Successions); n < len(genesis.Successions) {
			if err := durable.WriteFile(filepath.Join(e.Dir, fmt.Sprintf("genesis-%d.json", n)), kept.File(), 0o644); err != nil {
				return err
			}
		}
	case err == nil && !e.networksOfProofs()[genesis.Network]: // it is another network's, and is refused below
	default:
		if named := e.networksOfProofs(); len(named) > 0 && !named[genesis.Network] {
			return fmt.Errorf("%w: %s has the proofs of another network; use another folder", client.ErrBadInput, e.Dir)
		} else if kept != nil && named[kept.Network] {
			break
		} else if err := os.Rename(path, path+".damaged"); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return home.SetGenesis(e.Dir, genesis)
}

// networksOfProofs returns the networks that the folder's proofs say that they are from.
func (e *Export) networksOfProofs() map[proof.Hash]bool {
	networks := make(map[proof.Hash]bool)
	files, _ := os.ReadDir(e.Dir) // whoever reads the proofs next reports a failure
	for _, file := range files {
		if stem, ok := strings.CutSuffix(file.Name(), ".proof"); ok {
			if p, err := e.readProof(stem); err == nil && stemOf(p.Proposal.Ref()) == stem {
				networks[p.Proposal.Network] = true
			}
		}
	}
	return networks
}

// Bridge mends the proofs that were exported before their stewards retired, and that the network no longer lists.
// The function is that of [client.Network.Bridge]. Once that fails, the others stay as they are, and unheard says why.
func (e *Export) Bridge(ctx context.Context, bridge func(context.Context, *proof.Proof) (proof.Verified, error)) (unheard, err error) {
	var stale []*client.Remnant
	seen := make(map[*client.Remnant]bool)
	for _, r := range append(slices.Concat(e.Blocks...), e.unlisted...) {
		if r.Unchecked() && r.Verdict() == proof.Unanchored && !seen[r] {
			stale, seen[r] = append(stale, r), true
		}
	}
	var failure atomic.Pointer[error]
	_ = Each(ctx, stale, func(ctx context.Context, r *client.Remnant) error {
		v, err := bridge(ctx, r.Proof())
		if err != nil {
			failure.CompareAndSwap(nil, &err)
		} else if !r.Outranks(v) {
			r.Verified = v
		}
		return err
	})
	if first := failure.Load(); first != nil {
		unheard = *first
	}
	return unheard, e.writeProofs(ctx, stale)
}
