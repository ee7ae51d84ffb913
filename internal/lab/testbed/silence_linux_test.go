package testbed

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestAProcessThatIsKilledDeafIsSilentUntilReleased(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(err)
	socket, err := listener.File()
	must(err)
	child := exec.Command("sleep", "600")
	child.ExtraFiles = []*os.File{socket}
	must(errors.Join(child.Start(), socket.Close(), listener.Close()))
	release, err := deafen(child.Process.Pid)
	must(child.Process.Kill())
	child.Wait()
	if errors.Is(err, syscall.EPERM) || errors.Is(err, syscall.ENOSYS) {
		t.Skip("this system does not share a child's sockets:", err)
	}
	must(err)

	if _, err := net.DialTimeout("tcp", listener.Addr().String(), 100*time.Millisecond); !os.IsTimeout(err) {
		t.Errorf("a dial to the dead got %v, and not silence", err)
	}
	release()
	again, err := net.Listen("tcp", listener.Addr().String())
	must(err)
	again.Close()
}
