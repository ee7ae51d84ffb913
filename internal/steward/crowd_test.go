package steward_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// floodLedger has a seated peer hand a steward the longest transactions that the ledger would take, until ctx is done.
// The steward judges them by the last block, so it takes any number that make the same finding.
func (n *network) floodLedger(ctx context.Context, p *peer, d *daemon) {
	label := findings.Label{Name: strings.Repeat("x", 160)}
	f := findings.Finding{Label: label, Ref: proof.Ref{Block: proof.NewBlockID(label.Collection, label.Name)}}
	for link, serial := rpc.NewLink(ctx, p), uint64(0); ctx.Err() == nil; serial++ {
		body := new(record.Findings)
		for range record.MaxFindings {
			body.List = append(body.List, f)
		}
		tx := record.SignSerial(n.genesis.Network, p.identity, serial, body)
		switch _, err := rpc.Call[*wire.Done](link, d.Contact, &wire.Submit{Tx: *tx}, callTimeout); {
		case errors.Is(err, wire.ErrMissing):
			f.Ref.Revision.Seq++
		case err != nil:
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// BenchmarkRegisterWhileOnePeerFloodsTheLedger times a registration, and counts those that fail.
func BenchmarkRegisterWhileOnePeerFloodsTheLedger(b *testing.B) {
	n := newNetwork(b, func(g *proof.Genesis) { g.Timing = proof.LocalTiming() })
	n.start(n.stewards...)
	flooder := n.join(n.stewards[0], 4)[0]
	n.route(n.stewards[0])
	ctx, stop := context.WithCancel(b.Context())
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stop()
	for _, d := range n.stewards {
		flood.Go(func() { n.floodLedger(ctx, flooder, d) })
	}
	time.Sleep(10 * time.Second) // for the stewards' shares of the blocks to be spent

	token, failed := record.Invite(n.genesis.Network, n.inviter, proof.NewSecret(), record.Offer{For: record.ForCollections, Uses: 1 << 20}), 0
	for i := 0; b.Loop(); i++ {
		owner := proof.NewSecret()
		if n.submit(n.stewards[i%len(n.stewards)], owner, &record.Register{Admission: token.Admit(owner.Key())}) != nil {
			failed++
		}
	}
	b.ReportMetric(float64(failed), "failed")
}
