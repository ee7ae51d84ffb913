package comet

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

// checkedVersion is the CometBFT whose private parts have been read. See "CometBFT's private parts" in journal/ledger.md.
const checkedVersion = "v0.40.1"

// This package relies on these, though CometBFT promises none of them. Most would change without an error from the compiler.
var privateParts = []struct{ user, file, pattern string }{
	{"checkBlocks", "blocksync/reactor.go", `func \(\w+ \*Reactor\) poolRoutine\(\w+ bool\) \{`},
	{"requestBlocks", "blocksync/reactor.go", `func \(\w+ \*Reactor\) poolEventsRoutine\(\w+ \*time\.Ticker\) \{`},
	{"waryFetcher.pool", "blocksync/reactor.go", `\n\tpool +\*BlockPool\n`},
	{"startLog and adoptLog", "consensus/state.go", `\n\twal +WAL\n`},
	{"screenProposal", "consensus/state.go", `\.Info\("` + proposalArrived + `",`},
	{"setPatience", "consensus/state.go", `\.Debug\("` + roundBegins + `",`},
	{"the notice of a halt", "consensus/state.go", `\.Error\("` + consensusFailed},
	{"the notice of a fork", "state/validation.go", `Errorf\("` + regexp.QuoteMeta(otherParent)},
	{"signer.durably", "libs/tempfile/tempfile.go", `atomicWriteFileFlag = .*os\.O_SYNC`},
}

func TestCometBFTStillHasThePrivatePartsThatWeUse(t *testing.T) {
	listed, err := exec.Command("go", "list", "-m", "-json", "github.com/cometbft/cometbft").Output()
	var module struct{ Version, Dir string }
	if err != nil || json.Unmarshal(listed, &module) != nil {
		t.Fatalf("go list gives %s: %v", listed, err)
	}
	if module.Version != checkedVersion {
		t.Errorf("CometBFT is now %s. Read what it has changed around each of privateParts, and then update checkedVersion.", module.Version)
	}
	for _, part := range privateParts {
		source, err := os.ReadFile(filepath.Join(module.Dir, part.file))
		if err != nil || !regexp.MustCompile(part.pattern).Match(source) {
			t.Errorf("%s needs %s to have %s: %v", part.user, part.file, part.pattern, err)
		}
	}
}
