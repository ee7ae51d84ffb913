package store

import (
	"cmp"
	"errors"

	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// RecordBytes is about what a revision or a pending proposal takes on disk besides
// its content: the proposal twice, the votes, the stamp, and its keys in the index.
const RecordBytes = wire.RecordBytes

// Weight returns what a revision or a pending proposal of some size is charged to its collection.
func Weight(size uint32) int64 { return int64(size) + RecordBytes }

const (
	// maxWeighed bounds the rows that are looked at to see what a change frees.
	maxWeighed = 1024

	// maxRaces bounds the superseded proposals that are read to see whether they are orders, since anybody can ask for a permit.
	maxRaces = 64

	// A change that gets some votes and not enough is tried again, and every try
	// may still become a revision. These bound the tries that nothing pays for.
	emptyTries = 8
	orderTries = 3
)

// MakesRoom reports whether a change is one of those by which an owner frees room, and which
// must therefore pass when there is none: a tombstone over a live block, or an order to prune.
// However many of them are voted for, a block cannot grow to more than a few times its weight.
func (s *Store) MakesRoom(block proof.BlockID, ch *proof.Change) (bool, error) {
	return view(s, func() (bool, error) { return s.makesRoom(block, ch) })
}

func (s *Store) makesRoom(block proof.BlockID, ch *proof.Change) (bool, error) {
	h := s.head(block)
	if ch.IsOrder() && ch.KeepFrom.IsZero() {
		if may, err := s.mayOrder(block, ch); may || err != nil {
			return may, err
		}
	}
	if !ch.Deleted && !ch.IsOrder() || ch.Size > h.row.size { // an order repeats the newest content
		return false, nil
	}
	live, err := s.isLive(h.row, true)
	if err != nil || !live && !ch.Deleted {
		return false, err
	}
	b, err := s.balance(block, ch.KeepFrom)
	tries := b.pendings < orderTries || ch.Size == 0 && b.empties < emptyTries
	switch weight := Weight(ch.Size); {
	case err != nil:
		return false, err
	case ch.Deleted && (live || b.unfinished) && b.empties < emptyTries:
		return true, nil
	case b.freed < weight:
		return false, nil
	case b.kept <= 1 && tries:
		return true, nil
	default:
		return s.lostRacesWeigh(b.superseded, weight+b.pending-b.freed), nil
	}
}

// lostRacesWeigh reports whether those of some superseded proposals that are no orders weigh at least so much.
// An order need not pay for them: like the revisions that it keeps, they are charged already, and
// were never credited with what it frees. One that cannot be read is taken for an order.
func (s *Store) lostRacesWeigh(superseded []row, weight int64) bool {
	for i := 0; i < len(superseded) && weight > 0; i++ {
		if p, err := (source{row: superseded[i], log: s.log}).proposal(); err == nil && p.KeepFrom.IsZero() {
			weight -= Weight(p.Size)
		}
	}
	return weight <= 0
}

// isLive reports whether a row is there, and is no tombstone.
func (s *Store) isLive(r row, proven bool) (bool, error) {
	if !r.exists() || r.size > 0 {
		return r.exists(), nil
	}
	p, err := source{row: r, proven: proven, log: s.log}.proposal()
	if errors.Is(err, ErrCorrupt) {
		return true, nil // it will be found and mended by a read
	}
	return err == nil && !p.Deleted, err
}

// A balance is what an order to prune would take from a block, and what it would leave.
type balance struct {
	freed int64 // the weight of what it drops
	kept  int   // how many revisions stay, up to two

	// Of the pending proposals that stay, or that are above the newest revision. Each may yet become a revision.
	pending           int64
	pendings, empties int
	unfinished        bool  // one that is above the newest revision is no tombstone
	superseded        []row // up to maxRaces of those that are not above it
}

func (s *Store) balance(block proof.BlockID, keepFrom proof.Revision) (b balance, err error) {
	seen, newest := 0, s.head(block).newest.Revision
	for _, r := range s.rows(reversed(revisionSpace.below(block, keepFrom))) {
		if b.freed, seen = b.freed+Weight(r.size), seen+1; seen == maxWeighed {
			break
		}
	}
	for ref := range s.rows(reversed(revisionSpace.block(block))) {
		if keepFrom.After(ref.Revision) || b.kept == 2 {
			break
		}
		b.kept++
	}
	for _, value := range s.index.Walk(forfeitSpace.below(block, keepFrom)) {
		if f := new(forfeit); s.decode(value, f) && keepFrom.After(f.highest) {
			b.freed += f.weight
		}
	}
	seen = 0
	for ref, r := range s.rows(reversed(pendingSpace.block(block))) {
		above := ref.Revision.After(newest)
		dropped := !above && keepFrom.After(ref.Revision)
		if seen++; seen > maxWeighed {
			if !dropped {
				b.pending, b.superseded = b.freed, nil // too many to be paid for
			}
			break
		}
		if dropped {
			b.freed += Weight(r.size)
			continue
		}
		b.pending, b.pendings = b.pending+Weight(r.size), b.pendings+1
		if !above && len(b.superseded) < maxRaces {
			b.superseded = append(b.superseded, r)
		}
		if above && r.size == 0 {
			b.empties++
		}
		if above && !b.unfinished && err == nil {
			b.unfinished, err = s.isLive(r, false)
		}
	}
	return b, err
}

// Admits returns ErrFull if a proposal of a change would be refused for want of room, so that a writer can be told before it signs one.
func (s *Store) Admits(block proof.BlockID, ch *proof.Change) error {
	return s.admits(ch, func(fits func() error) error { return s.orToMakeRoom(block, ch, fits) })
}

// ReserveAdmits is Admits for [Store.AddToReserve].
func (s *Store) ReserveAdmits(ch *proof.Change) error {
	return s.admits(ch, func(fits func() error) error { return s.relieve(reliefFor(ch), fits) })
}

func (s *Store) admits(ch *proof.Change, try func(fits func() error) error) error {
	if s.roomy.Load() {
		return nil
	}
	_, err := persist(s, &s.writing, func() (none struct{}, _ error) {
		refusal := s.refusal()
		if refusal != nil && !errors.Is(refusal, seglog.ErrNoNewFile) {
			return none, refusal
		}
		if err := s.measure(); err != nil {
			return none, err
		}
		return none, try(func() error {
			if refusal != nil && !s.overruns(kindBytes, asFull(s.writer.refused)) {
				return refusal
			}
			return s.checkRoom(int64(ch.Size), s.writer.reserveOf(int64(ch.Size)))
		})
	})
	return err
}

// AddToReserve is AddPending for a change that the caller wants treated as one that makes room. The caller must bound those.
func (s *Store) AddToReserve(p *proof.Proposal, bytes []byte) error {
	return s.addPending(func(f func() error) error {
		return s.update(func() error { return s.relieve(reliefFor(&p.Change), f) })
	}, p, bytes)
}

// orToMakeRoom runs f, which writes a change. If that finds the store full, and the change makes room, it runs f again with leave to use the reserve.
func (s *Store) orToMakeRoom(block proof.BlockID, ch *proof.Change, f func() error) error {
	err := f()
	if !errors.Is(err, ErrFull) {
		return err
	}
	if makes, failure := s.makesRoom(block, ch); !makes {
		return cmp.Or(failure, err)
	}
	return s.relieve(reliefFor(ch), f)
}
