package cli

import (
	"bufio"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"
)

func TestADaemonGoesOnWhileNobodyReadsItsLog(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	stderr := os.Stderr
	os.Stderr = w
	log := new(globals).logger(slog.LevelInfo)
	os.Stderr = stderr

	logged := make(chan bool)
	go func() {
		for range 10 * maxQueuedLines {
			log.Info("a line that nobody reads just now")
		}
		close(logged)
	}()
	select {
	case <-logged:
	case <-time.After(time.Minute):
		t.Fatal("logging waits for its reader")
	}
	lines := bufio.NewScanner(r)
	for i := 0; lines.Scan() && !strings.Contains(lines.Text(), "dropped"); i++ {
		if log.Info("a later line"); i > 10*maxQueuedLines {
			t.Fatal("nothing says that lines were dropped")
		}
	}
}
