// Package slow keeps slow tests out of a plain "go test ./...", which has ten minutes on two cores.
package slow

import (
	"flag"
	"os"
	"testing"
)

// Test says that t is slow. It then runs only if tests were chosen with -run, or if
// SLOW_TESTS or KNOWN_BUGS is set. The script .ci/run sets the first of those.
func Test(t testing.TB) {
	t.Helper()
	chosen := flag.Lookup("test.run").Value.String() != ""
	if testing.Short() || !chosen && os.Getenv("SLOW_TESTS") == "" && os.Getenv("KNOWN_BUGS") == "" {
		t.Skip("set SLOW_TESTS=1 to run it, as .ci/run does")
	}
}
