package archive

import (
	"context"
	"fmt"
	"os"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// This file is for an Add over a manifest whose proof can be had, and whose bytes cannot. It goes ahead only if
// it finds those bytes by their hash: in the home's note, or by making them again from the tree. See journal/mounts.md.

// manifestSuffix ends the name of the file beside [AddOptions.Stamps] that has the manifest which was last added.
const manifestSuffix = ".manifest"

// noteManifest may fail, which can only get more trees refused.
func noteManifest(stamps string, data []byte) {
	if stamps != "" {
		_ = os.WriteFile(stamps+manifestSuffix, data, 0o600)
	}
}

// recall takes a revision that could not be read from the home's note, if that has it. It leaves the date, so the manifest is written again.
func (b *base) recall(stamps string) {
	if stamps == "" || b.holds.Unknown == nil {
		return
	}
	data, _ := os.ReadFile(stamps + manifestSuffix)
	if m, err := ParseManifest(data); err == nil && proof.ContentRoot(data) == b.content {
		b.folder, b.Title, b.unread, b.holds = m, m.Title, nil, Predecessor{Revision: b.holds.Revision, IsFolder: true}
	}
}

// longestCommit is how long before its revision a manifest's date is sought. It is several times a write's default timeout.
const longestCommit = time.Minute

// checkMakes refuses a tree unless it makes the very manifest that could not be read. M has all of that but the tree and the date.
func (t *diskTree) checkMakes(ctx context.Context, name string, b base, m Manifest) error {
	if err := t.describe(ctx, &m); err != nil {
		return err
	}
	first := b.newest
	for _, earlier := range b.unread { // an order repeats the revision before it
		if contentOf(earlier) == b.content {
			first = earlier
		}
	}
	// A seq counts the microseconds since its charter's epoch, by the clock that has dated the manifest.
	written := first.Proof.Charter.Anchor.Epoch.Time.Std().Add(time.Duration(first.Revision.Seq) * time.Microsecond)
	for m.Date = proof.At(written); m.Date > proof.At(written.Add(-longestCommit)) && ctx.Err() == nil; m.Date-- {
		if data := m.encode(); len(data) != first.Size {
			break
		} else if proof.ContentRoot(data) == b.content {
			return nil
		}
	}
	return fmt.Errorf("%w: nothing was written, since revision %v of %q could not be read, and may have files that this tree lacks: try again, or if it is lost, give --replace",
		client.ErrRefused, b.holds.Revision, name)
}
