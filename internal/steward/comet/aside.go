package comet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cometbft/cometbft/config"
	"github.com/syndtr/goleveldb/leveldb/opt"

	"lanternpost.org/lanternpost/internal/base/durable"
)

// This file tells damaged data from a program that cannot replay it. Damage strikes one steward, and the others make it good.
// A program with other rules strikes all at once, so nothing may be given up for it. See journal/failed-replays.md.

// ErrOtherRules ends [Engine.Run] if the blocks are whole, and this program makes something else of them than the one that wrote them.
var ErrOtherRules = errors.New("this steward's ledger was written under other rules than this program's, or by a newer program")

// These begin CometBFT's panics when a replay has another outcome: than a quorum has signed, or than this steward alone had worked out.
const (
	agreedOutcomeDiffers = "block.AppHash does not match"
	ownOutcomeDiffers    = "state.AppHash does not match"
)

// judgeReplay returns the error for a panic in a replay. If others are known to go on beyond this disk, they know better than its last outcome.
func (a *application) judgeReplay(cause any, overtaken bool) error {
	text, _, _ := strings.Cut(fmt.Sprint(cause), "\n") // CometBFT appends a whole block
	switch {
	case a.applying:
		text = "the program fails on it: " + text
	case strings.HasPrefix(text, agreedOutcomeDiffers), strings.HasPrefix(text, ownOutcomeDiffers) && !overtaken:
		text = "the outcome is not the one on record"
	default:
		return fmt.Errorf("%w: %v", errDamaged, cause)
	}
	return fmt.Errorf("%w: it was replayed up to block %d, and %s. %s is whole, and is left as it is. Start the steward again with the release that last ran it, or the one that the other stewards run",
		ErrOtherRules, a.at.Height, text, a.Dir)
}

const asideName = "damaged"

// setAside moves CometBFT's data out of the way. It is kept, in case no other steward has better.
// So is what was set aside before, since that may have been whole, and only unreadable for a while.
func setAside(c Config) error {
	aside := filepath.Join(c.Dir, asideName)
	for n := 2; ; n++ {
		if _, err := os.Lstat(aside); errors.Is(err, fs.ErrNotExist) {
			return os.Rename(filepath.Join(c.Dir, config.DefaultDataDir), aside)
		} else if err != nil {
			return err
		}
		aside = filepath.Join(c.Dir, fmt.Sprint(asideName, ".", n))
	}
}

// takeBack puts data that was set aside in its place again, if that is whole and has more blocks than any other.
// To the steward that is a return from a backup, which is always safe. It returns the folder that the data was in, if it took any.
func takeBack(c Config, cp *checkpoint) (from string, _ error) {
	entries, _ := os.ReadDir(c.Dir) // openDisk reports it
	var most int64
	for _, entry := range entries {
		if dir := filepath.Join(c.Dir, entry.Name()); strings.HasPrefix(entry.Name(), asideName) {
			if last := wholeUpTo(dir, cp); last > most {
				from, most = dir, last
			}
		}
	}
	if from == "" {
		return "", nil
	}
	d := &disk{dir: filepath.Join(c.Dir, config.DefaultDataDir)}
	d.fail = func(error) {}
	err := d.open(nil)
	if err == nil {
		err = d.verify(cp.Height)
	}
	var has int64
	if err == nil {
		has = d.blocks().Height()
	}
	switch d.close(); {
	case err != nil: // openDisk meets it too, and the next run comes here again
		return "", nil
	case has >= most:
		return "", nil
	case has > 0:
		err = setAside(c)
	default:
		err = os.RemoveAll(d.dir)
	}
	if err == nil {
		err = os.Rename(from, d.dir)
	}
	if err != nil {
		return "", fmt.Errorf("take back %s: %w", from, err)
	}
	return from, durable.SyncDir(c.Dir)
}

// wholeUpTo returns the last block of the data in a folder, or zero unless that is whole and leads on from cp. It changes nothing there.
func wholeUpTo(dir string, cp *checkpoint) (last int64) {
	d, sound := &disk{dir: dir}, true
	d.fail = func(error) { sound = false }
	defer d.close()
	if d.open(&opt.Options{ReadOnly: true}) != nil || d.verify(cp.Height) != nil || !d.leadsOnFrom(cp.Height) || !sound {
		return 0
	}
	return d.blocks().Height()
}
