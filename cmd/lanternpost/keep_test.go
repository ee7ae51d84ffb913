package main

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
)

// await repeats something until it holds.
func (u user) await(what string, holds func() bool) {
	u.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(time.Second / 2) {
		if time.Now().After(deadline) {
			u.Fatalf("waited in vain until %s", what)
		}
	}
}

// fileWith returns a file below a folder that has some bytes, if any has.
func fileWith(dir string, some []byte) string {
	paths, _ := filepath.Glob(dir + "/kept/*/*")
	for _, path := range paths {
		if data, _ := os.ReadFile(path); bytes.Contains(data, some) {
			return path
		}
	}
	return ""
}

func TestACollectionComesBackFromOneKeeperAfterEveryDiskIsWiped(t *testing.T) {
	slow.Test(t)
	n := ownNetwork(t, "--peers", "7", "--stewards", "1")
	owner, id := n.newOwner(t, "--retention", "0")
	tree, home, scratch := t.TempDir(), t.TempDir(), t.TempDir()
	film, secret, deed := make([]byte, 2<<20), []byte(rand.Text()), []byte(rand.Text())
	rand.Read(film)
	check(t, os.WriteFile(tree+"/film", film, 0o644))
	first := revisionIn(t, owner.run("add", tree, "maps", "--json", "--allow-unconfirmed"))
	check(t, os.WriteFile(tree+"/notes", []byte("notes"), 0o644))
	owner.run("add", tree, "maps", "--allow-unconfirmed")
	owner.put("deed", string(deed))
	owner.put("secret", string(secret))

	keeper := userOf(t, home, "--genesis", n.Genesis)
	keep := []string{"keep", strings.ToUpper(id), "--once", "--json"}
	keeper.expect(2, "", "keep", strings.Repeat("0", 63)+"1")
	keeper.await("it has every block", func() bool { keeper.eventually(`"lacking":0`, keep...); return fileWith(home, secret) != "" })
	owner.run("delete", "secret", "--allow-unconfirmed")
	owner.eventually(`"waiting_bytes":0`, "gc", "--json")
	keeper.await("it has obeyed the erasure", func() bool { keeper.eventually(`"lacking":0`, keep...); return fileWith(home, secret) == "" })

	// Rot on either side is mended from the other.
	check(t, os.WriteFile(fileWith(home, film[:32]), film[:1000], 0o600))
	owner.eventually(`"lost":[],"unknown":[],"at_risk":[]`, "check", "--json")
	n.rot(t, deed)
	owner.expect(8, "", "check", "deed")
	keeper.eventually(`"untaken":0`, keep...)
	owner.eventually(`"lost":[],"unknown":[]`, "check", "--json")

	offline := user{t, []string{"--collection", id}}
	keeper.await("its proofs have their stamps", func() bool {
		keeper.eventually(`"lacking":0`, keep...)
		bag := filepath.Join(t.TempDir(), "bag")
		offline.run("restore", "maps", bag, "--from", home, "--bag")
		check(t, os.Rename(bag+"/lanternpost.receipt", scratch+"/receipt"))
		verdict, _ := owner.command("verify", scratch+"/receipt").Output()
		return bytes.HasPrefix(verdict, []byte("anchored"))
	})
	check(t, n.stop())
	restore := offline.command("--json", "restore", "maps", scratch+"/offline", "--from", home)
	if output, _ := restore.Output(); restore.ProcessState.ExitCode() != 9 || !bytes.Contains(output, []byte(`"unconfirmed":true`)) {
		t.Errorf("from the keeper it exits with %d: %s", restore.ProcessState.ExitCode(), output)
	}
	owner.run("verify", scratch+"/receipt", scratch+"/offline")
	offline.expect(4, "", "restore", "other", scratch+"/other", "--from", home)
	offline.expect(2, "", "restore", "maps", scratch+"/other", "--from", scratch)

	for _, node := range n.Nodes {
		if node.Role == localnet.Peer {
			check(t, os.RemoveAll(filepath.Join(node.Dir, "store")))
		}
	}
	n.resume(t)
	reader := userOf(t, t.TempDir(), "--genesis", n.Genesis, "--collection", id)
	if reader.command("restore", "maps", scratch+"/back", "--timeout", "2s").Run() == nil {
		t.Fatal("the wipe has lost nothing")
	}
	daemon, err := localnet.Start(keeper.command("keep", id), scratch+"/keep.log")
	check(t, err)
	defer daemon.Stop(patience)
	reader.eventually("restored", "restore", "maps", scratch+"/back")
	reader.eventually("restored", "restore", "maps", scratch+"/first", "--revision", first)
	reader.run("verify", scratch+"/receipt", scratch+"/back")
	reader.run("receipt", "maps", "-o", scratch+"/later")
	expectAll(t, reader.run("verify", scratch+"/later", tree), "anchored: revision")
	if reader.eventually("maps", "ls"); reader.command("get", "secret").Run() == nil {
		t.Error("what was erased is back")
	}
	daemon.Stop(patience)
	check(t, daemon.Wait())
}
