package peer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// ErrUnaccounted reports that a peer has handed over all that it could read, and that its disks may hold more.
var ErrUnaccounted = errors.New("the peer has handed over all that it could read, but cannot show that nothing is left behind")

// maxOwed is far more cohorts than a peer ever sits in.
const maxOwed = 1 << 16

// owed lists the cohorts that may still need a leaver for a handover. It is kept in the home, since the peer may restart.
type owed []proof.Prefix

func (o *owed) Code(c *codec.Coder) { codec.List(c, (*[]proof.Prefix)(o), maxOwed) }

// Leave gives up the peer's seats, and returns once their new terms are open and others have proved that they hold
// everything that it held. If its store has lost sight of anything, the error is [ErrUnaccounted]. Run must be running.
func (p *Peer) Leave(ctx context.Context) error {
	p.leaving.Store(true)
	began := p.store.ID()
	var cohorts owed
	file, err := os.ReadFile(home.LeavingPath(p.config.Dir))
	if err == nil && codec.Decode(file, &cohorts) != nil {
		cohorts = owed{{}} // any cohort may be among them
	}
	cohorts, unsaved := p.noteCohorts(cohorts, err != nil, false)
	p.settleFormerStores(ctx, began)
	p.agent.Leave()
	for {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return fmt.Errorf("leave, with %d seats and %d revisions still to hand over: %w",
				len(p.member.Routes()), p.store.Usage().Revisions, ctx.Err())
		}
		cohorts, unsaved = p.noteCohorts(cohorts, unsaved, unsaved)
		// A store that has just taken a new id is of no use to a handover.
		if p.isEmpty() && (p.store.ID() != began || p.takenOver(ctx, cohorts)) {
			p.settleFormerStores(ctx, began)
			if p.isEmpty() {
				return p.account(began)
			}
		}
	}
}

// noteCohorts adds the cohorts that the peer sits in, or has lately, and saves the list if it has grown or save is set.
// It reports whether the list has yet to be saved.
func (p *Peer) noteCohorts(cohorts owed, save, warned bool) (_ owed, unsaved bool) {
	for _, prefix := range p.member.Prefixes() {
		if !slices.Contains(cohorts, prefix) {
			cohorts, save = append(cohorts, prefix), true
		}
	}
	if !save {
		return cohorts, false
	}
	err := home.NoteLeaving(p.config.Dir, codec.Encode(&cohorts))
	// An empty note takes no room, and stands for any cohort.
	if err != nil && home.NoteLeaving(p.config.Dir, nil) != nil && !warned {
		p.config.Log.Warn("the leave is not noted yet, so a restart would cancel it", "err", err)
	}
	return cohorts, err != nil
}

// isEmpty reports whether the peer has no seat, no revision and no vote left, but for those that its disk would not remove.
func (p *Peer) isEmpty() bool {
	return p.store.Fault() == nil && p.agent.Left() && len(p.member.Routes()) == 0 && (p.hasHandedOver() || p.protocol.Repairer.HasClearedAll())
}

// hasHandedOver reports whether the store has no revision and no vote left.
// A revision whose bytes are set aside stays for as long as nobody else has them, so it is not waited for, and account names it.
func (p *Peer) hasHandedOver() bool {
	usage := p.store.Usage()
	return usage.Revisions <= p.store.RevisionsWithBytesAside() && usage.Pendings == 0
}

func (p *Peer) takenOver(ctx context.Context, cohorts owed) bool {
	return !slices.ContainsFunc(cohorts, func(prefix proof.Prefix) bool {
		return !p.protocol.TakenOver(rpc.NewLink(ctx, p.caller), prefix)
	})
}

// settleFormerStores forgets that an earlier store went missing, if the network can be shown to lack nothing.
func (p *Peer) settleFormerStores(ctx context.Context, began proof.StoreID) {
	path := home.FormerStoresPath(p.config.Dir)
	if _, err := os.Stat(path); err == nil && p.protocol.NetworkIsWhole(rpc.NewLink(ctx, p.caller)) && p.store.ID() == began {
		_ = os.Remove(path) // if it stays, the leave names it
	}
}

// account returns an error that names whatever the peer may have had, and has not handed over.
func (p *Peer) account(began proof.StoreID) error {
	var doubts []string
	doubt := func(format string, args ...any) { doubts = append(doubts, fmt.Sprintf(format, args...)) }
	dir, id := home.StorePath(p.config.Dir), p.store.ID()
	if err := p.store.Sync(); err != nil {
		doubt("%s cannot be used: %v", dir, err)
	}
	const remedy = "if the disk that had it still exists, put it back, start the peer and leave again"
	former, err := os.ReadFile(home.FormerStoresPath(p.config.Dir))
	noted, _ := os.ReadFile(home.StoreIDPath(p.config.Dir))
	switch {
	case id != began:
		doubt("%s vanished, was emptied or lost records while the peer was leaving; %s", dir, remedy)
	case !errors.Is(err, fs.ErrNotExist), noted != nil && !slices.Equal(noted, id[:]):
		doubt("an earlier store vanished, was emptied or lost records (%s), and the network cannot be shown to lack nothing, so it may have had a last copy; %s",
			strings.Join(strings.Fields(string(former)), ", "), remedy)
	}
	if aside := p.store.Usage().Aside; aside > 0 {
		doubt("%s has %d proposals or stretches of its log that are set aside, because they cannot be read or used", dir, aside)
	}
	for _, ref := range p.store.Lost(proof.Prefix{}) {
		doubt("its record of %v was damaged", ref)
	}
	if len(doubts) > 0 {
		return fmt.Errorf("%w: %s", ErrUnaccounted, strings.Join(doubts, "; and "))
	}
	return nil
}

// noteFormerStore records that a store has gone with whatever it held, so that a later leave does not forget it.
func noteFormerStore(dir string, at time.Time) error {
	const keptBytes = 256 // the first few dates say enough
	dates, _ := os.ReadFile(home.FormerStoresPath(dir))
	if len(dates) > keptBytes {
		return nil
	}
	return durable.WriteFile(home.FormerStoresPath(dir), fmt.Appendln(dates, at.UTC().Format(time.RFC3339)), 0o644)
}
