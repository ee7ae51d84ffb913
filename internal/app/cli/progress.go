package cli

import (
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"
	"time"

	"lanternpost.org/lanternpost/archive"
)

const barCells = 24

// showProgress draws a transfer on stderr until stop is called: as a bar on a
// terminal, and elsewhere as a line now and then.
func showProgress() (progress *archive.Progress, stop func()) {
	progress = new(archive.Progress)
	interval, format, erase := 5*time.Second, "%s\n", ""
	if info, err := os.Stderr.Stat(); err == nil && info.Mode()&fs.ModeCharDevice != 0 {
		interval, format, erase = 100*time.Millisecond, "\r%s\x1b[K", "\r\x1b[K"
	}
	done := make(chan struct{})
	var drawing sync.WaitGroup
	drawing.Go(func() {
		for start := time.Now(); ; {
			select {
			case <-done:
				fmt.Fprint(os.Stderr, erase)
				return
			case <-time.After(interval):
				fmt.Fprintf(os.Stderr, format, progressLine(progress.Done.Load(), progress.Total.Load(), time.Since(start)))
			}
		}
	})
	return progress, func() {
		close(done)
		drawing.Wait()
	}
}

func progressLine(done, total int64, elapsed time.Duration) string {
	share := min(float64(done)/float64(max(total, 1)), 1) // files may grow while they are read
	full := int(share * barCells)
	line := fmt.Sprintf("[%s%s] %3.0f%%  %v of %v  %v/s", strings.Repeat("#", full), strings.Repeat("-", barCells-full),
		100*share, size(done), size(total), size(float64(done)/elapsed.Seconds()))
	if share > 0 {
		line += fmt.Sprintf("  %v left", time.Duration(float64(elapsed)*(1-share)/share).Round(time.Second))
	}
	return line
}
