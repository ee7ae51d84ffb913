package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/base/system"
	"lanternpost.org/lanternpost/internal/peer"
	"lanternpost.org/lanternpost/internal/storage/home"
)

func goOnLeaving(leave chan<- os.Signal) {
	select {
	case leave <- nil:
	default:
	}
}

// awaitLeave waits until the peer is told to leave, by a signal or through its home, and is false if ctx has ended first.
func awaitLeave(ctx context.Context, dir string, signalled <-chan os.Signal) bool {
	requests, err := home.WatchLeaveRequests(dir)
	if err != nil {
		warn(`"leave" cannot reach this peer from another container: %v`, err)
	} else {
		defer requests.Close()
	}
	for err != nil || !requests.Any() {
		select {
		case <-ctx.Done():
			return false
		case <-signalled:
			return true
		case <-time.After(time.Second):
		}
	}
	return true
}

// outlastLeave gives a waiting "leave" the time to report, once the peer has let go of its home.
// In the peer's own container, it is killed as soon as the peer's process ends.
func outlastLeave(ctx context.Context, g *globals) {
	requests, err := home.WatchLeaveRequests(g.Home)
	if err != nil {
		return
	}
	defer requests.Close()
	ctx, cancel := context.WithTimeout(ctx, showLeftFor)
	defer cancel()
	for requests.Any() && pause(ctx, pollInterval) == nil {
	}
}

// showLeftFor is many times the pause between two looks by a waiting "leave".
const showLeftFor = 5 * time.Second

// noteLeft tells "leave" that the peer has handed its data over. If the disk takes no note, only one that is waiting finds out.
func noteLeft(ctx context.Context, dir string) error {
	err := home.NoteLeft(dir)
	if err == nil {
		return removeIfThere(home.LeavingPath(dir))
	}
	return showEnding(ctx, dir, home.Left, err)
}

// noteUnaccounted is [noteLeft] for a peer whose disks may hold more than it has handed over.
func noteUnaccounted(ctx context.Context, dir string, doubts []byte) error {
	if err := durable.WriteFile(home.UnaccountedPath(dir), doubts, 0o644); err != nil {
		return showEnding(ctx, dir, home.Unaccounted, err)
	}
	return nil
}

// showEnding stands in for a note that the disk has refused.
func showEnding(ctx context.Context, dir string, e home.Ending, refusal error) error {
	stop, err := home.ShowEnding(dir, e)
	if err != nil {
		return errors.Join(refusal, err)
	}
	defer stop()
	warn("the leave has ended, and the disk cannot note that: %v", refusal)
	_ = pause(ctx, showLeftFor)
	return nil
}

func removeIfThere(path string) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil // a read-only disk refuses even to remove what is not there
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// The leave command and the peer talk through the home, so only the peer's
// owner can make it leave: one asks, and the other writes home.LeftPath or home.UnaccountedPath before it ends.
type leaveCommand struct{}

func (*leaveCommand) Run(ctx context.Context, g *globals) error {
	if err := g.defaultToPeersHome(); err != nil {
		return err
	} else if _, err := os.Stat(home.StorePath(g.Home)); err != nil {
		return badInput("%w; name a peer's folder with --home", err)
	}
	shown, err := waitForLeave(ctx, g.Home)
	if err != nil {
		return err
	}
	if why, err := os.ReadFile(home.UnaccountedPath(g.Home)); err == nil {
		return fmt.Errorf("%s. It has stopped; do not wipe its disks", why)
	} else if shown == home.Unaccounted {
		return fmt.Errorf("%w; its home takes no note, so the reason is only in the peer's last line of output. It has stopped; do not wipe its disks", peer.ErrUnaccounted)
	}
	if _, err := os.Stat(home.LeftPath(g.Home)); err != nil && shown != home.Left {
		return errors.New(`the peer is not running, and has not handed its data over; start it with "lanternpost peer" and try again`)
	}
	return g.print(map[string]bool{"left": true}, "the peer has handed its data over and stopped; %s may be deleted\n"+
		"keep %s if you have registered a collection or been granted one with this home, for it is the only key that can write there",
		home.StorePath(g.Home), home.IdentityPath(g.Home))
}

// waitForLeave has the peer in dir leave, if it is running, and returns once it has stopped.
func waitForLeave(ctx context.Context, dir string) (shown home.Ending, _ error) {
	if !home.Held(dir) {
		return home.NotShown, nil
	}
	request, err := home.AskToLeave(dir)
	if err != nil {
		return shown, fmt.Errorf("ask the peer to leave: %w", err)
	}
	if pid := home.Holder(dir); pid != 0 { // a signal is heard at once, and by a peer of any release
		if err := system.Leave.Send(pid); err != nil {
			return shown, fmt.Errorf("signal the peer, process %d: %w", pid, err)
		}
	}
	warn("waiting while the peer hands its data over; it carries on if you stop waiting, and after a restart")
	for home.Held(dir) {
		shown = max(shown, request.Ending())
		if pause(ctx, pollInterval) != nil {
			return shown, errors.New("interrupted: the peer goes on leaving; keep its store until this command has succeeded")
		}
	}
	return shown, nil
}
