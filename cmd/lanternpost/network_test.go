package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"lanternpost.org/lanternpost/internal/app/localnet"
	labnode "lanternpost.org/lanternpost/internal/lab/node"
)

// patience bounds every wait. It is there to end a hang, not to test speed.
const patience = 3 * time.Minute

// The tests run this binary as "lanternpost", so the race detector also watches
// every peer and steward that they start.
func TestMain(m *testing.M) {
	labnode.Intercept()
	os.Unsetenv("LANTERNPOST_HOME")
	os.Setenv("GORACE", "atexit_sleep_ms=0") // or each command takes a second more
	// The tests mostly wait on timers, so the number of cores is no guide.
	flag.Set("test.parallel", "4")
	testscript.Main(m, map[string]func(){"lanternpost": main})
}

// TestWithTheDefaults shares one network between the tests that do it no harm.
func TestWithTheDefaults(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	n := startNetwork(t, filepath.Join(os.Getenv("HOME"), ".lanternpost", "local"))
	for name, test := range map[string]func(*testing.T, *network){
		"scripts":                                    testScripts,
		"no secret is put":                           testNoSecretIsPut,
		"printed commands work":                      testPrintedCommands,
		"gateway reads as HTTP does":                 testGatewayReads,
		"gateway writes only if the condition holds": testGatewayConditions,
		"gateway does not call a lost race a 412":    testGatewayConditionsInARace,
		"gateway refuses bad requests":               testGatewayRefusals,
		"gateway serves folders in a sandbox":        testGatewayFolders,
		"gateway answers a HEAD from the index":      testGatewayHeads,
		"gateway lists blocks":                       testGatewayNames,
		"gateway claims only a known charset":        testGatewayCharsets,
		"gateway refuses an encoded write":           testGatewayEncodedWrite,
		"gateway keeps to RFC 9110":                  testGatewayRangesAndListConditions,
		"gateway serves WebDAV":                      testGatewayWebDAV,
		"gateway works below a proxy's prefix":       testGatewayBelowAPrefix,
		"gateway and where name a newer folder":      testNewerFolder,
		"gateway serves HTTPS, and pages elsewhere":  testGatewayTLS,
		"dashboard in a browser":                     testDashboard,
		"reading room in a browser":                  testReadingRoom,
		"quota is enforced and can be freed":         testQuota,
		"a quota cannot be spent in one cohort":      testQuotaInOneCohort,
		"stored page in a browser":                   testStoredPageIsHarmless,
		"a listing's links download in a browser":    testListingDownloads,
		"a whole revision has a length":              testWholeHasALength,
		"pages name no volunteer":                    testPagesNameNoVolunteer,
		"pages fit a phone":                          testPagesFitAPhone,
		"a mistyped collection is not an empty one":  testUnregisteredCollection,
	} {
		t.Run(name, func(t *testing.T) { test(t, n) })
	}
}

// A network is a run of "lanternpost up".
type network struct {
	*localnet.Manifest
	dir string
	up  *localnet.Process
}

// startNetwork runs up with args, which must lead it to dir, until the test ends.
func startNetwork(t *testing.T, dir string, args ...string) *network {
	t.Helper()
	n := &network{dir: dir}
	t.Cleanup(func() {
		if t.Failed() {
			showLogs(t, filepath.Dir(n.logPath()))
		}
	})
	t.Cleanup(func() { check(t, n.stop()) })
	check(t, n.start(args...))
	return n
}

// ownNetwork starts a network that a test may break.
func ownNetwork(t *testing.T, args ...string) *network {
	t.Helper()
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "network")
	return startNetwork(t, dir, append(args, "--dir", dir)...)
}

func (n *network) resume(t *testing.T) {
	t.Helper()
	check(t, n.start("--dir", n.dir))
}

func (n *network) logPath() string { return filepath.Join(n.dir, "logs", "up.log") }

func (n *network) start(args ...string) (err error) {
	os.Remove(filepath.Join(n.dir, "network.json"))
	cmd := exec.Command("lanternpost", append([]string{"up", "--listen", "127.0.0.1:0"}, args...)...)
	if n.up, err = localnet.Start(cmd, n.logPath()); err != nil {
		return err
	}
	for {
		if n.Manifest, err = localnet.ReadManifest(n.dir); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		select {
		case <-n.up.Exited(): // up has a patience of its own
			log, _ := os.ReadFile(n.logPath())
			return fmt.Errorf("up: %v\n%s", n.up.Wait(), log)
		case <-time.After(50 * time.Millisecond):
		}
	}
}

// stop also fails if any process met a race or a panic.
func (n *network) stop() error {
	n.up.Stop(patience)
	return errors.Join(n.up.Wait(), checkLogs(filepath.Dir(n.logPath())))
}

func showLogs(t *testing.T, dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	for _, path := range paths {
		log, _ := os.ReadFile(path)
		t.Logf("the end of %s:\n%s", filepath.Base(path), log[max(len(log)-1500, 0):])
	}
}

func checkLogs(dir string) error {
	paths, err := filepath.Glob(filepath.Join(dir, "*.log"))
	for _, path := range paths {
		log, _ := os.ReadFile(path)
		for _, sign := range []string{"WARNING: DATA RACE", "\npanic: ", "\nfatal error: "} {
			if at := bytes.Index(log, []byte(sign)); at >= 0 {
				return fmt.Errorf("%s: %.6000s", filepath.Base(path), log[at:])
			}
		}
	}
	return err
}

// A user runs commands from one home.
type user struct {
	*testing.T
	flags []string
}

func userOf(t *testing.T, home string, flags ...string) user {
	return user{t, append([]string{"--home", home, "--timeout", "1m"}, flags...)}
}

func (n *network) owner(t *testing.T) user { return userOf(t, n.Home) }

// stranger returns a reader of the owner's collection who has seen nothing yet.
func (n *network) stranger(t *testing.T) user {
	return userOf(t, t.TempDir(), "--genesis", n.Genesis, "--collection", n.Collection.String())
}

// command accepts an answer with a caveat, since these tests read while nodes restart. Those in e2e/outside judge caveats.
func (u user) command(args ...string) *exec.Cmd {
	if slices.Contains([]string{"get", "restore", "log", "ls", "receipt"}, args[0]) {
		args = append(slices.Clone(args), "--allow-unconfirmed")
	}
	return exec.Command("lanternpost", append(append([]string{}, u.flags...), args...)...)
}

// expect runs a command, insists on its exit code and returns its output.
func (u user) expect(code int, stdin string, args ...string) string {
	u.Helper()
	var stdout, stderr strings.Builder
	cmd := u.command(args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &stdout, &stderr
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != code {
		u.Fatalf("%q: %v, want exit code %d\n%s", args, err, code, &stderr)
	}
	return strings.TrimSpace(stdout.String())
}

func (u user) run(args ...string) string {
	u.Helper()
	return u.expect(0, "", args...)
}

// put returns the new revision.
func (u user) put(name, content string) string {
	u.Helper()
	return revisionIn(u.T, u.expect(0, content, "put", name, "-", "--json"))
}

func revisionIn(t *testing.T, output string) string {
	t.Helper()
	var result struct{ Revision string }
	check(t, json.Unmarshal([]byte(output), &result))
	return result.Revision
}

func (u user) reads(name, want string, flags ...string) {
	u.Helper()
	if got := u.run(append([]string{"get", name}, flags...)...); got != want {
		u.Fatalf("%s is %q, want %q", name, got, want)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
