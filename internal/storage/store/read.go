package store

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

// Top returns the latest that the store knows of a block: the zero Top if nothing.
func (s *Store) Top(block proof.BlockID) (Top, error) {
	return view(s, func() (Top, error) {
		top, ok := s.tops.get(block)
		if !ok {
			top = s.head(block).top()
			s.tops.set(block, top)
		}
		top.Lost = s.highestLost(block)
		return top, nil
	})
}

// Entry describes a proven revision.
func (s *Store) Entry(ref proof.Ref) (Entry, error) {
	return view(s, func() (Entry, error) {
		if top, ok := s.tops.get(ref.Block); ok && ref == top.Newest.Ref {
			return top.Newest, nil
		}
		if r := s.revision(ref); r.exists() {
			return r.entry(ref), nil
		}
		return Entry{}, ErrNotFound
	})
}

// Durable reports whether a revision's proof and bytes would both outlast a power cut, with or without its stamp.
// It does not wait for a sync, but has the next [Store.Maintain] make one if the answer is no.
func (s *Store) Durable(ref proof.Ref) bool {
	durable, _ := view(s, func() (bool, error) { // it is false on an error
		r := s.revision(ref)
		return s.log.Durable(r.record) && (r.size == 0 || s.log.Durable(r.body)), nil
	})
	if !durable {
		s.syncWanted.Store(true)
	}
	return durable
}

// ProofDurable is [Store.Durable] for the proof alone. Every query asks it, so it seldom needs the index.
func (s *Store) ProofDurable(ref proof.Ref) bool {
	durable, _ := view(s, func() (bool, error) { // it is false on an error
		if s.tops.isDurable(ref) {
			return true, nil
		}
		durable := s.log.Durable(s.revision(ref).record)
		if durable {
			s.tops.markDurable(ref)
		}
		return durable, nil
	})
	if !durable {
		s.syncWanted.Store(true)
	}
	return durable
}

// Pruned reports whether the store has an order to prune a revision.
func (s *Store) Pruned(ref proof.Ref) (bool, error) {
	return view(s, func() (bool, error) { return s.pruned(ref), nil })
}

// Order returns the proof of the order that prunes most of a block.
func (s *Store) Order(block proof.BlockID) (*proof.Proof, error) {
	order, err := view(s, func() (proof.Ref, error) { return s.head(block).order, nil })
	if err != nil {
		return nil, err
	}
	if order.IsZero() {
		return nil, ErrNotFound
	}
	return s.Proof(order)
}

// Proof returns the proof of a revision. Its charter and its stamp's anchor are
// shared with other proofs, and must not be changed. After ErrCorrupt the
// revision is gone.
func (s *Store) Proof(ref proof.Ref) (*proof.Proof, error) {
	return fetch(s, ref, s.findProof, source.proof)
}

// Proposal returns a proposal, pending or proven. After ErrCorrupt it is gone.
func (s *Store) Proposal(ref proof.Ref) (*proof.Proposal, error) {
	return fetch(s, ref, s.find, source.proposal)
}

// Bytes returns the bytes of a proposal, pending or proven. After ErrCorrupt a
// revision is wanted, and its bytes are not found. A pending proposal stays, as
// it stands for a vote, and its bytes stay corrupt until they are added again.
//
// The result is the caller's, and may be given to package pool after use.
func (s *Store) Bytes(ref proof.Ref) ([]byte, error) {
	return fetch(s, ref, s.find, source.bytes)
}

// A source is all that reading a proposal needs, so that it needs no lock.
type source struct {
	row
	proven        bool
	log           *seglog.Log
	failed        *failedReads // if set, it is told of the reads that succeed
	signedCharter *proof.SignedCharter
	stampAnchor   *proof.Anchor
	stampHorizon  *proof.Horizon
}

func (s *Store) find(ref proof.Ref) (source, error) {
	r, proven := s.either(ref)
	if !r.exists() {
		return source{}, ErrNotFound
	}
	return source{row: r, proven: proven, log: s.log, failed: &s.failed}, nil
}

func (s *Store) findProof(ref proof.Ref) (source, error) {
	r := s.revision(ref)
	if !r.exists() {
		return source{}, ErrNotFound
	}
	return s.provenSource(r), nil
}

func (s *Store) provenSource(r row) source {
	src := source{row: r, proven: true, log: s.log, failed: &s.failed, signedCharter: lookup[proof.SignedCharter](s, r.charter)}
	if r.anchor != 0 {
		src.stampAnchor, src.stampHorizon = s.lookupStamp(&src.signedCharter.Charter, r.anchor)
	}
	return src
}

