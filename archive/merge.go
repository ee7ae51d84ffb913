package archive

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// MergeList enters in the list of folders every name of the list that the collection had in an old network.
// The parts are that list's blocks in a [client.Salvage]. If they show a gap, it gives this list one too, and says so.
// It takes no name out, and may be called again.
func (a *Archive) MergeList(ctx context.Context, old *client.Network, parts [][]*client.Remnant) (gap bool, err error) {
	var all part
	for _, history := range parts {
		if err == nil {
			err = all.takeOld(history, func(r *client.Remnant) ([]byte, error) {
				ctx, cancel := client.WithTimeout(ctx, a.timeout)
				defer cancel()
				return old.Content(ctx, r)
			})
		}
	}
	if err == nil {
		err = a.merge(ctx, all)
	}
	if err != nil {
		return false, fmt.Errorf("enter the old network's folders in the list: %w", err)
	}
	return all.gap, nil
}

// takeOld adds the revisions of an old block that count: a volume's newest, or a supplement's since its names were last entered in the volumes.
// It passes over those that were never saved, on which no writer has relied.
func (p *part) takeOld(history []*client.Remnant, content func(*client.Remnant) ([]byte, error)) error {
	for _, r := range slices.Backward(history) {
		if r.Unsaved {
			continue
		}
		change := &r.Proof().Proposal
		isVolume := !strings.HasPrefix(change.Name, supplementPrefix)
		if !isVolume && change.Content == proof.ContentRoot([]byte(wholeLine)) {
			break
		}
		data, err := content(r)
		if err != nil {
			return fmt.Errorf("%s: %w", change.Name, err)
		}
		if p.take(data); isVolume {
			p.gap = p.gap || change.Deleted || endedAGap(r.Proof())
			break
		}
	}
	return nil
}

// merge marks the gap first, so that no interruption leaves the names without it.
func (a *Archive) merge(ctx context.Context, old part) error {
	if old.gap {
		if err := a.MarkListGap(ctx); err != nil {
			return err
		}
	}
	volumes := a.volumes(ctx, false)
	for _, name := range sortedSet(old.names) {
		if slices.ContainsFunc(volumes, func(v part) bool { return v.has(name) && !v.frail }) {
			continue
		}
		if e := a.enlist(ctx, name); e.err != nil {
			return e.err
		}
	}
	return nil
}
