package outside

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
)

// unstampedIn returns, by block, the revisions that have no stamp in a copy of a peer's store.
func (n *network) unstampedIn(store string) map[string][]revision {
	s, export := script{n.t, n, n.Home}, n.t.TempDir()
	// It exits with 4 if the copy was made between a proof and its bytes.
	if r := lanternpost(n.Home, nil, "export", export, "--from-peers", store, "--allow-unconfirmed"); r.code != done && r.code != refused {
		n.t.Fatal(r)
	}
	var index struct {
		Blocks []struct {
			Name      string
			Revisions []struct {
				File     string // BLOCK-REVISION-HASH
				Anchored bool
			}
		}
	}
	must(n.t, json.Unmarshal(s.read(filepath.Join(export, "export.json")), &index))
	unstamped := map[string][]revision{}
	for _, block := range index.Blocks {
		for _, r := range block.Revisions {
			if !r.Anchored {
				unstamped[block.Name] = append(unstamped[block.Name], parseRevision(strings.Split(r.File, "-")[1]))
			}
		}
	}
	return unstamped
}

// excuseUnanchored is for a lone holder that was away with unstamped revisions, whose term may have closed meanwhile.
// Those alone may be read as unanchored, and only if the reader was told so, and the peers have reported it. The load must have ended.
func (l *load) excuseUnanchored(unstamped map[string][]revision) {
	for _, c := range l.calls() {
		if c.Unanchored && c.Dubious && c.Caveat && slices.Contains(unstamped[c.Block], c.Revision) {
			l.net.reported("the unanchored revision of "+c.Block, func(f finding) bool { return f.Kind == "unanchored" && f.Name == c.Block })
			l.net.t.Logf("%s %v came back too late for a stamp", c.Block, c.Revision)
			c.BadProof = ""
		}
	}
}
