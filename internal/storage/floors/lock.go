package floors

import (
	"errors"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/base/system"
)

// DefaultPatience is how long floors wait for another process to unlock their file. It is as long as a call may go without progress.
const DefaultPatience = 10 * time.Second

// ErrLocked reports that another process has kept the file locked for too long.
var ErrLocked = errors.New("another process keeps the floors locked, and may have been paused")

// acquire locks the open file, or gives up when its patience ends.
//
// Only a blocking wait gets its turn beside a busy process, and such a wait cannot be cancelled. So one that is given up
// goes on by itself, and unlocks the file at once. Until it has, the same process has the lock, and we do not wait again.
func (l *log) acquire() error {
	if l.abandoned != nil {
		select {
		case <-l.abandoned:
			l.abandoned = nil
		default:
			return ErrLocked
		}
	}
	if err := system.TryLock(l.file.Fd()); err != system.ErrHeld {
		return err
	}
	file, err := l.file.SyscallConn() // which keeps the descriptor from being reused, though the file is closed
	if err != nil {
		return err
	}
	locked, gaveUp, ended := make(chan error), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		_ = file.Control(func(fd uintptr) {
			select {
			case locked <- system.Lock(fd):
			case <-gaveUp:
				_ = system.Unlock(fd)
			}
		})
	}()
	select {
	case err := <-locked:
		return err
	case <-time.After(l.patience):
		close(gaveUp)
		l.abandoned = ended
		return fmt.Errorf("%w: waited for %v", ErrLocked, l.patience)
	}
}
