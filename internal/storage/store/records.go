package store

import (
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

// A record is one change to the store. It is applied by the same code when it
// is written and when it is replayed.
//
// Compaction deletes stretches of history and repeats what is still true of
// them at the end of the log. So a record must make sense whichever records
// before it are gone.
type record interface {
	codec.Value
	kind() seglog.Kind
	apply(s *Store, at seglog.Place)
}

const (
	kindLayout seglog.Kind = iota + 1
	kindBytes
	kindProof
	kindAmend
	kindRemove
	kindShared
	kindNote
	kindCertificate
)

func decodeRecord(kind seglog.Kind, meta []byte) (record, error) {
	var r record
	switch kind {
	case kindLayout:
		r = new(layoutRecord)
	case kindBytes:
		r = new(bytesRecord)
	case kindProof:
		r = new(proofRecord)
	case kindAmend:
		r = new(amendRecord)
	case kindRemove:
		r = new(removeRecord)
	case kindShared:
		r = new(sharedRecord)
	case kindNote:
		r = new(noteRecord)
	case kindCertificate:
		r = new(certificateRecord)
	default:
		return nil, fmt.Errorf("record of kind %d, which only a newer program knows", kind)
	}
	return r, codec.Decode(meta, r)
}

const maxSegments = 1 << 18

// A layoutRecord gives the store's id and the segments that it should have.
// One starts each segment, and one comes before each deletion, so a segment
// that is missing without notice is known to be a loss.
type layoutRecord struct {
	id       proof.StoreID
	segments []seglog.Position
}

func (*layoutRecord) kind() seglog.Kind { return kindLayout }

func (r *layoutRecord) Code(c *codec.Coder) {
	r.id.Code(c)
	codec.List(c, &r.segments, maxSegments)
}

func (r *layoutRecord) apply(s *Store, _ seglog.Place) { s.state.layout = *r }

// A bytesRecord has a proposal's bytes as its body. Unless the proposal is
// proven already, that makes it pending.
type bytesRecord struct{ proposal proof.Proposal }

func (*bytesRecord) kind() seglog.Kind     { return kindBytes }
func (r *bytesRecord) Code(c *codec.Coder) { r.proposal.Code(c) }

func (r *bytesRecord) apply(s *Store, at seglog.Place) {
	ref := r.proposal.Ref()
	if s.pruned(ref) {
		return
	}
	old, proven := s.either(ref)
	next := old
	if !proven {
		next = newRow(&r.proposal, at, old)
	} else if !at.Body.IsZero() {
		next.body = at.Body
	}
	s.setRow(r.proposal.Collection, ref, proven, old, next)
}

// newRow returns the row for a record, which keeps old's bytes if it brings none.
func newRow(p *proof.Proposal, at seglog.Place, old row) row {
	r := row{record: at.Meta, body: at.Body, size: p.Size, hint: contentHint(p.Content[:])}
	if r.body.IsZero() {
		r.body = old.body
	}
	return r
}

// A proofRecord is a proof, less the parts that it shares with others. Its
// body is the bytes, unless an earlier record has them or nobody has.
type proofRecord struct {
	proposal proof.Proposal
	votes    proof.Quorum
	charter  sharedID
	standing standing
}

// A standing is how a proof is dated.
type standing struct {
	anchor              sharedID // of the stamp; zero if there is none
	path                proof.Path
	stamped, unanchored bool
}

func (st *standing) Code(c *codec.Coder) {
	codec.Uint(c, &st.anchor)
	st.path.Code(c)
	c.Bool(&st.stamped)
	c.Bool(&st.unanchored)
}

func (st *standing) onto(r row) row {
	r.anchor, r.stamped, r.unanchored = st.anchor, st.stamped, st.unanchored
	return r
}

func (*proofRecord) kind() seglog.Kind { return kindProof }

func (r *proofRecord) Code(c *codec.Coder) {
	r.proposal.Code(c)
	r.votes.Code(c)
	codec.Uint(c, &r.charter)
	r.standing.Code(c)
}

func (r *proofRecord) apply(s *Store, at seglog.Place) {
	p := &r.proposal
	ref := p.Ref()
	if s.pruned(ref) {
		return
	}
	if tell := s.onProof.Load(); tell != nil {
		(*tell)(ref.Block, &p.Change)
	}
	old, proven := s.either(ref)
	next := r.standing.onto(newRow(p, at, old))
	next.charter = r.charter
	h := *s.head(ref.Block)
	h.collection = p.Collection
	if proven {
		s.setRevision(&h, ref, old, next)
	} else {
		s.summarizeAdded(&h, ref, &p.Change)
		s.noteName(&h, ref.Block, p.Name)
		s.setRevision(&h, ref, row{}, next)
		s.setPending(&h, ref, old, row{})
	}
	s.noteOrder(ref, &p.Change)
	if p.KeepFrom.After(h.keepFrom) {
		s.prune(&h, ref, p.KeepFrom)
	}
	s.setHead(ref.Block, &h)
}

// An amendRecord gives a proof a new standing. It names the proof's record,
// because a stamp dates one set of votes and is useless with any other.
type amendRecord struct {
	ref      proof.Ref
	record   seglog.Extent
	standing standing
}

func (*amendRecord) kind() seglog.Kind { return kindAmend }

func (r *amendRecord) Code(c *codec.Coder) {
	r.ref.Code(c)
	r.record.Code(c)
	r.standing.Code(c)
}

func (r *amendRecord) apply(s *Store, at seglog.Place) {
	if old := s.revision(r.ref); old.exists() && old.record == r.record {
		next := r.standing.onto(old)
		next.amendment = at.Meta
		s.editRow(r.ref, true, old, next)
	}
}

// A removeRecord drops a proposal. Compaction does not repeat it, so rebuilding
// the index may bring the proposal back. That costs only room, and only until
// whoever removed it does so again.
type removeRecord struct{ ref proof.Ref }

func (*removeRecord) kind() seglog.Kind     { return kindRemove }
func (r *removeRecord) Code(c *codec.Coder) { r.ref.Code(c) }

func (r *removeRecord) apply(s *Store, _ seglog.Place) {
	if old, proven := s.either(r.ref); old.exists() {
		s.editRow(r.ref, proven, old, row{})
	}
	if slices.Contains(s.lost.refs, r.ref) {
		s.losses.Add(1) // under the same lock as the removal, so that Vouch sees one or the other
	}
}
