package audit

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/fetch"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// An auditor tries up to maxTried peers for one that will be its witness.
	maxTried = 4
	// A witness keeps maxErrands, and rests for errandPause after each, which bounds what others can make it download.
	maxErrands  = 8
	errandPause = time.Second / 2
)

// errFalse is the failure of a member that sends what no honest one would.
var errFalse = errors.New("it sends what is false")

// readAsStranger returns nil if a member serves a revision to a reader whom it has never met.
// The error is wire.ErrMissing if the member denies having it, and errFalse if check rejects a copy as forged.
// A proof that this peer cannot verify is a failure too, though it may be this peer that is behind.
func (r *Auditor) readAsStranger(link rpc.Link, member proof.Contact, ref proof.Ref, size uint32, withPass bool, check func(*wire.Copy) error) (err error) {
	r.AsStranger(link, withPass, func(link rpc.Link) {
		err = r.read(link, member, ref, size, func(c *wire.Copy) error {
			if len(c.Bytes) > 0 { // which takes no council, and ref names the proposal that we want
				if err := c.Proof.Proposal.CheckContent(c.Bytes); err != nil {
					return err
				}
			}
			if err := check(c); errors.Is(err, proof.ErrInvalid) || errors.Is(err, proof.ErrUnknownCouncil) {
				return err
			}
			return nil // our own disk is no fault of the member's
		})
	})
	if errors.Is(err, proof.ErrUnknownCouncil) {
		_, _ = r.Locate(link, ref.Block) // those who show the way also tell of a change of stewards, if there was one
	}
	if r.Blame(member.ID, ref, err) {
		return fmt.Errorf("%w: %v", errFalse, err)
	}
	return err
}

// read asks what a reader would, but of a large revision it takes only one piece.
func (r *Auditor) read(link rpc.Link, member proof.Contact, ref proof.Ref, size uint32, check func(*wire.Copy) error) error {
	query, bytes := &wire.Query{Block: ref.Block, WithProof: true, MaxBytes: flow.FlightBytes, TakesCaches: true}, int(min(size, flow.FlightBytes))
	head, err := rpc.CallFor[*wire.Head](link, member, query, core.CallTimeout, bytes)
	switch {
	case err != nil:
		return err
	case ref.Revision.After(head.Revision):
		return fmt.Errorf("%w: it says that the newest is %v", wire.ErrMissing, head.Revision)
	case head.Copy == nil || head.Copy.Proof.Proposal.Ref() != proof.Ref{Block: ref.Block, Revision: head.Revision, Hash: head.Hash}:
		return fmt.Errorf("%w: it claims %v without its proof", errFalse, head.Revision)
	}
	if err := check(head.Copy); err != nil || head.Hash == ref.Hash && head.Copy.HasBytes() {
		return err
	}
	if size > flow.FlightBytes {
		// Readers begin with a guess, which a member may decline.
		index := r.RandomBelow(piece.Count(size))
		p, err := rpc.Call[*wire.Piece](link, member, &wire.Guess{Block: ref.Block, Index: index, Above: flow.FlightBytes}, core.CallTimeout)
		if err != nil || p.Proposal.Ref() != ref {
			if p, err = rpc.Call[*wire.Piece](link, member, &wire.FetchPiece{Ref: ref, Index: index}, core.CallTimeout); err != nil {
				return err
			}
		}
		return fetch.CheckPiece(p, ref, index)
	}
	c, err := rpc.CallFor[*wire.Copy](link, member, &wire.Fetch{Ref: ref, MaxBytes: flow.FlightBytes}, core.CallTimeout, bytes)
	if err != nil {
		return err
	} else if c.Proof.Proposal.Ref() != ref || !c.HasBytes() {
		return fmt.Errorf("%w: it sends no bytes", wire.ErrMissing)
	}
	return check(c)
}

// sendErrand returns who has read from a member for us, and whether it was served. It returns no witness if none would.
func (r *Auditor) sendErrand(link rpc.Link, m *wire.Errand, used []proof.Key) (witness proof.Key, served bool) {
	others, tried := r.Acquaintances(), slices.Clone(used)
	core.Shuffle(r.Core, others)
	for _, other := range others {
		if other.ID == r.Self || r.Neighbour(other.ID) || slices.Contains(tried, other.ID) {
			continue
		}
		// A handler cannot wait for the network, so the witness is asked again until it knows.
		for until := link.Now().Add(3 * core.CallTimeout); link.Now().Before(until); {
			t, err := rpc.Call[*wire.Testimony](link, other, m, core.CallTimeout)
			if err == nil && t.Done {
				return other.ID, t.Served
			} else if err != nil || rpc.Sleep(link, errandPause) != nil {
				break
			}
		}
		if tried = append(tried, other.ID); len(tried) == len(used)+maxTried {
			break
		}
	}
	return proof.Key{}, false
}

// errands are the reads that other peers have asked this one to make, one for each of them.
type errands struct {
	mu   sync.Mutex
	list []*errand // oldest first
}

type errand struct {
	*wire.Errand
	from    proof.Key
	to      proof.Contact
	outcome wire.Testimony
}

// ServeErrand takes an errand from one member of a cohort to another, or says how it has ended.
// Who sits there, and at what address, comes from the directory. So a sender cannot aim a witness at anybody else.
func (r *Auditor) ServeErrand(from proof.Key, m *wire.Errand) (*wire.Testimony, error) {
	cohort, _ := r.Directory.Cohort(m.Ref.Block)
	seat := func(id proof.Key) int {
		return slices.IndexFunc(cohort, func(c proof.Contact) bool { return c.ID == id })
	}
	if r.Neighbour(m.Member) || m.Member == r.Self {
		return nil, fmt.Errorf("%w: that member knows this peer", wire.ErrForbidden)
	} else if seat(from) < 0 || seat(m.Member) < 0 {
		return nil, fmt.Errorf("%w: the directory does not seat both for that block", wire.ErrForbidden)
	}
	q := &r.errands
	q.mu.Lock()
	defer q.mu.Unlock()
	if i := slices.IndexFunc(q.list, func(e *errand) bool { return e.from == from }); i >= 0 {
		e := q.list[i]
		if outcome := e.outcome; e.Member == m.Member && e.Ref == m.Ref {
			if outcome.Done {
				q.list = slices.Delete(q.list, i, i+1) // or the next audit of the same revision would get this answer
			}
			return &outcome, nil
		}
		q.list = slices.Delete(q.list, i, i+1)
	}
	q.list = append(q.list[max(len(q.list)-maxErrands+1, 0):], &errand{Errand: m, from: from, to: cohort[seat(m.Member)]})
	r.Alarms.Witness.Raise()
	return new(wire.Testimony), nil
}

// Witness runs one errand.
func (r *Auditor) Witness(link rpc.Link) (time.Duration, error) {
	q := &r.errands
	q.mu.Lock()
	var e *errand
	if i := slices.IndexFunc(q.list, func(e *errand) bool { return !e.outcome.Done }); i >= 0 {
		e = q.list[i]
	}
	q.mu.Unlock()
	if e == nil {
		return rpc.Forever, nil
	}
	// Most readers have a pass. To get one for every audit would be four times the work for the stewards.
	err := r.readAsStranger(link, e.to, e.Ref, e.Size, true, func(c *wire.Copy) error {
		_, err := r.Verify(&c.Proof, c.Bytes)
		return err
	})
	q.mu.Lock()
	e.outcome = wire.Testimony{Done: true, Served: err == nil}
	q.mu.Unlock()
	_ = rpc.Sleep(link, errandPause) // which the bell cannot cut short
	return 0, nil
}
