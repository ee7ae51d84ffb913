package ledger

import (
	"cmp"
	"math/bits"
	"slices"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A history is the Merkle tree over the hashes of all epochs. It keeps only the
// roots of the full subtrees, and the epochs that something current rests on.
type history struct {
	epochs   proof.Term
	frontier []proof.Hash       // a root for each bit set in epochs, largest first
	kept     []keptEpoch        // in order; some may have fallen out of use
	users    map[proof.Term]int // charters and collections, by epoch
	epochLog record.EpochLog
}

type keptEpoch struct {
	proof.Epoch
	// path leads to a root of the frontier while the epoch's council serves,
	// and then to the history in the succession that retired it.
	path proof.Path
}

func (k *keptEpoch) climb(sibling proof.Hash, left bool) {
	if left {
		k.path.Left |= 1 << len(k.path.Siblings)
	}
	k.path.Siblings = append(k.path.Siblings, sibling)
}

// use adds a user of an epoch, or with a sign of -1 takes one away.
func (h *history) use(epoch proof.Term, sign int) {
	h.users[epoch] += sign
	if h.users[epoch] == 0 {
		delete(h.users, epoch)
	}
}

func (h *history) unused(k keptEpoch) bool { return h.users[k.Number] == 0 }

// search returns the index of the first kept epoch from a number on.
func (h *history) search(number proof.Term) (int, bool) {
	return slices.BinarySearchFunc(h.kept, number, func(k keptEpoch, n proof.Term) int { return cmp.Compare(k.Number, n) })
}

// add returns the hashes of the volume that e fills, if it fills one.
func (h *history) add(e *proof.Epoch) (volume []proof.Hash) {
	if len(h.kept) > 2*len(h.users) {
		h.kept = slices.DeleteFunc(h.kept, h.unused)
	}
	h.kept, h.epochs = append(h.kept, keptEpoch{Epoch: *e}), e.Number

	// Subtrees of equal size merge, and the kept epochs in them climb a level.
	right := e.Hash()
	for size := proof.Term(1); h.epochs&size == 0; size *= 2 {
		left := h.frontier[len(h.frontier)-1]
		h.frontier = h.frontier[:len(h.frontier)-1]
		from, _ := h.search(h.epochs - 2*size + 1)
		for i := from; i < len(h.kept); i++ {
			switch k := &h.kept[i]; {
			case k.Council != e.Council:
			case k.Number > h.epochs-size:
				k.climb(left, true)
			default:
				k.climb(right, false)
			}
		}
		right = proof.Node(left, right)
	}
	h.frontier = append(h.frontier, right)

	a := &h.epochLog
	a.Latest = append(a.Latest, e.Hash())
	if len(a.Latest) == record.VolumeEpochs {
		volume, a.Latest, a.Volumes = a.Latest, nil, append(a.Volumes, proof.NewTree(a.Latest).Root())
	}
	return volume
}

func (h *history) root() proof.Hash { return fold(h.frontier) }

// fold returns the root over subtrees of falling size.
func fold(subtrees []proof.Hash) proof.Hash {
	switch len(subtrees) {
	case 0:
		return proof.Hash{}
	case 1:
		return subtrees[0]
	}
	return proof.Node(subtrees[0], fold(subtrees[1:]))
}

// bridge completes the paths of a retiring council's epochs.
func (h *history) bridge(council int) {
	for i := range h.kept {
		k := &h.kept[i]
		if int(k.Council) != council {
			continue
		}
		// Its subtree comes after one for each set bit above its own height.
		at := bits.OnesCount64(uint64(h.epochs) >> (len(k.path.Siblings) + 1))
		if later := h.frontier[at+1:]; len(later) > 0 {
			k.climb(fold(later), false)
		}
		for _, earlier := range slices.Backward(h.frontier[:at]) {
			k.climb(earlier, true)
		}
	}
}

func (h *history) inUse() []keptEpoch { return slices.DeleteFunc(slices.Clone(h.kept), h.unused) }

// Epochs returns, in order, every epoch that a current or past charter or a
// collection is anchored in. Stewards need signatures on these and no others.
func (s *State) Epochs() []proof.Epoch {
	var epochs []proof.Epoch
	for _, k := range s.history.inUse() {
		epochs = append(epochs, k.Epoch)
	}
	return epochs
}

// EpochLog returns what the ledger keeps of all epochs.
func (s *State) EpochLog() record.EpochLog { return s.history.epochLog }

// Bridge returns the [proof.SignedEpoch.Bridge] of one of the Epochs.
// It is empty while the epoch's council serves.
func (s *State) Bridge(epoch proof.Term) proof.Path {
	if i, ok := s.history.search(epoch); ok && int(s.history.kept[i].Council) < len(s.Successions()) {
		return s.history.kept[i].path
	}
	return proof.Path{}
}
