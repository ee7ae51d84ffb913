package store

import (
	"bytes"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store/disk"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

// Remains are what a store's log has of one collection, including what the store has dropped and not yet erased. None of it is verified.
type Remains struct {
	Collections map[proof.Key]bool // all that the log has proofs of
	Flaws       int                // the places at which records are damaged or unreadable

	log     *seglog.Log
	bodies  map[proof.Hash]seglog.Extent // by content root
	records []proofRecord                // that Proofs has yet to return, those with stamps first
	*Parts
}

// Parts are the charters, anchors and bridges that proofs share. They are named by their hashes, so one store's can stand in for another's.
type Parts struct {
	shared  map[sharedID][]byte
	bridges map[string][]byte
}

// NewParts returns none.
func NewParts() *Parts { return &Parts{make(map[sharedID][]byte), make(map[string][]byte)} }

// ReadRemains reads the whole log of the store in dir. It needs no index, takes no lock and writes nothing.
// If the disk stops answering, it returns what it has found together with ErrUnreadable.
func ReadRemains(dir string, collection proof.Key, parts *Parts) (*Remains, error) {
	folder, err := disk.ReadOnly(dir)
	if err != nil {
		return nil, err
	}
	m := &Remains{Collections: map[proof.Key]bool{}, bodies: map[proof.Hash]seglog.Extent{}, Parts: parts}
	if m.log, err = seglog.Open(folder); err != nil {
		return nil, err
	}
	var records []proofRecord
	places := make(map[seglog.Extent]int) // in records
	noteBody := func(p *proof.Proposal, at seglog.Place) {
		if p.Collection == collection && !at.Body.IsZero() {
			m.bodies[p.Content] = at.Body
		}
	}
	m.Flaws, err = m.log.Replay(seglog.Position{}, func(kind seglog.Kind, meta []byte, at seglog.Place) error {
		r, err := decodeRecord(kind, bytes.Clone(meta))
		if isMisread(r, err, meta, at) {
			return seglog.ErrCorrupt
		}
		switch r := r.(type) {
		case *bytesRecord:
			noteBody(&r.proposal, at)
		case *proofRecord:
			noteBody(&r.proposal, at)
			if m.Collections[r.proposal.Collection] = true; r.proposal.Collection == collection {
				places[at.Meta], records = len(records), append(records, *r)
			}
		case *amendRecord:
			if i, ok := places[r.record]; ok {
				amended := records[i]
				amended.standing = r.standing
				records = append(records, amended)
			}
		case *sharedRecord:
			m.shared[r.id] = r.encoding
		case *noteRecord:
			if strings.HasPrefix(r.key, bridgeNotes) {
				m.bridges[r.key] = r.value
			}
		}
		return err
	})
	slices.Reverse(records)
	m.records = records
	return m, err
}

// Proofs returns the proofs that it has not returned before; a revision may have several. It also returns
// the proposals of those that still lack their charters, which a store that is read later may supply.
func (m *Remains) Proofs() (whole []*proof.Proof, lacking []*proof.Proposal) {
	var left []proofRecord
	for _, r := range m.records {
		if p := m.assemble(&r); p != nil {
			whole = append(whole, p)
		} else {
			left, lacking = append(left, r), append(lacking, &r.proposal)
		}
	}
	m.records = left
	return whole, lacking
}

// assemble returns the proof that a record stands for, or nil if its charter is gone.
func (m *Remains) assemble(r *proofRecord) *proof.Proof {
	p := &proof.Proof{Proposal: r.proposal, Votes: r.votes}
	if !m.decodeShared(r.charter, &p.Charter) {
		return nil
	}
	var stamp boundAnchor
	shared := codec.Value(&stamp.anchor)
	if p.Charter.Closes {
		shared = &stamp
	}
	if m.decodeShared(r.standing.anchor, shared) {
		p.Stamp = &proof.Stamp{Path: r.standing.path, Anchor: stamp.anchor, Horizon: stamp.horizon}
	}
	return p
}

// decodeShared decodes a charter or an anchor, with its bridge if it has one.
func (m *Remains) decodeShared(id sharedID, into codec.Value) bool {
	if codec.Decode(m.shared[id], into) != nil {
		return false
	}
	var bridge proof.Path
	if e := epochOf(into); codec.Decode(m.bridges[bridgeKey(&e.Epoch)], &bridge) == nil {
		e.Bridge = bridge
	}
	return true
}

// Bytes returns what the log has under a content root.
func (m *Remains) Bytes(content proof.Hash) ([]byte, error) {
	at, ok := m.bodies[content]
	if !ok {
		return nil, ErrNotFound
	}
	return m.log.Read(at, nil)
}
