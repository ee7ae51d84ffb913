package main

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
)

func TestNoConditionIsJudgedOnAFailedRead(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	g, other := n.gateway().withBucket(), n.gateway()
	objects, guarded := g.fill(1000, []byte("precious")), make(map[string]bool)
	for i := 1; i < len(objects); i += 2 { // the others are deleted, which keeps the request going
		objects[i].Size, guarded[*objects[i].Key] = new(int64(1)), true
	}
	ended := make(chan *s3.DeleteObjectsOutput)
	go func() {
		out, err := other.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: objects}})
		if err != nil {
			t.Error(err)
			out = new(s3.DeleteObjectsOutput)
		}
		ended <- out
	}()
	for began := time.Now(); time.Since(began) < patience; {
		if _, err := g.get("key0"); err != nil {
			break
		}
	}
	// The reads under way fail, and the next ones succeed.
	n.signalPeers(syscall.SIGSTOP, 4)
	time.Sleep(client.DefaultTimeout + 3*time.Second)
	n.signalPeers(syscall.SIGCONT, 4)
	codes := make(map[string]int)
	for _, e := range (<-ended).Errors {
		if guarded[*e.Key] {
			codes[*e.Code]++
		}
	}
	if t.Log(codes); codes["PreconditionFailed"]+codes["ServiceUnavailable"] != len(guarded) || codes["ServiceUnavailable"] == 0 {
		t.Errorf("%d deletes whose condition is false have given %v, though some of their reads should have failed", len(guarded), codes)
	}
	eventually(t, "the peers answer", func() bool { _, err := g.get("key1"); return err == nil })
	for key := range guarded {
		g.has(key, []byte("precious"))
	}

	g.remove("key1")
	n.signalPeers(syscall.SIGSTOP, 4)
	defer n.signalPeers(syscall.SIGCONT, 4)
	if _, err := n.run("cancel", "s3/maps/key1", "--timeout", "1s"); fmt.Sprint(err) != "exit status 4" {
		t.Errorf("a cancel that cannot find the object gives %v", err)
	}
}

func TestNothingIsSavedForAClientThatHasGone(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	g := n.gateway().withBucket()
	g.put("source", noise(3<<20))
	keys := []string{"copied", "deleted", "written"}
	for _, key := range keys {
		g.put(key, []byte("kept"))
	}
	n.signalPeers(syscall.SIGSTOP, 4)
	for _, r := range []*http.Request{
		g.request("PUT", "copied", nil, nil, "X-Amz-Copy-Source", "maps/source"), g.request("DELETE", "deleted", nil, nil),
		g.request("PUT", "written", []byte("late"), strings.NewReader("late")),
	} {
		conn := g.dial(r)
		time.Sleep(200 * time.Millisecond)
		conn.Close()
	}
	n.signalPeers(syscall.SIGCONT, 4)
	eventually(t, "the gateway has dropped all three", func() bool { return bytes.Count(g.log(), []byte("request failed")) == len(keys) })
	for _, key := range keys {
		g.has(key, []byte("kept"))
	}
}

// delivers checks that cat and restore give an object, and exit with a code.
func (n *network) delivers(key string, want []byte, exit string, flags ...string) {
	n.Helper()
	name, dir := "s3/maps/"+key, n.TempDir()
	if got, err := n.run(append([]string{"cat", name}, flags...)...); !bytes.Equal(got, want) || fmt.Sprint(err) != exit {
		n.Errorf("cat %q gives %d bytes, and %v", key, len(got), err)
	}
	_, err := n.run(append([]string{"restore", name, dir}, flags...)...)
	if got, _ := os.ReadFile(filepath.Join(dir, filepath.Base(key))); !bytes.Equal(got, want) || fmt.Sprint(err) != exit {
		n.Errorf("restore %q gives %d bytes, and %v", key, len(got), err)
	}
}

func TestObjectsCanBeReadWithoutTheStewards(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "4")
	g, objects := n.gateway().withBucket(), map[string][]byte{"old/film\t1": noise(2 << 20), "note": noise(100), "empty": nil}
	for key, data := range objects {
		g.put(key, data)
		n.delivers(key, data, "<nil>")
	}
	if out, err := n.run("cat", "s3/maps/note/note"); fmt.Sprint(err) != "exit status 3" {
		t.Errorf("a key below another's gives %d bytes, and %v", len(out), err)
	}
	n.signal(localnet.Steward, syscall.SIGKILL, 2)
	eventually(t, "the leases have ended", func() bool { _, err := n.run("cat", "s3/maps/note", "--timeout", "3s"); return err != nil })
	n.delivers("note", objects["note"], "exit status 9", "--timeout", "3s")
	n.delivers("old/film\t1", objects["old/film\t1"], "<nil>", "--timeout", "3s", "--allow-unconfirmed")
}

func TestABucketOpensAgainOnceItsGapIsAccepted(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, "7")
	g, film := n.gateway().withBucket().withVersions(), noise(2<<20)
	old := g.put("film", []byte("old"))
	g.put("film", film)
	g.put("gone", nil)
	peers := slices.DeleteFunc(slices.Clone(n.Nodes), func(node localnet.RunningNode) bool { return node.Role != localnet.Peer })
	eventually(t, "every member has it all", func() bool { _, err := n.run("check"); return err == nil })
	n.signalPeers(syscall.SIGKILL, 3)
	for _, peer := range peers[:3] {
		eventually(t, "a peer has ended", func() bool { return syscall.Kill(peer.PID, 0) != nil })
		check(t, os.RemoveAll(filepath.Join(peer.Dir, "store")))
		start(t, "lanternpost", peer.Argv[1:]...)
	}
	eventually(t, "the lost terms are written off", func() bool { out, _ := n.run("status"); return bytes.Contains(out, []byte("write-off")) })
	if _, err := g.get("film"); status(err) != http.StatusServiceUnavailable {
		t.Errorf("before the gap is accepted, a read gives %v", err)
	}
	n.delivers("film", film, "exit status 9")
	if _, err := n.run("delete", "s3/maps/lost"); err == nil {
		t.Error("a delete succeeds, though the gap may hide the object")
	}
	eventually(t, "the gap is accepted", func() bool { _, err := n.run("accept-gaps"); return err == nil })

	g.has("film", film)
	g.hasVersion("film", old, []byte("old"))
	if _, err := g.get("nothing"); status(err) != http.StatusNotFound {
		t.Errorf("an absent key gives %v", err)
	}
	_, err := g.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: new("new"), Body: bytes.NewReader(film), IfNoneMatch: new("*")})
	check(t, err)
	g.has("new", film)
	g.remove("gone")
	g.remove("film", g.versions("film")[0])
	g.has("film", []byte("old"))
	if keys := g.list("", ""); !slices.Equal(keys, []string{"film", "new"}) {
		t.Errorf("the bucket has %q", keys)
	}
}
