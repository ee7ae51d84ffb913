// Package slow keeps slow tests out of a plain "go test ./...", which has ten minutes on two cores.
package slow

import (
	"flag"
	"os"
	"testing"
)

// Test says that t is slow. It then runs only if tests were chosen with -run, or if
// SLOW_TESTS or KNOWN_BUGS is set. The script .ci/run sets the first of those.
// SLOW_TESTS gains the checks that those tests make; that gain was not measured. It is off so that a plain run keeps within its
// ten minutes. Set it before a change lands. No journal entry covers it; see docs/contributing.md.
func Test(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("it is too slow for -short")
	}
	EvenIfShort(t)
}

// EvenIfShort is [Test] for a test that is to run under -short too, which is how .ci/run uses the race detector.
func EvenIfShort(t testing.TB) {
	t.Helper()
	chosen := flag.Lookup("test.run").Value.String() != ""
	if !chosen && os.Getenv("SLOW_TESTS") == "" && os.Getenv("KNOWN_BUGS") == "" {
		t.Skip("set SLOW_TESTS=1 to run it, as .ci/run does")
	}
}
