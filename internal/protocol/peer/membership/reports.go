package membership

import (
	"errors"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Accuse asks every steward to audit a peer that fails to serve a revision. It does not block.
func (a *Agent) Accuse(peer proof.Key, p *proof.Proof) {
	a.tell(&wire.Accuse{Peer: peer, Proof: *p})
}

// ReportFork gives every steward the evidence that evicts double-signers. It does not block.
func (a *Agent) ReportFork(x, y *proof.Proof) {
	a.tell(&wire.Submit{Tx: *a.sign(&record.Fork{A: *x, B: *y})})
}

// FileFork hands the ledger that evidence, and reports whether it has no more use for it.
func (a *Agent) FileFork(link rpc.Link, x, y *proof.Proof) (known bool, err error) {
	err = council.Submit(link, a.verifier, a.sign(&record.Fork{A: *x, B: *y}), false)
	if errors.Is(err, wire.ErrMissing) {
		return true, nil
	}
	return false, err
}

// FileFindings hands findings to the ledger, and reports whether it had them all already.
func (a *Agent) FileFindings(link rpc.Link, list []findings.Finding) (known bool, err error) {
	body := record.NewFindings(list)
	body.Epoch = proof.Term(a.epoch.Load())
	err = council.Submit(link, a.verifier, a.sign(body), false)
	if errors.Is(err, wire.ErrMissing) { // the stewards' word for a transaction that changes nothing
		return true, nil
	}
	return false, err
}

// EndLosses tells the ledger that this member lacks nothing in a cohort, but for the losses in a list from FiledLosses.
func (a *Agent) EndLosses(link rpc.Link, prefix proof.Prefix, named []record.Filed) error {
	body := &record.LossesEnded{Prefix: prefix, Named: record.NamedLosses(named, prefix), Epoch: proof.Term(a.epoch.Load())}
	return council.Submit(link, a.verifier, a.sign(body), false)
}

// FiledLosses returns the confirmed losses that are not resolved, and this peer's open allegations, as some steward lists them.
func (a *Agent) FiledLosses(link rpc.Link) ([]record.Filed, error) {
	page, err := council.Any[*wire.Filed](link, a.verifier, &wire.ListFiled{OpenLosses: true}, nil)
	if err != nil {
		return nil, err
	}
	return page.Findings, nil
}

func (a *Agent) tell(request wire.Message) {
	for _, s := range a.verifier.Council() {
		a.Caller.Go(s.Contact, request, council.Timeout, func(wire.Message, error) {})
	}
}
