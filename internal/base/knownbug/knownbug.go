// Package knownbug marks the test of an open bug, or of a limit of the threat model, as expected to fail.
//
//	func TestAWriteIsSaved(t *testing.T) {
//		if knownbug.Open(t, "protocol-1", "too few members could take part") {
//			return
//		}
//		...
//
// A marked test still runs, in a process of its own, so that it may fail, panic or hang.
// It must fail for its own reason: the mark has a regular expression, which the test's
// output must match. If the test panics or hangs, the line that says so must match.
// With KNOWN_BUGS=run in the environment the mark is ignored. Whatever a mark names has a file
// in journal/bugs. A bug is listed in README.md, and a limit in docs/design.md.
package knownbug

import (
	"cmp"
	"context"
	"errors"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// hang is how long a marked test may run before it is taken to hang, which is a way to fail.
// The slowest of them waits for about five minutes.
var hang = 8 * time.Minute

// crash finds the line with which a test ends that has panicked or hung.
var crash = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)

// Open marks a test that has no clock, and so gives the same result every time. It reports
// whether it has run the test, in which case the caller returns. If the test passed, t fails.
func Open(t *testing.T, bug, reason string) bool {
	t.Helper()
	return expectFailure(t, "BUG "+bug, regexp.MustCompile(reason), t.Errorf)
}

// OpenTimed is Open for a test that goes by the clock. That may pass by chance, so a pass is only logged.
func OpenTimed(t *testing.T, bug, reason string) bool {
	t.Helper()
	return expectFailure(t, "BUG "+bug, regexp.MustCompile(reason), t.Logf)
}

// Limit is Open for a test that asks for more than the threat model promises. Its failure shows where the promises end.
func Limit(t *testing.T, limit, reason string) bool {
	t.Helper()
	return expectFailure(t, "LIMIT "+limit, regexp.MustCompile(reason), t.Errorf)
}

// LimitTimed is Limit for a test that goes by the clock.
func LimitTimed(t *testing.T, limit, reason string) bool {
	t.Helper()
	return expectFailure(t, "LIMIT "+limit, regexp.MustCompile(reason), t.Logf)
}

func expectFailure(t *testing.T, mark string, reason *regexp.Regexp, passed func(string, ...any)) bool {
	t.Helper()
	// KNOWN_BUGS=run shows a marked test's own failure, in which there is no gain to measure. It is off because the tests of open
	// bugs would then fail every run. Set it while you work on one. No journal entry covers the variable; each bug's file in
	// journal/bugs names its test.
	if os.Getenv("KNOWN_BUGS") == "run" {
		return false
	}
	t.Parallel()
	output, err := runAlone(t)
	var exit *exec.ExitError
	switch {
	case !strings.Contains(output, "=== RUN   "+t.Name()+"\n"):
		t.Errorf("the test of %s did not start: %v\n%s", mark, err, output)
	case errors.As(err, &exit) && !reason.MatchString(cmp.Or(crash.FindString(output), output)):
		t.Errorf("the test of %s failed for another reason than %q:\n%s", mark, reason, quoted(output))
	case errors.As(err, &exit):
		t.Logf("KNOWN %s: the test failed, as expected:\n%s", mark, gist(output))
	case strings.Contains(output, "--- SKIP: "+t.Name()+" "):
		t.Skipf("the test of %s cannot run here:\n%s", mark, gist(output))
	default:
		passed("KNOWN %s: the test passed. If that is to stay, remove the mark and its line in the documents.", mark)
	}
	return true
}

// runAlone runs t's test without its mark, in a new process with this one's flags.
func runAlone(t *testing.T) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	// A test that fails may leave its evidence behind. Some tests act as another user.
	scratch, err := os.MkdirTemp("", "knownbug")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(scratch)
	if err := os.Chmod(scratch, 0o755); err != nil {
		return "", err
	}

	args := slices.DeleteFunc(slices.Clone(os.Args[1:]), func(arg string) bool {
		return strings.HasPrefix(arg, "-test.") && !strings.HasPrefix(arg, "-test.short")
	})
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	args = append([]string{"-test.run=" + only, "-test.v", "-test.timeout=" + hang.String()}, args...)

	// The test's own timeout ends a hang first, and says where it was.
	ctx, cancel := context.WithTimeout(t.Context(), hang+time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, self, args...)
	cmd.Env = append(os.Environ(), "KNOWN_BUGS=run", "TMPDIR="+scratch)
	cmd.WaitDelay = time.Second
	output, err := cmd.CombinedOutput()
	return string(output), err
}

// gist returns the start of a test's output, quoted.
func gist(output string) string {
	const maxLines = 20
	lines := strings.Split(strings.TrimSpace(output), "\n")
	return quoted(strings.Join(lines[:min(len(lines), maxLines)], "\n"))
}

// quoted marks each line of a test's output, so that none passes for a result of this process.
func quoted(output string) string {
	return "> " + strings.ReplaceAll(strings.TrimSpace(output), "\n", "\n> ")
}
