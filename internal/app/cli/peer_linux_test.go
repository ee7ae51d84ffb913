package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"golang.org/x/sys/unix"

	"lanternpost.org/lanternpost/internal/base/system"
	"lanternpost.org/lanternpost/internal/peer"
	"lanternpost.org/lanternpost/internal/storage/home"
)

func stopOn(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A process does not see its own locks, so another one plays the peer. A folder in the note's place refuses it even to root.
func TestLeaveSaysToKeepTheDisksThoughTheHomeCannotNoteItsDoubts(t *testing.T) {
	const dirEnv, doubts = "CLI_TEST_LEAVE_FROM", "the store has 1 stretch of its log set aside"
	if dir := os.Getenv(dirEnv); dir != "" {
		leave := make(chan os.Signal, 1)
		system.Leave.Notify(leave)
		lock, err := home.Lock(dir)
		stopOn(t, err)
		defer lock.Close()
		fmt.Println("running")
		<-leave
		_ = noteUnaccounted(t.Context(), dir, []byte(doubts))
		return
	}
	dir := t.TempDir()
	_, err := home.Identity(dir)
	stopOn(t, err)
	stopOn(t, os.Mkdir(home.StorePath(dir), 0o700))
	stopOn(t, os.Mkdir(home.UnaccountedPath(dir), 0o700))
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), dirEnv+"="+dir)
	out, err := child.StdoutPipe()
	stopOn(t, err)
	stopOn(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	_, err = bufio.NewReader(out).ReadString('\n')
	stopOn(t, err)
	if err := new(leaveCommand).Run(t.Context(), &globals{Home: dir}); !errors.Is(err, peer.ErrUnaccounted) || !strings.HasSuffix(err.Error(), "do not wipe its disks") {
		t.Errorf("leave ends with: %v", err)
	}
}

type idleCommand struct{}

func (*idleCommand) Run() error { return nil }

func TestAStdoutThatCannotBeSyncedFailsACommandButNoDaemon(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	stopOn(t, os.WriteFile(path, nil, 0o600))
	log, err := os.OpenFile(path, unix.O_PATH, 0) // a plain file, whose every sync fails
	stopOn(t, err)
	defer log.Close()
	defer func(stdout *os.File) { os.Stdout = stdout }(os.Stdout)
	os.Stdout = log
	for name, fails := range map[string]bool{"peer": false, "get": true} {
		command, err := kong.Must(&struct {
			Peer idleCommand `cmd:"" daemon:""`
			Get  idleCommand `cmd:""`
		}{}).Parse([]string{name})
		stopOn(t, err)
		if err := runCommand(command, new(globals)); (err != nil) != fails {
			t.Errorf("%s ends with: %v", name, err)
		}
	}
}
