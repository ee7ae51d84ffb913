package flow

import (
	"time"

	"lanternpost.org/lanternpost/proof"
)

// An Account is the unit among which a server shares out what is scarce. Identities cost
// nothing, so all the strangers at one public address have a single account.
type Account struct {
	ID proof.Key // an identity, or an address
	// Known is set for admitted peers and stewards. They never compete with strangers.
	Known bool
}

const (
	// accountMemory is how long an account's conduct counts for or against it. It is
	// long enough for each of thousands of addresses to have had several turns.
	accountMemory = 30 * time.Second
	// maxAccounts is how many accounts are remembered. One that is forgotten is a newcomer again.
	maxAccounts = 16384
)
