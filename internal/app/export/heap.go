package export

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

// A Heap is some folders of peers, which need not be running. Nothing in it is changed, and nothing is believed without its proof.
type Heap struct {
	Stores      []string
	Networks    map[proof.Hash]*proof.Genesis // of each, the genesis that knows of most stewards
	Collections map[proof.Key]bool            // that Salvage has met
	Lost        []Loss                        // the revisions whose proofs Salvage could not put together

	warn    func(format string, args ...any)
	remains []*store.Remains
}

// FindHeap looks for stores and genesis files at any depth below some folders. It warns of what it cannot read.
func FindHeap(dirs []string, warn func(format string, args ...any)) (*Heap, error) {
	h := &Heap{Networks: make(map[proof.Hash]*proof.Genesis), Collections: make(map[proof.Key]bool), warn: warn}
	seen := make(map[string]bool)
	for _, dir := range dirs {
		if err := h.search(dir, seen); err != nil {
			return nil, err
		}
	}
	return h, nil
}

// search follows links, since a peer's store is often one, to another disk.
func (h *Heap) search(dir string, seen map[string]bool) error {
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil || seen[dir] {
		return err
	}
	seen[dir] = true
	entries, err := os.ReadDir(dir)
	if g, err := home.Genesis(dir); err == nil && (h.Networks[g.Network] == nil || len(g.Successions) > len(h.Networks[g.Network].Successions)) {
		h.Networks[g.Network] = g
	}
	if slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return segmentName.MatchString(e.Name()) }) {
		h.Stores = append(h.Stores, dir)
	}
	for _, e := range entries {
		path := filepath.Join(dir, e.Name())
		if e.Type().IsRegular() {
			continue
		} else if info, err := os.Stat(path); err == nil && !info.IsDir() {
			continue
		} else if err := h.search(path, seen); err != nil {
			h.warn("not searched: %v", err)
		}
	}
	return err
}

var segmentName = regexp.MustCompile(`^v\d+-\d{8}-[0-9a-f]{16}\.log$`)

// Salvage reads every store. The result is unsure of every cohort: folders cannot show that they are the newest, or that they are all.
func (h *Heap) Salvage(ctx context.Context, genesis *proof.Genesis, collection proof.Key) (*client.Salvage, error) {
	verifier, found := proof.NewVerifier(genesis, verifierMemory), make(map[proof.Ref]*client.Remnant)
	s := &client.Salvage{Unsure: []survey.Doubt{{Reason: errors.New("it was read from folders, and others may have later writes or orders to prune")}}}
	take := func(dir string, remains *store.Remains) (lacking []*proof.Proposal) {
		proofs, lacking := remains.Proofs()
		invalid, cause := 0, error(nil)
		for _, p := range proofs {
			if best := found[p.Proposal.Ref()]; ctx.Err() != nil || best != nil && best.Stamped() {
				continue
			} else if v, err := verifier.Verify(p, proof.At(time.Now())); err != nil {
				invalid, cause, lacking = invalid+1, err, append(lacking, &p.Proposal)
			} else if best == nil || v.Outranks(best.Verified) {
				found[v.Ref()] = &client.Remnant{Verified: v}
			}
		}
		if invalid > 0 {
			h.warn("%s has %d proofs that are not used; the last is an %v", dir, invalid, cause)
		}
		return lacking
	}
	parts, unproven := store.NewParts(), make(map[proof.Ref]*proof.Proposal)
	note := func(proposals []*proof.Proposal) {
		for _, p := range proposals {
			unproven[p.Ref()] = p
		}
	}
	for _, dir := range h.Stores {
		remains, err := store.ReadRemains(dir, collection, parts)
		switch {
		case errors.Is(err, store.ErrUnreadable):
			h.warn("only a part of %s could be read: %v", dir, err)
		case err != nil:
			return nil, fmt.Errorf("%w: the store %s: %w", client.ErrBadInput, dir, err)
		case remains.Flaws > 0:
			h.warn("%s has lost records in %d places; the rest of it is used", dir, remains.Flaws)
		}
		maps.Copy(h.Collections, remains.Collections)
		h.remains = append(h.remains, remains)
		if note(take(dir, remains)); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	for i, remains := range h.remains { // now with the charters of all the stores
		if note(take(h.Stores[i], remains)); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	for ref, p := range unproven {
		if found[ref] == nil && verifier.CheckProposal(p) == nil {
			h.Lost = append(h.Lost, Loss{Name: p.Name, File: stemOf(ref)})
		}
	}
	for _, r := range found {
		ch := &r.Proof().Charter.Charter
		if ch.Gap != (proof.Gap{}) && !slices.ContainsFunc(s.Gaps, func(d survey.Doubt) bool { return d.Cohort.Covers(ch.Prefix) }) {
			s.Gaps = append(s.Gaps, survey.Doubt{Cohort: ch.Prefix, Reason: quorum.GapError(ch)})
		}
	}
	s.Add(slices.Collect(maps.Values(found)))
	return s, nil
}

// Bytes is a Fetch from the stores that Salvage has read. The bytes need not be in the store that had the proof.
func (h *Heap) Bytes(_ context.Context, r *client.Remnant) ([]byte, error) {
	for _, remains := range h.remains {
		if data, err := remains.Bytes(r.Proof().Proposal.Content); err == nil && r.Proof().Proposal.CheckContent(data) == nil {
			return data, nil
		}
	}
	return nil, fmt.Errorf("revision %v is proven, but no folder has its bytes", r.Revision())
}
