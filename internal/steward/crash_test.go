//go:build unix

package steward_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/headroom"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/steward"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

const childVariable = "LANTERNPOST_TEST_STEWARD"

// A child is what a steward in its own process is told.
type child struct {
	Dir     string
	Genesis *proof.Genesis
	Listen  []string

	CheckpointBytes int
	Logs            bool // as a daemon does, to its standard output
	WithoutPeers    bool
}

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		// The tests mostly wait on timers, so the number of cores is no guide to how few may run at once.
		flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0), 4)))
		os.Exit(m.Run())
	}
	go func() { // do not outlive the test
		io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
	var c child
	err := json.Unmarshal([]byte(os.Getenv(childVariable)), &c)
	if err == nil {
		config := steward.Config{Dir: c.Dir, Genesis: c.Genesis, Listen: c.Listen, CheckpointBytes: c.CheckpointBytes, WithoutPeers: c.WithoutPeers}
		if c.Logs {
			headroom.Keep()
			config.Log = slog.New(slog.NewJSONHandler(os.Stdout, nil))
		}
		err = steward.Run(context.Background(), config)
	}
	fmt.Fprintln(os.Stderr, "steward:", err)
	os.Exit(1)
}

// spawn starts a steward in a process of its own, which stop kills.
func (n *network) spawn(d *daemon) *os.Process {
	return n.spawnAs(exec.Command(os.Args[0]), d, oftenBytes)
}

// spawnAs is spawn, by a command that runs this test's program.
func (n *network) spawnAs(cmd *exec.Cmd, d *daemon, checkpointBytes int) *os.Process {
	told, err := json.Marshal(child{d.config.Dir, n.genesis, d.config.Listen, checkpointBytes, cmd.Stdout != nil, !n.needsPeers.Load()})
	n.must(err)
	cmd.Env, cmd.Stderr = append(os.Environ(), childVariable+"="+string(told)), os.Stderr
	_, err = cmd.StdinPipe()
	n.must(err)
	n.must(cmd.Start())
	d.stop = sync.OnceFunc(func() { cmd.Process.Kill(); cmd.Wait() })
	n.Cleanup(d.stop)
	return cmd.Process
}

func TestNothingConfirmedIsLostWhenAllStewardsAreKilledUnderLoad(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	n := newNetwork(t)
	token := record.Invite(n.genesis.Network, n.inviter, proof.NewSecret(), record.Offer{For: record.ForCollections, Uses: 1 << 20})
	var confirmed sync.Map // owner to the hash of the epoch that it was served in
	progress := make(chan struct{}, 1)
	ctx, stopLoad := context.WithCancel(context.Background())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	for _, d := range n.stewards {
		load.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				owner := proof.NewSecret()
				if n.submit(d, owner, &record.Register{Admission: token.Admit(owner.Key())}) != nil {
					continue
				}
				if page, err := call[*wire.Collections](n.client, d, &wire.FetchCollection{Owner: owner.Key()}); err == nil {
					confirmed.Store(owner.Key(), page.Collections[0].Anchor.Epoch.Hash())
					select {
					case progress <- struct{}{}:
					default:
					}
				}
			}
		})
	}
	for round := range 3 {
		for _, d := range n.stewards {
			n.spawn(d)
		}
		for range 10 {
			select {
			case <-progress:
			case <-time.After(patience):
				t.Fatalf("the ledger has stopped after %d crashes", round)
			}
		}
		time.Sleep(time.Duration(round) * 17 * time.Millisecond) // to land in different steps of a block
		var kills sync.WaitGroup
		for _, d := range n.stewards {
			kills.Go(d.stop)
		}
		kills.Wait()
	}
	stopLoad()
	load.Wait()

	n.checkpointOften()
	n.start(n.stewards...)
	for _, d := range n.stewards {
		for owner, epoch := range confirmed.Range {
			page, err := call[*wire.Collections](n.client, d, &wire.FetchCollection{Owner: owner.(proof.Key)})
			if err != nil || page.Collections[0].Anchor.Epoch.Hash() != epoch {
				t.Fatalf("a confirmed collection is lost or in another epoch: %v", err)
			}
		}
	}
}

func TestStewardPausedUntilItsBlocksArePrunedComesBack(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	n := newNetwork(t)
	n.checkpointOften()
	other, paused := n.stewards[0], n.stewards[3]
	process := n.spawn(paused)
	n.start(n.stewards[:3]...)
	p := n.join(other, 4)[0]
	n.route(paused)

	n.must(process.Signal(syscall.SIGSTOP))
	epoch := n.advance(p, other, 8)
	n.must(process.Signal(syscall.SIGCONT))
	n.eventually("catch up", func() error {
		if got := n.status(paused).Epoch; got < epoch {
			return fmt.Errorf("it is at epoch %d of %d", got, epoch)
		}
		return nil
	})
	n.stewards[1].stop()
	n.advance(p, paused, 1)
}
