package steward

import (
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// The ledger's time stands still in an outage, and a liar's block can come before any steward has reported its clock.
// So from level 7 the use of an invitation that expires goes into a block with the signatures of more stewards than can
// lie, each of whom has found it unexpired by its own clock. The ledger then judges it by its own time too.

// errUnseconded is no final refusal, since it may be the clocks that are wrong, or the council or the level may just have changed.
var errUnseconded = fmt.Errorf("%w: too few stewards have found the invitation unexpired by their clocks", wire.ErrBusy)

// expiryOf returns when the invitation that a transaction uses expires, or zero.
func expiryOf(tx *record.Tx) proof.Time {
	if admission, _ := record.AdmissionIn(tx.Body); admission != nil {
		return admission.Invitation.Expires
	}
	return 0
}

// A secondedTx is such a transaction as a block holds it.
type secondedTx struct {
	record.Tx
	Seconds []wire.Second
}

func (t *secondedTx) Code(c *codec.Coder) {
	t.Tx.Code(c)
	codec.List(c, &t.Seconds, proof.MaxSigners)
}

// A parsedTx is a transaction of a block, whose signatures hold.
type parsedTx struct {
	record.Checked
	seconded  bool // it was a secondedTx
	seconders []proof.Key
}

func parseTx(g *proof.Genesis, encoded []byte) (tx parsedTx, err error) {
	var long secondedTx
	if tx.Checked, err = record.Parse(g, encoded); err == nil || codec.Decode(encoded, &long) != nil {
		return tx, err
	}
	if tx.Checked, err = long.Check(g); err != nil {
		return tx, err
	}
	tx.seconded = true
	digest := (&wire.AskSecond{Tx: tx.Hash(), Expires: expiryOf(tx.Tx())}).Digest()
	for _, second := range long.Seconds {
		if second.Steward.Signed(digest, second.Signature) {
			tx.seconders = append(tx.seconders, second.Steward)
		}
	}
	return tx, nil
}

// applyTo applies a transaction, unless it lacks the signatures that it needs.
func (tx parsedTx) applyTo(l *ledger.State) error {
	needs := l.Level() >= record.Level7 && expiryOf(tx.Tx()) != 0
	if tx.seconded != needs {
		return errUnseconded
	}
	if serving := l.Council(); needs {
		silent := func(s proof.Steward) bool { return !slices.Contains(tx.seconders, s.ID) }
		if len(slices.DeleteFunc(slices.Clone(serving), silent)) <= serving.Faults() {
			return errUnseconded
		}
	}
	return l.Apply(tx.Checked)
}

// second signs that an invitation has not expired by this steward's clock.
func (s *steward) second(from proof.Key, m *wire.AskSecond) (*wire.Second, error) {
	if s.verifier.Council().Seat(from) < 0 {
		return nil, fmt.Errorf("%w: only serving stewards may ask this", wire.ErrForbidden)
	}
	if m.Expires <= proof.At(s.Now()) {
		return nil, fmt.Errorf("%w: by this steward's clock the invitation expired at %v", wire.ErrBusy, m.Expires.Std().UTC())
	}
	return &wire.Second{Steward: s.identity.Key(), Signature: s.identity.Sign(m.Digest())}, nil
}

// forBlock encodes a transaction that has been handed in, with any signatures that it needs.
func (s *steward) forBlock(tx record.Checked) ([]byte, error) {
	request := &wire.AskSecond{Tx: tx.Hash(), Expires: expiryOf(tx.Tx())}
	if request.Expires == 0 {
		return codec.Encode(tx.Tx()), nil
	}
	serving := s.verifier.Council()
	if serving.Seat(s.identity.Key()) < 0 {
		return nil, errUnseconded
	}
	own, err := s.second(s.identity.Key(), request)
	if err != nil {
		return nil, err
	} else if ledger.Query(s.read, (*ledger.State).Level) < record.Level7 {
		return codec.Encode(tx.Tx()), nil
	}
	link, seconds := rpc.NewLink(s.ctx, s.caller), []wire.Second{*own}
	for _, other := range serving {
		if other.ID != own.Steward {
			link.Ask(other.Contact, request, endorseTimeout)
		}
	}
	for until := link.Now().Add(endorseTimeout); len(seconds) <= serving.Faults(); {
		if link.Waiting() == 0 {
			return nil, errUnseconded
		}
		a, ok := link.Next(until)
		if !ok {
			return nil, errUnseconded
		}
		if second, err := rpc.As[*wire.Second](a); err == nil && second.Steward == a.From.ID && second.Steward.Signed(request.Digest(), second.Signature) {
			seconds = append(seconds, *second)
		}
	}
	return codec.Encode(&secondedTx{*tx.Tx(), seconds}), nil
}
