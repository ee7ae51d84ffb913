package peer

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A stalling value holds up whoever saves it, until it is closed.
type stalling chan struct{}

func (s stalling) Code(*codec.Coder) { <-s }

func TestAPeerWhoseHomeHangsIsOutOfServiceThoughItsStoreIsIdle(t *testing.T) {
	p, err := Open(Config{Dir: t.TempDir(), Genesis: prooftest.New(3, 4).Genesis})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = errors.Join(p.node.Close(), p.store.Close()) }()
	hang := func(what string, write, resume func()) {
		done := make(chan struct{})
		go func() { write(); close(done) }()
		for end := time.Now().Add(20 * time.Second); p.store.Watch() != store.Hung; time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Errorf("a write of %s that hangs is not noticed", what)
				break
			}
		}
		resume()
		if <-done; p.store.Health() != store.Sound {
			t.Errorf("after the write of %s: %v", what, p.store.Health())
		}
	}
	routes := make(stalling)
	hang("the routes", func() { _ = p.saveRoutes(home.DirectoryPath(p.config.Dir), routes) }, func() { close(routes) })

	p.witnessing.Lock()
	hang("the epochs", p.keepWitness, p.witnessing.Unlock)

	pipe := home.MarkPath(p.config.Dir)
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	hang("the mark", p.watchDisk().look, func() { _, _ = os.ReadFile(pipe) })
}
