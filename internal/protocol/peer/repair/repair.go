// Package repair keeps every saved revision with the cohort that should hold it.
//
// It has one rule, in [core.Core.Accept]: a copy is accepted if and only if its
// proof verifies and its bytes match. Nobody counts heads, and nobody asks who
// signed compared with who is seated today. The rest is ways of bringing copies
// to that rule, each a job that does one bounded round over an rpc.Link.
//
// This package only joins the ones below. Each imports none that is listed before it.
//
//	audit      Audit      read from a neighbour as a stranger would, and pursue its failures
//	           Witness    do that for an auditor whose neighbour knows its address
//	spare      Watch      count the holders of a cohort whose seats the ledger does not fill, and ask for more
//	           Spare      make a spare copy for such a cohort
//	release    Release    offer what lies outside our seats, and drop it against receipts
//	           Follow     find out without the stewards that a seat has passed to others
//	           Expire     drop the proposals that a later revision has superseded, and nobody has proven
//	fetch      Fetch      get the bytes of proofs that came without them
//	reconcile  Reconcile  compare a seat with a neighbour, and pull the proofs we lack
//	stamp      Stamp      have new proofs dated before their terms are closed, and let those terms close
//	           Bridge     keep proofs anchored when their stewards have retired
//	reports    File       have the ledger keep the findings that must outlive this peer
//	           Review     find again in the store what the book of findings has lost
//	           Resolve    tell the ledger of its losses that have ended
//	certify    Certify    get certificates for the revisions that lack one, to show that they were saved
//	scrub      Scrub      check our own disk
//	core                  the one rule, and what the jobs share
//
// A job returns how long to wait before its next round. Different jobs may run
// at once, but no job alongside itself. All that they must not forget is in the
// store, so a restart costs only time. Any copy may turn out to be the last, so
// whoever completes one syncs it before waiting for anything else.
//
// A timeout stands still while bytes move, so each call of a job also has a bound on its whole time, which is what its
// bytes would take at 2 KB a second. A reply that takes longer counts as silence.
//
// Times in these packages' comments are those of the public timing. Their tests share the made-up world of repairtest.
package repair

import (
	"sync"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/audit"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/certify"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/fetch"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/reconcile"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/release"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/reports"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/scrub"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/spare"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/stamp"
	"lanternpost.org/lanternpost/proof"
)

// Config connects a Repairer to its peer.
type Config = core.Config

// A Repairer does one peer's share of repair. It is safe for concurrent use.
type Repairer struct {
	*core.Core
	*audit.Auditor
	*spare.Keeper
	*release.Releaser
	*fetch.Fetcher
	*reconcile.Reconciler
	*stamp.Stamper
	*reports.Reporter
	*certify.Certifier
	*scrub.Scrubber

	votesNoted sync.Once
}

// New returns a Repairer that does nothing until it is called on.
func New(c Config) *Repairer {
	r := &Repairer{Core: core.New(c)}
	r.Scrubber = scrub.New(r.Core)
	r.Certifier = certify.New(r.Core)
	r.Reporter = reports.New(r.Core, r.Certifier)
	r.Stamper = stamp.New(r.Core, r.Reporter)
	r.Reconciler = reconcile.New(r.Core, r.Certifier)
	r.Fetcher = fetch.New(r.Core, r.Reporter, r.Scrubber)
	r.Releaser = release.New(r.Core, r.Certifier, r.Fetcher, r.Wake)
	r.Auditor = audit.New(r.Core, r.Releaser)
	r.Keeper = spare.New(r.Core, r.Reconciler, r.Fetcher)
	bare := r.Bare
	r.Bare = func(prefix proof.Prefix, member proof.Key) bool { return bare(prefix, member) && !r.IsStuck(prefix) }
	r.OnSilent = r.Doubt
	r.OnAdded = func(ref proof.Ref) {
		r.NoteArrival(ref)
		r.WantCertificate(ref)
	}
	r.OnRestored = func(ref proof.Ref) {
		r.EndMissing(ref)
		r.WantCertificate(ref)
	}
	return r
}
