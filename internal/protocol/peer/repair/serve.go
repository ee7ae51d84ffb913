package repair

import (
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// Handle answers a request of repair, findings or status. To any other it returns nil.
func (r *Repairer) Handle(from proof.Key, request wire.Message) wire.Message {
	switch m := request.(type) {
	case *wire.Urgent:
		return reply(r.ServeUrgent(m))
	case *wire.AskStatus:
		return reply(r.Status())
	case *wire.AskParts:
		return reply(r.parts(m.Prefix))
	case *wire.ListFindings:
		return r.ServeFindings()
	case *wire.ListMissing:
		return reply(r.ServeMissing(m))
	case *wire.Compare:
		return reply(r.ServeCompare(from, m))
	case *wire.FetchProofs:
		return reply(r.ServeProofs(m))
	case *wire.FetchStamped:
		return r.ServeStamped(m)
	case *wire.Salvage:
		return reply(r.serveSalvage(m))
	case *wire.FetchOrders:
		return reply(r.ServeOrders(m))
	case *wire.Survey:
		return reply(r.ServeSurvey(m))
	case *wire.Certify:
		return reply(r.ServeCertify(from, &m.Certificate))
	case *wire.AskAcks:
		return reply(r.Acknowledgements(m.Refs, r.Neighbour(from)))
	case *wire.FetchBlocks:
		return reply(r.ServeBlocks(m))
	case *wire.CopyPiece:
		return reply(r.ServePiece(m))
	case *wire.AskSample:
		return reply(r.ServeSample(m))
	case *wire.Challenge:
		return reply(r.ServeChallenge(m))
	case *wire.Errand:
		return reply(r.ServeErrand(from, m))
	case *wire.KeepSpare:
		return reply(r.ServeKeepSpare(m))
	case *wire.AskHosts:
		return r.ServeHosts(m)
	case *wire.Offer:
		return reply(r.ServeOffer(from, m))
	}
	return nil
}

func reply(m wire.Message, err error) wire.Message {
	switch {
	case errors.Is(err, store.ErrFull):
		return wire.Fail(wire.ErrFull)
	case errors.Is(err, proof.ErrUnknownCouncil): // no fault of the sender's, if this peer is behind
		return wire.Fail(fmt.Errorf("%w: %w", wire.ErrBusy, proof.ErrUnknownCouncil))
	case err != nil:
		return wire.Fail(err)
	}
	return m
}
