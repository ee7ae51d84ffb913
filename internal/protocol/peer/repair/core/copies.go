package core

import (
	"errors"
	"math"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// Bytes reads a revision's content from the store. If the disk has damaged it,
// that is reported and another copy is fetched.
func (r *Core) Bytes(ref proof.Ref) ([]byte, error) { return r.Store.Bytes(ref) }

// Serves reports whether the peer may tell others that it holds a revision.
func (r *Core) Serves(e store.Entry) bool { return e.Held && !r.Store.CannotRead(e.Ref) }

// Wants reports whether the store has a revision's proof without its bytes.
func (r *Core) Wants(ref proof.Ref) bool {
	e, err := r.Store.Entry(ref)
	return !e.Held && !Gone(err)
}

// CopyOf returns the proof of e, with the bytes if they are held.
func (r *Core) CopyOf(e store.Entry) (wire.Copy, error) {
	p, err := r.Store.Proof(e.Ref)
	if err != nil {
		return wire.Copy{}, err
	}
	c := wire.Copy{Proof: *p}
	if e.Held {
		c.Bytes, err = r.Bytes(e.Ref)
	}
	return c, err
}

func UnlessGone(err error) error {
	if Gone(err) {
		return nil
	}
	return err
}

// Before returns a place just ahead of every revision under prefix.
func Before(prefix proof.Prefix) proof.Ref { return proof.Ref{Block: prefix.First()} }

func (r *Core) HasProof(ref proof.Ref) bool {
	_, err := r.Store.Entry(ref)
	return err == nil
}

// A copyViewer is what a release looks at before it drops a copy. Upkeep may run between any two looks.
type copyViewer interface {
	HasBytesAside(proof.Ref) (bool, error)
	Entry(proof.Ref) (store.Entry, error)
}

// IsAsVouched reports whether a store has no more of a copy than the members have vouched for. That entry is zero for a proposal with no proof.
func IsAsVouched(s copyViewer, ref proof.Ref, vouched store.Entry) (bool, error) {
	proven := vouched != store.Entry{}
	if aside, err := s.HasBytesAside(ref); err != nil || aside && proven && !vouched.Held {
		return false, err // no receipt has covered them
	}
	// A proof, bytes or a stamp may have come since the members were asked. This is looked at last, since upkeep may take back what was aside.
	e, err := s.Entry(ref)
	if err != nil && !Gone(err) {
		return false, err
	}
	return e == vouched, nil
}

// IndexPage entries of the index are read in a millisecond or two.
const IndexPage = 1024

// Gone reports whether err says only that the store has not got something.
func Gone(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrPruned) || errors.Is(err, store.ErrCorrupt)
}

// Beyond returns a place just past every revision under prefix.
func Beyond(prefix proof.Prefix) proof.Ref {
	last := proof.Ref{
		Block:    proof.Prefix{Bits: prefix.Bits | ^uint64(0)>>prefix.Len, Len: 64}.First(),
		Revision: proof.Revision{Term: math.MaxUint64, Seq: math.MaxUint64},
	}
	for i := 8; i < len(last.Block); i++ {
		last.Block[i] = 0xff
	}
	return last
}

// IsUnstored reports whether an error of [Core.Take] says that the proof is true, and that the disk has not taken it.
func IsUnstored(err error) bool { return err != nil && !errors.Is(err, wire.ErrInvalid) && !Gone(err) }
