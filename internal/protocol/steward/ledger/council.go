package ledger

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// council is what the ledger tracks of its stewards.
//
// They change in two steps. Once a quorum has nominated the same successors,
// epochs pause, which fixes the history that the succession names. Once a
// quorum has signed that, the successors take over.
type council struct {
	serials []serial
	motions []*record.OpenMotion
	elected proof.Council     // from the vote that elects them to the end of its block
	next    *proof.Succession // while it is being signed
}

// A serial is the last that a steward, serving or not, used for one kind of transaction.
type serial struct {
	steward proof.Key
	kind    record.Kind
	last    uint64
}

func (c *council) retiring() bool { return c.next != nil }

func (c *council) find(steward proof.Key, kind record.Kind) int {
	return slices.IndexFunc(c.serials, func(s serial) bool { return s.steward == steward && s.kind == kind })
}

func (c *council) spend(tx *record.Tx) {
	if i := c.find(tx.Sender, tx.Body.Kind()); i >= 0 {
		c.serials[i].last = tx.Serial
	} else {
		c.serials = append(c.serials, serial{tx.Sender, tx.Body.Kind(), tx.Serial})
	}
}

// Serial returns what a steward's next transaction of a kind must exceed.
func (s *State) Serial(steward proof.Key, kind record.Kind) uint64 {
	if i := s.council.find(steward, kind); i >= 0 {
		return s.council.serials[i].last
	}
	return 0
}

// Council returns the serving stewards.
func (s *State) Council() proof.Council { return s.verifier.Council() }

// Successions returns every change of stewards, oldest first.
func (s *State) Successions() []proof.Succession { return s.verifier.Successions() }

// MayLease reports whether a steward may grant leases to a peer that knows of so many successions.
//
// A lease is safe because the quorum that grants it overlaps any that could
// supersede the term. Quorums of two councils need not, so a steward stops
// before it signs a succession, and starts again only for peers who have seen that.
func (s *State) MayLease(steward proof.Key, successions int) bool {
	return s.Council().Seat(steward) >= 0 && !s.council.retiring() && successions >= len(s.Successions())
}

// Duties returns the transactions that the ledger is waiting for from a steward.
// Until they are applied, it returns the same ones.
func (s *State) Duties(steward proof.Secret) []*record.Tx {
	seat := s.Council().Seat(steward.Key())
	if seat < 0 {
		return nil
	}
	var duties []*record.Tx
	owe := func(body record.Body) {
		duties = append(duties, record.SignSerial(s.genesis.Network, steward, s.Serial(steward.Key(), body.Kind())+1, body))
	}
	if s.beacon.wants(seat) {
		owe(s.beacon.prove(steward))
	}
	if s.wantsRetirement(seat) {
		owe(&record.Retire{Signature: steward.Sign(s.council.next.Digest(s.genesis.Network))})
	}
	return duties
}

func (s *State) nominate(next proof.Council) (change, error) {
	if len(next) == 0 {
		return nil, fmt.Errorf("%w: a council needs a steward", ErrEvidence)
	}
	for i, steward := range next {
		if next.Seat(steward.ID) != i {
			return nil, fmt.Errorf("%w: steward %s is listed twice", ErrEvidence, steward.ID.Short())
		}
		// A genesis file could not hold such an address as it was signed.
		if !utf8.ValidString(strings.Join(steward.Addrs, " ") + " " + steward.Consensus) {
			return nil, fmt.Errorf("%w: an address of steward %s is not text", ErrEvidence, steward.ID.Short())
		}
	}
	return func() { s.council.elected = next }, nil
}

// beginSuccession must follow the block's epoch, which is the last of the history that a succession names.
func (s *State) beginSuccession() {
	if c := &s.council; c.elected != nil {
		c.next, c.elected = &proof.Succession{From: s.nextTerm(), History: s.history.root(), Stewards: c.elected}, nil
	}
}

func (s *State) wantsRetirement(seat int) bool {
	next := s.council.next
	return next != nil && !next.Retiring.Has(seat) && len(next.Retiring.Signatures) < s.Council().Quorum()
}

func (s *State) retire(seat int, b *record.Retire) (change, error) {
	if !s.wantsRetirement(seat) {
		return nil, ErrStale
	}
	if !s.Council()[seat].ID.Signed(s.council.next.Digest(s.genesis.Network), b.Signature) {
		return nil, fmt.Errorf("%w: not a signature on the succession", ErrEvidence)
	}
	return func() { s.council.next.Retiring.Add(seat, b.Signature) }, nil
}

// handOverCouncil completes a succession that a quorum has signed.
func (s *State) handOverCouncil() {
	old, next := s.Council(), s.council.next
	if next == nil || len(next.Retiring.Signatures) < old.Quorum() {
		return
	}
	if err := s.verifier.Follow(append(slices.Clip(s.Successions()), *next)); err != nil {
		panic(err) // nominate and retire checked every part
	}
	s.history.bridge(len(s.Successions()) - 1)
	s.council = council{serials: s.council.serials}
	s.beacon.shares, s.beacon.closesAt = [proof.MaxSigners]proof.Hash{}, 0
	s.calendar.reseat()
	s.outcome.Succession = next
	s.bookReviews() // to renew their charters

	// A new steward starts from the old council's verdict, or the dead would
	// seem to return.
	for _, p := range s.roll {
		var silentTo uint16
		for i, steward := range next.Stewards {
			if seat := old.Seat(steward.ID); !p.live() || seat >= 0 && p.silentTo>>seat&1 == 1 {
				silentTo |= 1 << i
			}
		}
		s.listen(p, silentTo)
		p.sighted, p.sightings = 0, nil
	}
}
