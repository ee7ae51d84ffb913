package home

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// A process does not see its own locks, so another one looks.
func TestAPeerShowsThatItHasLeftOnlyWhileItHoldsItsHome(t *testing.T) {
	const dirEnv = "HOME_TEST_LOOK_AT"
	if dir := os.Getenv(dirEnv); dir != "" {
		request, err := AskToLeave(dir)
		fmt.Println(err == nil && request.Ending() == Left)
		return
	}
	dir := t.TempDir()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	want := func(shown bool, when string) {
		t.Helper()
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), dirEnv+"="+dir)
		if out, err := child.Output(); err != nil || !strings.HasPrefix(string(out), fmt.Sprintln(shown)) {
			t.Errorf("%s: %q, %v", when, out, err)
		}
	}
	_, err := Identity(dir)
	must(err)
	stop, err := ShowEnding(dir, Left)
	must(err)
	want(false, "when another program has locked the key")
	lock, err := Lock(dir)
	must(err)
	defer lock.Close()
	want(true, "when the peer has")
	stop()
	want(false, "while the peer only runs")
}
