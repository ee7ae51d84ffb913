// Package audit is how a steward sees for itself whether a peer lies about a block.
//
// The rule is that a peer is guilty only if it contradicts itself. The steward
// hands it a proven revision with its bytes. The peer acknowledges that it holds
// them, is asked for them as a reader would ask, and is then handed them again.
// A denial counts only between two such acknowledgements.
//
// No honest peer can be led into that. It acknowledges only what is on its disk,
// and only for a block for which it is seated. While it is seated, nothing takes a
// revision away but an order to prune, which is for good, and so the next
// acknowledgement would say so. Who made the proof, and who else holds it, plays no part.
//
// Silence, lateness and refusals prove nothing, since others can cause them by
// flooding a peer or filling its disk. Each of them ends the case without a verdict.
package audit

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// rounds is how often the accused must contradict itself. Once would do against
// an attacker, but a disk may really lose a sector between two requests.
const rounds = 3

// An Outcome is the end of a case.
type Outcome uint8

const (
	Inconclusive Outcome = iota
	Innocent
	Guilty
)

func (v Outcome) String() string { return [...]string{"inconclusive", "innocent", "guilty"}[v] }

// A Case is an accusation that a peer does not serve one revision.
type Case struct {
	Accused  proof.Contact
	Item     proof.Verified
	Holders  []proof.Contact // who may have the item's bytes
	Verifier *proof.Verifier
}

// A denial is an answer that no peer gives while it holds the item. Every other error is a doubt.
type denial string

func (d denial) Error() string { return string(d) }

// A hearing is a case under way.
type hearing struct {
	*Case
	link     rpc.Link
	patience time.Duration // for one answer
}

// Hear audits the accused, and returns the verdict with its reason.
func (c *Case) Hear(l rpc.Link) (Outcome, string) {
	timing := &c.Verifier.Genesis().Timing
	// Patience decides no verdict. It only bounds how long a case can take up a steward's time.
	h := &hearing{Case: c, link: l, patience: timing.Lease.Std()}
	failure := h.read()
	if !errors.As(failure, new(denial)) {
		return acquit(failure)
	}
	item, err := h.findCopy()
	if err == nil {
		err = h.hand(item)
	}
	for round := 0; round < rounds && err == nil; round++ {
		// The pause catches a peer that keeps a copy only for as long as it takes to be asked.
		if err := rpc.Sleep(l, timing.Heartbeat.Std()/2); err != nil {
			return acquit(err)
		}
		if failure = h.read(); !errors.As(failure, new(denial)) {
			return acquit(failure)
		}
		err = h.hand(item)
	}
	if err != nil {
		return acquit(err)
	}
	return Guilty, fmt.Sprintf("it was given revision %v %d times, and in between it %v", c.Item.Revision(), rounds+1, failure)
}

func acquit(doubt error) (Outcome, string) {
	if doubt == nil {
		return Innocent, "it served the bytes"
	}
	return Inconclusive, doubt.Error()
}

// findCopy returns the item with its bytes, from anyone who has them.
func (h *hearing) findCopy() (*wire.Copy, error) {
	for _, holder := range h.Holders {
		if c, err := h.fetch(holder); err == nil {
			return c, nil
		}
	}
	return nil, errors.New("nobody else serves the bytes either")
}

// hand gives the accused a copy, and returns its excuse for not holding it from now on, if it has one.
func (h *hearing) hand(c *wire.Copy) error {
	ack, err := rpc.Call[*wire.Ack](h.link, h.Accused, &wire.Publish{Copy: *c}, h.patience)
	switch {
	case errors.Is(err, wire.ErrMissing):
		// To ask for bytes that came with the request is no excuse: no honest peer does.
	case err != nil:
		return fmt.Errorf("it does not take the copy: %w", err)
	case ack.Pruned:
		return errors.New("it says that the owner had the revision pruned")
	}
	return nil
}

// read asks the accused what a reader would, and returns nil if it answers as a holder of the item.
// To name a council that this steward does not know may be no lie, but does not spare it the request for the bytes.
func (h *hearing) read() error {
	doubt := h.query()
	if doubt != nil && !errors.Is(doubt, proof.ErrUnknownCouncil) {
		return doubt
	}
	_, err := h.fetch(h.Accused)
	return cmp.Or(err, doubt)
}

// query catches a peer that serves what is asked for by name, but lies about what is newest.
func (h *hearing) query() error {
	block := h.Item.Ref().Block
	request := &wire.Query{Block: block, WithProof: true, MaxBytes: h.Item.Proof().Proposal.Size}
	head, err := rpc.Call[*wire.Head](h.link, h.Accused, request, h.patience)
	switch {
	case errors.Is(err, wire.ErrMissing), err == nil && head.Copy == nil:
		return denial("showed no proof of a newest revision")
	case err != nil:
		return err
	}
	proposal := &head.Copy.Proof.Proposal
	_, err = h.Verifier.Verify(&head.Copy.Proof, proof.At(h.link.Now()))
	switch {
	case err != nil && !errors.Is(err, proof.ErrUnknownCouncil), // it may be this steward that is behind
		proposal.Ref() != proof.Ref{Block: block, Revision: head.Revision, Hash: head.Hash}:
		return denial("claimed a newest revision that it did not prove")
	case h.Item.Revision().After(head.Revision):
		return denial("passed off an older one as the newest")
	case len(head.Copy.Bytes) > 0 && proposal.CheckContent(head.Copy.Bytes) != nil:
		return denial("served other bytes")
	}
	return err
}

// fetch returns the item with the bytes that a peer serves, if they are the right ones.
func (h *hearing) fetch(from proof.Contact) (*wire.Copy, error) {
	item := h.Item.Proof()
	c, err := rpc.Call[*wire.Copy](h.link, from, &wire.Fetch{Ref: h.Item.Ref(), MaxBytes: proof.MaxBlockBytes}, h.patience)
	switch {
	case errors.Is(err, wire.ErrMissing):
		return nil, denial("denied having it")
	case err != nil:
		return nil, err
	case item.Proposal.CheckContent(c.Bytes) == nil:
		return &wire.Copy{Proof: *item, Bytes: c.Bytes}, nil
	case len(c.Bytes) == 0:
		return nil, denial("sent no bytes")
	}
	return nil, denial("served other bytes")
}
