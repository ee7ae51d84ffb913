package ledger

import (
	"fmt"

	"lanternpost.org/lanternpost/proof"
)

// Rules is the version of this package's rules. It must rise with any change that
// can take the same blocks to another state, once a network depends on the old rules.
const Rules = 4

// CheckRules refuses a network whose stewards go by other rules.
func CheckRules(g *proof.Genesis) error {
	if wanted := max(g.Rules, 1); wanted != Rules {
		return fmt.Errorf("%w: this network's ledger goes by version %d of the rules, and this program by version %d; run the release that the other stewards run",
			proof.ErrGenesis, wanted, Rules)
	}
	return nil
}
