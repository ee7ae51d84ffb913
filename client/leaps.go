package client

import (
	"context"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire/record"
)

// dateWait is the longest that a call waits for the ledger's date. Nobody would sit through a longer wait, which can be days.
const dateWait = time.Minute

// awaitDate is for one who adds a recovery key. Below level 8 the stewards take none while the date is held back after an outage.
func (n *Network) awaitDate(ctx context.Context) error {
	link, cancel := n.link(ctx)
	defer cancel()
	told, err := council.Leaps(link, n.verifier)
	if err != nil || told.Level >= record.Level8 || len(told.Leaps) == 0 {
		return nil // the stewards decide
	}
	end := told.Leaps[len(told.Leaps)-1].To.Std()
	if time.Until(end) <= dateWait {
		select {
		case <-time.After(time.Until(end)):
			return nil
		case <-ctx.Done():
		}
	}
	return fmt.Errorf(`%w: the ledger's date is behind after an outage, and a recovery key would work early; add it after %s, or once the stewards have run "lanternpost raise-level 8"`,
		ErrRefused, end.UTC().Format(time.RFC3339))
}
