package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"lanternpost.org/lanternpost/client"
)

// An Add takes the members' word for the chunks that they hold. But no check can go below a lost manifest, page or list,
// so nobody has asked for the chunks there. An Add that finds such a loss therefore ends with a check of its own.

// uncheckedSuffix ends the name of the file beside [AddOptions.Stamps] that says that such a check is still owed.
const uncheckedSuffix = ".unchecked"

// oweCheck is called before a lost part of the index is written again, after which the next Add would not see that it was lost.
func (o *AddOptions) oweCheck() {
	if !o.DryRun && !o.Progress.owesCheck.Swap(true) && o.Stamps != "" {
		_ = os.WriteFile(o.Stamps+uncheckedSuffix, nil, 0o600) // without it, only an Add that is not interrupted checks
	}
}

// checkUncovered makes the check of a saved folder, if one is owed, and repairs what that finds from the tree at path.
func (a *Archive) checkUncovered(ctx context.Context, f *Folder, path string, o AddOptions) error {
	note := o.Stamps + uncheckedSuffix
	if _, err := os.Stat(note); a.locator == nil || !o.Progress.owesCheck.Load() && (o.Stamps == "" || errors.Is(err, fs.ErrNotExist)) {
		return nil
	}
	r, err := a.Check(ctx, a.locator(), f.Name, CheckOptions{Revision: f.Block.Revision, RepairFrom: path})
	if err == nil && len(r.Lost)+len(r.Unknown) > 0 {
		err = fmt.Errorf("%d files could not be confirmed", len(r.Lost)+len(r.Unknown))
	}
	if err != nil {
		return fmt.Errorf("%w: revision %v is saved, but a part of its index had been lost, and the chunks below that may be too; keep the tree, and add it again: %v", client.ErrUnknown, f.Block.Revision, err)
	} else if o.Stamps != "" {
		_ = os.Remove(note) // or else the next Add checks again
	}
	return nil
}
