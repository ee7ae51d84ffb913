package outside

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// "A program that meets a newer one says so and leaves the file alone." These are the files whose damage is passed over.
func TestNewerFilesOfEpochsAndMarksAreRefusedAndLeftAlone(t *testing.T) {
	slow.Test(t)
	n := startNetwork(t, 7)
	n.stop()
	peer, steward := n.withRole("peer")[0], n.withRole("steward")[0]
	for _, c := range []struct {
		dir, name, header string
		args              []string
	}{
		{peer.Dir, "witnessed", "LPW\x02", peer.Argv[1:]},
		{steward.Dir, "witnessed", "LPW\x02", steward.Argv[1:]},
		{steward.Dir, "marks", "LPM\x04", steward.Argv[1:]},
		{n.Home, "witnessed", "LPW\x02", []string{"get", "letter", "--home", n.Home}},
	} {
		path, future := filepath.Join(c.dir, c.name), c.header+"from the future"
		must(t, os.WriteFile(path, []byte(future), 0o600))
		r := execute(30*time.Second, nil, nil, "lanternpost", c.args...)
		if left, _ := os.ReadFile(path); r.code <= done || !strings.Contains(r.stderr, fmt.Sprint("format version ", c.header[3])) || string(left) != future {
			t.Errorf("%s is now %.40q, after %v", path, left, r)
		}
		must(t, os.Remove(path))
	}
}
