package outside

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// The flag -long runs the whole check from outside, which at e445288 judged 131,169 calls. It is off because that took 397 s on
// 15 cores, and "go test ./..." has ten minutes on two. Give it before a change lands, as .ci/run does. See
// journal/outside-check.md.
var long = flag.Bool("long", false, "also run the slow faults and the scenarios for lanternlab")

var programs = flag.String("programs", "", "check the programs in this folder, such as older ones, and build none")

// patience bounds every wait. It tells a hang from a busy machine, and is no
// statement about speed.
const patience = 3 * time.Minute

// The documented exit codes.
const (
	done = iota
	otherError
	badInput
	absent
	refused
	conflict
	unknown
	invalid
	withCaveat = 9
)

var bin string

// beforeCaveats is set while bin has the programs of 7df0df12, which never exit with withCaveat.
var beforeCaveats bool

func TestMain(m *testing.M) {
	if flag.Parse(); *programs != "" {
		bin = *programs
		m.Run()
		return
	}
	var err error
	if bin, err = os.MkdirTemp("", "outside-bin"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(bin)
	m.Run()
}

var build = sync.OnceValue(func() error {
	if *programs != "" {
		return nil
	}
	// The go command cannot see that these tests depend on the source, and would
	// replay an old pass. It does notice the folders that a test reads.
	err := filepath.WalkDir("../..", func(_ string, d fs.DirEntry, err error) error {
		if err == nil && d.Name() == ".git" && d.IsDir() {
			return fs.SkipDir
		}
		return err
	})
	if err != nil {
		return err
	}
	for module, programs := range map[string]string{"../..": "./cmd/...", "../../cmd/lanternpost-s3": "."} {
		if out, err := exec.Command("go", "build", "-C", module, "-o", bin, programs).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
	}
	return nil
})

// begin builds the programs, and returns a folder that is kept if the test fails.
func begin(t *testing.T) string {
	if testing.Short() {
		t.Skip("runs real processes")
	}
	t.Parallel()
	must(t, build())
	dir, err := os.MkdirTemp("", "outside")
	must(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the evidence is in %s", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	return dir
}

func onlyIfLong(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A result is what one run of a program gave. Its code is -1 if it had to be killed.
type result struct {
	code           int
	stdout, stderr string
	caveat         bool // it exited with withCaveat, for which code is done
}

func (r result) String() string {
	code := r.code
	if r.caveat {
		code = withCaveat
	}
	return fmt.Sprintf("exit %d: %.600s %.600s", code, r.stdout, r.stderr)
}

func (r result) decode(v any) error {
	if r.code != done || json.Unmarshal([]byte(r.stdout), v) != nil {
		return fmt.Errorf("want JSON, have %v", r)
	}
	return nil
}

func execute(limit time.Duration, env []string, stdin []byte, program string, args ...string) result {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	var stdout, stderr strings.Builder
	cmd := exec.CommandContext(ctx, filepath.Join(bin, program), args...)
	cmd.Env = append(os.Environ(), env...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(stdin), &stdout, &stderr
	if err := cmd.Run(); cmd.ProcessState == nil {
		return result{code: -1, stderr: err.Error()}
	}
	return delivered(args, result{code: cmd.ProcessState.ExitCode(), stdout: stdout.String(), stderr: stderr.String()})
}

var (
	ofRead  = regexp.MustCompile(`is (unconfirmed|unanchored|forked):|may have been saved and lost|folders may be missing|is left out`)
	ofWrite = regexp.MustCompile(`is saved, but perhaps too late|the list of folders may leave it out`)

	warningOfCaveat = map[string]*regexp.Regexp{"get": ofRead, "restore": ofRead, "log": ofRead, "ls": ofRead, "receipt": ofRead, "put": ofWrite, "delete": ofWrite, "prune": ofWrite, "add": ofWrite}
)

// delivered counts an answer with a caveat as done. Every run is also held to the rule that a command
// which delivers an answer exits with withCaveat exactly if it warns of one.
func delivered(args []string, r result) result {
	if beforeCaveats || len(args) == 0 || warningOfCaveat[args[0]] == nil || slices.Contains(args, "--allow-unconfirmed") {
		return r
	}
	warning := warningOfCaveat[args[0]]
	if args[0] == "prune" && slices.Contains(args, "--dry-run") {
		warning = ofRead
	}
	switch warned := warning.MatchString(r.stderr); {
	case r.code == withCaveat && warned:
		r.code, r.caveat = done, true
	case r.code == done && warned:
		r.code, r.stderr = otherError, "it exited with 0 in spite of this: "+r.stderr
	}
	return r
}

// lanternpost runs the product with a home.
func lanternpost(home string, stdin []byte, args ...string) result {
	return execute(patience, []string{"LANTERNPOST_HOME=" + home}, stdin, "lanternpost", args...)
}

// eventually waits until try succeeds, and logs how long that took.
func eventually(t *testing.T, what string, try func() error) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(300 * time.Millisecond) {
		err := try()
		if err == nil {
			if took := time.Since(start); took > time.Second {
				t.Logf("%s: after %.1f s", what, took.Seconds())
			}
			return
		}
		if time.Since(start) > patience {
			t.Fatalf("never true that %s: %v", what, err)
		}
	}
}
