package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
)

func TestCheckFindsRotOnEveryDiskAndMendsItFromACopy(t *testing.T) {
	slow.EvenIfShort(t)
	if testing.Short() {
		t.Skip("starts a network of its own")
	}
	n := ownNetwork(t, "--peers", "7")
	owner, copies := n.owner(t), t.TempDir()
	check(t, os.Mkdir(copies+"/tree", 0o755))
	content := make(map[string][]byte)
	for name, size := range map[string]int{"tree/film": 3 << 20, "tree/map": 200_000, "tree/letter": 3000, "deed": 5000} {
		content[name] = make([]byte, size)
		rand.Read(content[name])
		check(t, os.WriteFile(filepath.Join(copies, name), content[name], 0o644))
	}
	owner.run("add", copies+"/tree", "tree")
	owner.run("put", "deed", copies+"/deed")
	const whole = `"lost":[],"unknown":[],"at_risk":[]`
	owner.eventually(whole, "check", "--json")
	owner.expect(3, "", "check", "nothing")
	owner.expect(2, "", "check", "--repair-from", copies+"/nowhere")

	for _, name := range []string{"tree/film", "tree/letter", "deed"} {
		n.rot(t, content[name][len(content[name])/2:][:32])
	}
	expectAll(t, owner.expect(8, "", "check", "--json"), `"checked":4,`, `"lost":["deed","tree/film","tree/letter"],"unknown":[]`)
	expectAll(t, n.stranger(t).expect(8, "", "check", "tree", "--quick"), "lost   tree/film\nlost   tree/letter\n")
	expectAll(t, n.stranger(t).expect(8, "", "watch", "--once", "--json"), `{"kind":"lost","name":"deed",`, `{"kind":"lost","name":"tree/film",`, `{"kind":"lost","name":"tree/letter",`)

	var result struct{ Report string }
	check(t, json.Unmarshal([]byte(owner.run("check", "--repair-from", copies, "--json")), &result))
	report, err := os.ReadFile(result.Report)
	check(t, err)
	expectAll(t, string(report), `"lost": []`, `"tree/letter"`, `"ended": "2`)
	out := t.TempDir()
	owner.run("restore", "tree", out+"/tree")
	owner.run("get", "deed", "-o", out+"/deed")
	for name, want := range content {
		if got, err := os.ReadFile(filepath.Join(out, name)); !bytes.Equal(got, want) {
			t.Errorf("%s has not come back: %v", name, err)
		}
	}
}

// rot changes the first of some bytes wherever a peer has stored them.
func (n *network) rot(t *testing.T, some []byte) {
	t.Helper()
	for _, node := range n.Nodes {
		if node.Role != localnet.Peer {
			continue
		}
		found := false
		check(t, filepath.WalkDir(filepath.Join(node.Dir, "store"), func(path string, _ fs.DirEntry, _ error) error {
			data, _ := os.ReadFile(path)
			at := bytes.Index(data, some)
			if at < 0 {
				return nil
			}
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			check(t, err)
			found = true
			_, err = file.WriteAt([]byte{^some[0]}, int64(at))
			return errors.Join(err, file.Close())
		}))
		if !found {
			t.Fatalf("%s does not have the bytes", node.Dir)
		}
	}
}
