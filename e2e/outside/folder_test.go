package outside

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// One file of a folder is destroyed at every peer, and two peers are down besides.
func TestRestoreBringsBackWhatIsLeftAndNamesTheRest(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	peers := n.withRole("peer")
	folder, restored := filepath.Join(n.dir, "folder"), filepath.Join(n.dir, "restored")
	must(t, os.Mkdir(folder, 0o755))
	const lost = "second"
	files := map[string][]byte{}
	for _, name := range []string{"first", lost, "third"} {
		files[name] = make([]byte, 3*mib+1000)
		rand.Read(files[name])
		must(t, os.WriteFile(filepath.Join(folder, name), files[name], 0o644))
	}
	if r := lanternpost(n.Home, nil, "add", filepath.Dir(n.Home), "secrets"); r.code != badInput {
		t.Errorf("a folder with the home in it must be refused: %v", r)
	}
	eventually(t, "the folder is added", func() error {
		return lanternpost(n.Home, nil, "add", folder, "folder", "--json").decode(new(any))
	})
	n.awaitStatus("repair is over", func(s status) bool { return s.Backlog == 0 })

	n.kill(peers...)
	for _, peer := range peers {
		n.flip(peer, within(files[lost]))
	}
	l.bereft = true
	n.start(peers...)
	l.works("beside the loss")
	n.kill(peers[:2]...)

	r := n.asStranger("restore", "folder", restored)
	if r.code != refused || !strings.Contains(r.stderr, lost) {
		t.Errorf("want exit %d and the name of the lost file, have %v", refused, r)
	}
	for name, want := range files {
		have, err := os.ReadFile(filepath.Join(restored, name))
		if name == lost && err == nil || name != lost && !bytes.Equal(have, want) {
			t.Errorf("%s came back as %d bytes, error %v: %v", name, len(have), err, r)
		}
	}
	n.start(peers[:2]...)
	l.finish(0)
}
