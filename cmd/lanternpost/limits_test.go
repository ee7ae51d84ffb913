package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

// fill stores blocks named prefix0, prefix1, … until one is refused. It returns how many were saved, and the complaint.
func (u user) fill(prefix string, blockBytes, most int) (saved int, complaint string) {
	u.Helper()
	for ; saved < most; saved++ {
		cmd := u.command("put", fmt.Sprint(prefix, saved), "-")
		cmd.Stdin = strings.NewReader(strings.Repeat("x", blockBytes))
		if output, err := cmd.CombinedOutput(); err != nil {
			return saved, string(output)
		}
	}
	u.Fatalf("%d blocks of %d bytes were all saved", most, blockBytes)
	return saved, ""
}

// erase deletes a block and erases its history at once, with the recovery key in the home.
func (u user) erase(name string) {
	u.Helper()
	u.run("delete", name)
	u.run("erase", name, "--recovery-key", filepath.Join(u.flags[1], "recovery.key"))
}

func TestPeerKeepsToItsLimitOnDisk(t *testing.T) {
	slow.EvenIfShort(t)
	const limit = 20e6
	f := found(t, 1)
	first := f.join("first", "--max-disk", "20MB")
	f.register()

	// It remembers the limit when it is started without it.
	f.founder.eventually("", "put", "before", os.DevNull)
	first.Stop(patience)
	f.daemon("first", "peer", "--listen", f.seed)
	f.founder.eventually("", "put", "after", os.DevNull)
	saved, complaint := f.founder.fill("", 500_000, 2*limit/500_000)
	expectAll(t, complaint, "disk full")
	expectAll(t, f.founder.run("status"), "degraded", "cannot save writes")

	var used int64
	check(t, filepath.WalkDir(filepath.Join(f.dir, "first"), func(_ string, e fs.DirEntry, err error) error {
		if err == nil {
			if info, err := e.Info(); err == nil {
				used += info.Size()
			}
		}
		return nil // a file may go while we look
	}))
	if t.Logf("%d blocks in %d bytes", saved, used); used > limit || saved*500_000 < limit/2 {
		t.Error("want a home that is within the limit, and at least half full")
	}

	// A full peer still serves, and still takes the orders that make room.
	f.reader().run("get", "0")
	for i := range 10 {
		f.founder.erase(fmt.Sprint(i))
	}
	f.founder.eventually("", "put", "more", "founding_test.go")
}

// A slow machine only sends less, so the bounds here do not depend on speed.
func TestPeerKeepsToItsLimitOnBandwidthForReadersAndForRepair(t *testing.T) {
	slow.EvenIfShort(t)
	const limit, blockBytes, blocks = 500_000, 200_000, 30
	const burst = 2*limit + 2*blockBytes
	f := found(t, 1)
	first := f.join("first", "--max-bandwidth", "500kB")
	f.register()
	for i := range blocks {
		f.founder.put(fmt.Sprint(i), strings.Repeat("x", blockBytes))
	}
	within := func(what string, bytes int64, since time.Time) {
		took := time.Since(since)
		if t.Logf("%s: %d bytes in %v", what, bytes, took); float64(bytes) > limit*took.Seconds()+burst {
			t.Errorf("%s went over the limit", what)
		}
	}

	c, err := client.Open(filepath.Join(f.dir, "founder"))
	check(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var readers sync.WaitGroup
	var received atomic.Int64
	start := time.Now()
	for range 8 {
		readers.Go(func() {
			for received.Load() < 20*blockBytes && ctx.Err() == nil {
				b, err := c.Network().Client(proof.Secret{}, nil).In(c.Collection()).AllowCaveats().Get(ctx, "0", client.GetOptions{})
				if err == nil {
					received.Add(int64(len(b.Data)))
				} else if errors.Is(err, client.ErrAbsent) {
					t.Error(err)
				} else {
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	readers.Wait()
	check(t, ctx.Err())
	within("reading", received.Load(), start)

	start = time.Now()
	f.join("second")
	f.machine("first").run("leave")
	check(t, first.Wait())
	within("handing over", blocks*blockBytes, start)
	for i := range blocks {
		f.founder.run("get", fmt.Sprint(i), "--strict")
	}
}

func testQuota(t *testing.T, n *network) {
	slow.EvenIfShort(t)
	const quota, blockBytes = 3_000_000, 100_000
	u := userOf(t, t.TempDir(), "--genesis", n.Genesis)
	u.run("register", n.owner(t).run("invite", "collection", "--quota", "3MB"))
	u.put("atlas", strings.Repeat("x", blockBytes))
	final := u.put("atlas", strings.Repeat("y", blockBytes))

	// Just the quota. No peer holds it all, so only the stewards can tell that it is spent.
	for i := 2; i < quota/blockBytes; i++ {
		u.put(fmt.Sprint(i), strings.Repeat("x", blockBytes))
	}
	var complaint []byte
	for deadline := time.Now().Add(patience); !strings.Contains(string(complaint), "over its quota"); time.Sleep(200 * time.Millisecond) {
		cmd := u.command("put", "crumb", "-")
		cmd.Stdin = strings.NewReader("x")
		if complaint, _ = cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 2 {
			complaint = nil // some members have yet to hear
		}
		if time.Now().After(deadline) {
			t.Fatal("the quota is not enforced")
		}
	}
	expectAll(t, string(complaint), "3.0 MB", "prune")
	t.Logf("%s", complaint)
	n.owner(t).put("unaffected", "by another's quota")

	// The orders below leave only 36 kB of room, since the prune and its erasure each copy the atlas.
	// So whatever a slow network has let in besides must go too: the crumbs, and a block for each write that was tried twice.
	var usage struct{ Bytes int }
	check(t, json.Unmarshal([]byte(u.run("usage", "--json")), &usage))
	u.erase("crumb")
	for i := range min((usage.Bytes-quota/blockBytes*(blockBytes+store.RecordBytes))/blockBytes, 2) { // more would be a wrong count
		u.erase(fmt.Sprint(4 + i))
	}

	u.run("prune", "atlas", "--keep-from", final)
	u.run("erase", "atlas", "--recovery-key", filepath.Join(u.flags[1], "recovery.key"))
	u.erase("2")
	u.erase("3")
	u.eventually("", "put", "more", "founding_test.go")
}

func testQuotaInOneCohort(t *testing.T, n *network) {
	slow.EvenIfShort(t)
	home := t.TempDir()
	u := userOf(t, home, "--genesis", n.Genesis)
	u.run("register", n.owner(t).run("invite", "collection", "--quota", "96MiB"))
	c, err := client.Open(home)
	check(t, err)
	defer c.Close()

	// The network has 16 cohorts, so the limit is twice 6 MiB, and 64 more.
	const limit = 76
	names, target := 0, proof.Prefix{Len: 4}
	put := func(aimed bool) error {
		for names++; target.Contains(proof.NewBlockID(c.Collection(), fmt.Sprint(names))) != aimed; {
			names++
		}
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := c.Put(ctx, fmt.Sprint(names), make([]byte, proof.MaxBlockBytes-store.RecordBytes), client.PutOptions{}) // which weighs a mebibyte
		return err
	}
	saved := 0
	for err = put(true); err == nil; err = put(true) {
		saved++
	}
	if t.Logf("after %d MiB: %v", saved, err); saved < limit || saved > limit+4 {
		t.Errorf("%d MiB were saved in one cohort, want about %d", saved, limit)
	}
	expectAll(t, err.Error(), "one cohort", "prune")
	check(t, put(false))
}
