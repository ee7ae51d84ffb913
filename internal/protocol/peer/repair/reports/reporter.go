// Package reports keeps a peer's findings true and lasting. It reports missing revisions and
// ends those reports, files findings in the ledger, and finds again what the book has lost.
package reports

import (
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/certify"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/proof"
)

// A Reporter is one peer's part in that.
type Reporter struct {
	*core.Core
	certifier *certify.Certifier

	filer    filer
	reviewer reviewer
	holes    map[proof.Ref]time.Time // since when each lost proof has been lacking in a seat; only the Fetch job comes here
}

// New returns a Reporter.
func New(c *core.Core, certifier *certify.Certifier) *Reporter {
	return &Reporter{Core: c, certifier: certifier}
}