// fetch reads from the log without a lock. If that fails, compaction may just
// have moved the record, so it is called damage only after a try as the writer.
func fetch[T any](s *Store, ref proof.Ref, find func(proof.Ref) (source, error), read func(source) (T, error)) (result T, err error) {
	src, err := view(s, func() (source, error) { return find(ref) })
	if err != nil {
		return result, err
	}
	if result, err = read(src); !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrUnreadable) {
		return result, err
	}
	err = s.update(func() (err error) {
		result, err = readOrMend(s, ref, find, read)
		return err
	})
	return result, err
}

// readOrMend is fetch for the writer. It takes what is damaged out of the
// index, and fails only if the caller needed that.
func readOrMend[T any](s *Store, ref proof.Ref, find func(proof.Ref) (source, error), read func(source) (T, error)) (result T, err error) {
	for {
		src, err := find(ref)
		if err = cmp.Or(s.index.Err(), err); err != nil {
			return result, err
		}
		result, err = read(src)
		d, damaged := errors.AsType[*damage](err)
		if !damaged {
			return result, err
		}
		if errors.Is(err, ErrUnreadable) {
			s.failed.note(ref, d.at)
			return result, fmt.Errorf("%v: %w", ref, err)
		}
		s.logger.Warn("store: found damage", "revision", ref, "error", err)
		s.mend(ref, src, d.at)
		if d.at != src.amendment {
			return result, fmt.Errorf("%v: %w", ref, err)
		}
	}
}

// A damage is an error that says which part of the log is bad, or could not be read.
type damage struct {
	at  seglog.Extent
	err error
}

func (d *damage) Error() string { return d.err.Error() }
func (d *damage) Unwrap() error { return d.err }

// mend stops a row from pointing at damage, and sets aside what it gives up. For a body
// or a stamp that needs no room: a replay would find the same damage.
func (s *Store) mend(ref proof.Ref, src source, at seglog.Extent) {
	next := src.row
	switch at {
	case src.body:
		s.setAside(ref, row{body: src.body})
		next.body = seglog.Extent{}
		if tell := s.onRot.Load(); tell != nil {
			defer (*tell)(ref)
		}
	case src.amendment:
		next = next.withoutStamp()
		s.recoveries.Add(1)
	default:
		s.setAside(ref, src.row)
		s.lose(ref)
		return
	}
	s.change(func() { s.editRow(ref, src.proven, src.row, next) })
}

func (r row) withoutStamp() row {
	r.amendment, r.anchor, r.stamped = seglog.Extent{}, 0, false
	return r
}

func (src source) bytes() ([]byte, error) {
	switch {
	case src.size == 0:
		return []byte{}, nil
	case !src.held() && src.proven:
		return nil, ErrNotFound
	case !src.held():
		return nil, ErrCorrupt
	}
	b, err := src.log.Read(src.body, pool.Get(int(src.body.Length)))
	if err != nil {
		return nil, &damage{src.body, err}
	}
	src.failed.forget(src.body)
	return b, nil
}

var readBuffers = sync.Pool{New: func() any { return new([4 << 10]byte) }}

// read decodes a record that has no byte slices, which would alias the buffer.
func (src source) read(at seglog.Extent, r record) error {
	buf := readBuffers.Get().(*[4 << 10]byte)
	defer readBuffers.Put(buf)
	meta, err := src.log.Read(at, buf[:])
	if err != nil {
		return &damage{at, err}
	}
	src.failed.forget(at)
	return codec.Decode(meta, r)
}

func (src source) proposal() (*proof.Proposal, error) {
	var proven proofRecord
	var pending bytesRecord
	r, p := record(&proven), &proven.proposal
	if !src.proven {
		r, p = &pending, &pending.proposal
	}
	if err := src.read(src.record, r); err != nil {
		return nil, err
	}
	return p, nil
}

// proofRecord returns a revision's record with its present standing.
func (src source) proofRecord() (*proofRecord, error) {
	r := new(proofRecord)
	if err := src.read(src.record, r); err != nil {
		return nil, err
	}
	if !src.amendment.IsZero() {
		var amend amendRecord
		if err := src.read(src.amendment, &amend); err != nil {
			return nil, err
		}
		r.standing.path = amend.standing.path
	}
	r.standing.anchor, r.standing.stamped, r.standing.unanchored = src.anchor, src.stamped, src.unanchored
	return r, nil
}

func (src source) proof() (*proof.Proof, error) {
	r, err := src.proofRecord()
	if err != nil {
		return nil, err
	}
	p := &proof.Proof{Proposal: r.proposal, Votes: r.votes, Charter: *src.signedCharter}
	if src.stampAnchor != nil {
		p.Stamp = &proof.Stamp{Path: r.standing.path, Anchor: *src.stampAnchor}
	}
	if src.stampHorizon != nil {
		p.Stamp.Horizon = *src.stampHorizon
	}
	return p, nil
}
