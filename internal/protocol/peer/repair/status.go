package repair

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// Status returns the peer's backlog, usage and seats. It fails while the disk cannot back what the index says.
func (r *Repairer) Status() (*wire.Status, error) {
	if health := r.Store.Health(); health.OutOfService() {
		return nil, errors.New(wire.DiskOutOfService)
	} else if health == store.Slow {
		return nil, fmt.Errorf("%w: %v", wire.ErrBusy, health)
	}
	usage := r.Store.Usage()
	s := &wire.Status{
		Backlog:   r.Backlog(),
		Revisions: uint64(usage.Revisions),
		Bytes:     uint64(usage.Bytes),
		Full:      r.Store.Full(),
	}
	s.ScrubSeconds, s.Spares = r.ScrubSeconds(), uint32(len(r.Hosted()))
	routes := r.Seats.Routes()
	for _, route := range routes[:min(len(routes), wire.MaxSeats)] {
		prefix := route.Charter.Prefix
		summary, err := r.Store.Summary(prefix)
		if err != nil {
			return nil, err
		}
		standing, _ := r.Seats.Standing(prefix.First())
		holes, err := r.Store.Holes(prefix)
		if err != nil {
			return nil, err
		}
		s.Seats = append(s.Seats, wire.SeatStatus{
			Prefix: prefix, Standing: standing, Gap: route.Charter.Gap, Revisions: summary.Count, Fingerprint: summary.Hash,
			Lost: uint64(max(len(holes), len(r.Store.Lost(prefix))) + r.Store.CountUnreadable(prefix)),
		})
		// In one order, so that members who have lost the same proofs name the same ones.
		slices.SortFunc(holes, func(a, b proof.Ref) int { return a.Hash.Compare(b.Hash) })
		s.Holes = append(s.Holes, holes[:min(len(holes), wire.MaxHoles-len(s.Holes))]...)
	}
	return s, nil
}

// parts returns the fingerprints of the parts of a seat.
func (r *Repairer) parts(prefix proof.Prefix) (*wire.Parts, error) {
	if !slices.ContainsFunc(r.Seats.Routes(), func(route *wire.Route) bool { return route.Charter.Prefix == prefix }) {
		return nil, wire.ErrMissing
	}
	parts, length := new(wire.Parts), prefix.Len+wire.PartBits
	for i := range parts.Prints {
		summary, err := r.Store.Summary(proof.Prefix{Bits: prefix.Bits | uint64(i)<<(64-length), Len: length})
		if err != nil {
			return nil, err
		}
		parts.Prints[i] = binary.BigEndian.Uint64(summary.Hash[:])
	}
	return parts, nil
}
