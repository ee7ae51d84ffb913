package steward_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

const smallDiskEnv = "STEWARD_TEST_SMALL_DISK"

// onSmallDisk runs the test again in a process that has a mount of its own.
func onSmallDisk(t *testing.T, test func(dir string)) {
	if dir := os.Getenv(smallDiskEnv); dir != "" {
		if err := syscall.Mount("none", dir, "tmpfs", 0, "size=32m"); err != nil {
			t.Fatal(err)
		}
		test(dir)
		return
	}
	child := exec.Command(os.Args[0], "-test.timeout=5m", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), smallDiskEnv+"="+t.TempDir())
	child.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	if os.Getuid() != 0 {
		child.SysProcAttr.Cloneflags = syscall.CLONE_NEWUSER
		child.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}
		child.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}
	}
	if out, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func TestAStewardWithAFullDiskSaysSoAndWaits(t *testing.T) {
	slow.Test(t)
	onSmallDisk(t, func(dir string) {
		n := newNetwork(t)
		d, other, filler := n.stewards[0], n.stewards[1], filepath.Join(dir, "filler")
		n.must(os.CopyFS(filepath.Join(dir, "steward"), os.DirFS(d.config.Dir)))
		d.config.Dir = filepath.Join(dir, "steward")
		fill := func() {
			if err := os.WriteFile(filler, make([]byte, 32<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("the disk is not full: %v", err)
			}
		}
		log := d.transcribe()
		n.start(n.stewards...)
		p := n.join(other, 4)[0]
		saysSoAndComesBack := func(when string) {
			n.eventually("say that the disk is full "+when, func() error {
				n.advance(p, other, 1)
				return log.has("the disk is full")
			})
			n.must(os.Remove(filler))
			epoch := n.advance(p, other, 1)
			n.eventually("catch up", func() error {
				if n.status(d).Epoch < epoch {
					return errors.New("it is behind")
				}
				return nil
			})
			if log.has("damaged data") == nil {
				t.Error("it took a full disk for a damaged one")
			}
			d.stop()
			log = d.transcribe()
		}
		fill()
		saysSoAndComesBack("while it decides blocks")

		fill()
		n.launch(d)
		saysSoAndComesBack("at its start")

		for range 4 {
			n.advance(p, other, 8)
			n.launch(d)
			time.Sleep(rand.N(1200 * time.Millisecond))
			fill()
			saysSoAndComesBack("while it fetches old blocks")
		}
	})
}

// startOnSmallDisk starts the stewards, and returns the first, whose folder is on the disk at dir, and a way to fill that.
func (n *network) startOnSmallDisk(dir string) (d *daemon, fill func()) {
	d = n.stewards[0]
	n.must(os.CopyFS(filepath.Join(dir, "steward"), os.DirFS(d.config.Dir)))
	d.config.Dir = filepath.Join(dir, "steward")
	n.start(n.stewards...)
	return d, func() {
		f, err := os.OpenFile(filepath.Join(dir, "filler"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600) // so that a second call frees nothing
		n.must(err)
		defer f.Close()
		if _, err := f.Write(make([]byte, 32<<20)); !errors.Is(err, syscall.ENOSPC) {
			n.Fatalf("the disk is not full: %v", err)
		}
	}
}

func TestAStewardWithAFullDiskGrantsNoLeaseWhoseMarkIsNotSaved(t *testing.T) {
	slow.Test(t)
	onSmallDisk(t, func(dir string) {
		n := newNetwork(t)
		d, fill := n.startOnSmallDisk(dir)
		p := n.join(d, 4)[0]
		n.route(d)
		p.silence()
		var mark uint64
		leases := func(want bool, before func()) {
			n.eventually(fmt.Sprint("leased: ", want), func() error {
				before()
				mark++
				leased := n.leased(d, p, mark)
				if saved := savedMark(d, p); leased && saved != mark {
					t.Fatalf("a lease is granted on the mark %d, and the disk has %d", mark, saved)
				} else if leased != want {
					return errors.New("not yet")
				}
				return nil
			})
		}
		leases(true, func() {})
		leases(false, fill)
		n.must(os.Remove(filepath.Join(dir, "filler")))
		n.eventually("save the last mark", func() error {
			if saved := savedMark(d, p); saved != mark {
				return fmt.Errorf("the disk has %d, and not %d", saved, mark)
			}
			return nil
		})
	})
}

func TestAStewardWithAFullDiskSaysThatItIsStalled(t *testing.T) {
	slow.Test(t)
	onSmallDisk(t, func(dir string) {
		n := newNetwork(t)
		d, fill := n.startOnSmallDisk(dir)
		says := func(stalled bool) {
			n.eventually("say how long it has waited", func() error {
				if waited := insist[*wire.Ledger](n, n.client, d, new(wire.AskLedger)).Stalled; (waited > n.genesis.Timing.Lease.Std()) != stalled {
					return fmt.Errorf("it says %v", waited)
				}
				return nil
			})
		}
		fill()
		says(true)
		n.awaitWait(d, wire.WaitForRoom)
		n.must(os.Remove(filepath.Join(dir, "filler")))
		says(false)
	})
}

// The others wait for it, and an operator who sees it running must be told why it counts as missing.
func TestAStewardWhoseFullDiskHoldsUpAColdStartSaysSo(t *testing.T) {
	slow.Test(t)
	onSmallDisk(t, func(dir string) {
		n := newNetwork(t)
		d, fill := n.startOnSmallDisk(dir)
		n.stopAll()
		fill()
		n.launch(n.stewards...)
		n.eventually("name the full disk", func() error {
			stewards := n.genesis.Stewards
			said := council.ExplainAll(stewards, council.AskWaiting(rpc.NewLink(t.Context(), n.client), stewards, time.Second))
			if all := strings.Join(said, " "); !strings.Contains(all, d.ID.Short()+" says that it has a disk that takes no writes") {
				return fmt.Errorf("they say: %s", all)
			}
			return nil
		})
		n.must(os.Remove(filepath.Join(dir, "filler")))
		insist[*wire.Ledger](n, n.client, d, new(wire.AskLedger))
	})
}

func TestANewcomerWithAFullDiskDoesNotPassForOneThatIsWaiting(t *testing.T) {
	slow.Test(t)
	onSmallDisk(t, func(dir string) {
		n := newNetwork(t)
		n.start(n.stewards...)
		d, filler := n.newSteward(), filepath.Join(dir, "filler")
		n.must(os.CopyFS(filepath.Join(dir, "steward"), os.DirFS(d.config.Dir)))
		d.config.Dir = filepath.Join(dir, "steward")
		n.launch(d)
		says := func(want error) {
			n.eventually(fmt.Sprint("say: ", want), func() error {
				if _, err := call[*wire.Ledger](n.client, d, new(wire.AskLedger)); !errors.Is(err, want) {
					return fmt.Errorf("it says: %v", err)
				}
				return nil
			})
		}
		says(wire.ErrBusy)
		f, err := os.Create(filler)
		n.must(err)
		n.eventually("say that the disk is full", func() error {
			_, _ = f.Write(make([]byte, 32<<20)) // each time, in case its probe had some of the room
			if _, err := call[*wire.Ledger](n.client, d, new(wire.AskLedger)); !errors.Is(err, wire.ErrFull) {
				return fmt.Errorf("it says: %v", err)
			}
			return nil
		})
		n.must(errors.Join(f.Close(), os.Remove(filler)))
		says(wire.ErrBusy)
	})
}

func TestANewcomerThatIsStartedOnAFullDiskSaysSo(t *testing.T) {
	slow.Test(t)
	onSmallDisk(t, func(dir string) {
		n := newNetwork(t)
		d := n.newSteward()
		n.must(os.CopyFS(filepath.Join(dir, "steward"), os.DirFS(d.config.Dir)))
		d.config.Dir = filepath.Join(dir, "steward")
		_ = os.WriteFile(filepath.Join(dir, "filler"), make([]byte, 32<<20), 0o600)
		log := d.transcribe()
		n.launch(d)
		n.eventually("log that the disk is full", func() error { return log.has("the disk is full") })
		if _, err := call[*wire.Ledger](n.client, d, new(wire.AskLedger)); !errors.Is(err, wire.ErrFull) {
			t.Errorf("it says: %v", err)
		}
	})
}
