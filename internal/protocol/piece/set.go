package piece

import (
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/fetch"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// ErrEmpty is the failure of a source that sends a piece with no bytes. One that sends wrong bytes fails with proof.ErrContent.
var ErrEmpty = errors.New("it sends no bytes")

// maxDetours is one from each member for each piece. Caches that named further caches could otherwise go on for ever.
const maxDetours = 7 * wire.MaxPieces

// A Set is the pieces of one revision, and the fetch that gathers them.
type Set struct {
	*fetch.Fetch
	// Relay asks as a cache does, for whom no other source will do.
	Relay bool
	// Arrived, if set, is given each piece as soon as it has passed.
	Arrived func(index int, p *wire.Piece)

	peers   *flow.Peers
	ref     proof.Ref
	size    uint32
	pieces  []*wire.Piece
	detours int
}

// NewSet returns an empty set with no sources. Size is at most proof.MaxBlockBytes.
// If only is not nil, it picks the pieces to fetch.
func NewSet(link rpc.Link, peers *flow.Peers, ref proof.Ref, size uint32, only func(index int) bool) *Set {
	s := &Set{peers: peers, ref: ref, size: size, pieces: make([]*wire.Piece, Count(size))}
	var parts []int
	for i := range s.pieces {
		if only == nil || only(i) {
			parts = append(parts, i)
		}
	}
	s.Fetch = fetch.New(link, peers, s, parts...)
	return s
}

// AddCaches adds sources that the caller has not met. Their first answers take two round trips.
func (s *Set) AddCaches(caches []proof.Contact) {
	for _, c := range caches {
		s.Add(fetch.Source{Contact: c, Trip: 2 * s.peers.Trip(flow.Peer{})})
	}
}

// Request implements [fetch.Job].
func (s *Set) Request(index int) (wire.Message, int) {
	return &wire.FetchPiece{Ref: s.ref, Index: index, Relay: s.Relay}, min(int(s.size)-index*wire.PieceBytes, wire.PieceBytes)
}

// Accept implements [fetch.Job].
func (s *Set) Accept(index int, a rpc.Answer) error {
	if detour, ok := a.Reply.(*wire.Detour); ok && !s.Relay && s.detours < maxDetours {
		s.detours++
		s.Demote(a.From.ID)
		s.AddCaches(detour.Caches)
		return wire.ErrBusy
	}
	p, err := rpc.As[*wire.Piece](a)
	switch {
	case rpc.Is[*wire.Guess](a.Request) && (err != nil || p.Proposal.Ref() != s.ref):
		return fetch.ErrWrongGuess
	case err != nil:
		return err
	case len(p.Bytes) == 0:
		return ErrEmpty
	case p.Proposal.Size != s.size || !Matches(p, s.ref, index):
		return fmt.Errorf("piece %d: %w", index, proof.ErrContent)
	case s.pieces[index] == nil:
		if s.pieces[index] = p; s.Arrived != nil {
			s.Arrived(index, p)
		}
	}
	return nil
}

// Bytes returns the content, once every piece has come.
func (s *Set) Bytes() []byte {
	bytes := make([]byte, 0, s.size)
	for _, p := range s.pieces {
		bytes = append(bytes, p.Bytes...)
	}
	return bytes
}
