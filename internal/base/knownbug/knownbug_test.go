package knownbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// TestSubject is a marked test that behaves as its environment says.
func TestSubject(t *testing.T) {
	mark, behaviour, _ := strings.Cut(os.Getenv("KNOWNBUG_SUBJECT"), " ")
	reason := "the bug shows"
	if strings.HasSuffix(behaviour, "hangs") {
		hang = time.Second
	}
	if behaviour == "hangs" {
		reason = "test timed out"
	}
	marks := map[string]func(*testing.T, string, string) bool{"open": Open, "timed": OpenTimed, "limit": Limit, "timed-limit": LimitTimed}
	if marks[mark] != nil && marks[mark](t, "example-1", reason) {
		return
	}
	switch behaviour {
	case "fails":
		t.Fatal("the bug shows")
	case "panics":
		go panic("the bug shows")
		time.Sleep(time.Hour)
	case "fails otherwise":
		t.Fatal("something else is wrong")
	case "fails and hangs":
		t.Error("the bug shows")
		time.Sleep(time.Hour)
	case "hangs":
		time.Sleep(time.Hour)
	}
}

func TestAMarkExpectsEveryKindOfFailureAndNoPass(t *testing.T) {
	for _, c := range []struct {
		subject, knownBugs string
		passes             bool
		says               string
	}{
		{"open fails", "", true, "failed, as expected"},
		{"open panics", "", true, "failed, as expected"},
		{"open hangs", "", true, "failed, as expected"},
		{"open passes", "", false, "the test passed"},
		{"open fails otherwise", "", false, "for another reason"},
		{"open fails and hangs", "", false, "for another reason"},
		{"timed fails otherwise", "", false, "for another reason"},
		{"timed fails", "", true, "failed, as expected"},
		{"timed passes", "", true, "the test passed"},
		{"limit fails", "", true, "KNOWN LIMIT example-1: the test failed, as expected"},
		{"limit passes", "", false, "the test passed"},
		{"timed-limit passes", "", true, "the test passed"},
		{"open fails", "run", false, "the bug shows"},
		{"open passes", "run", true, "PASS"},
	} {
		cmd := exec.Command(os.Args[0], "-test.run=^TestSubject$", "-test.v")
		cmd.Env = append(os.Environ(), "KNOWNBUG_SUBJECT="+c.subject, "KNOWN_BUGS="+c.knownBugs)
		output, err := cmd.CombinedOutput()
		if (err == nil) != c.passes || !strings.Contains(string(output), c.says) {
			t.Errorf("%+v: %v\n%s", c, err, output)
		}
	}
}
