package outside

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestARequestForAChunkKeepsToTheGatewaysTimeout(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	addFile(t, n, "papers", []byte("x"))
	home, _ := n.newHome()
	gateway := n.through(home, "--timeout", "1s")
	gateway.request("GET", n.files()+"papers/", nil)
	n.signal(syscall.SIGSTOP, n.withRole("peer")...)
	defer n.signal(syscall.SIGCONT, n.withRole("peer")...)
	began := time.Now()
	r := gateway.request("GET", "/v1/chunks/"+n.Collection+"/"+strings.Repeat("ab", 8)+"/"+strings.Repeat("cd", 32), nil)
	if took := time.Since(began); took > 15*time.Second {
		t.Errorf("the chunk was refused only after %v: %v", took, r)
	}
}

func TestStalledReadersOfAListOfFoldersHoldAChunkEachAtMost(t *testing.T) {
	onlyIfLong(t)
	const folders, readers, cacheMiB = 600, 40, 16
	n := startNetwork(t, 7)
	script{t, n, n.Home}.exits(done, "add", texts{"a": "a"}.write(t), "box", "--title", strings.Repeat("t", 250), "--note", strings.Repeat("n", 4000))
	manifest := n.request("GET", n.blocks()+"box", nil).body
	var names []string
	for i := range folders {
		names = append(names, fmt.Sprintf("%0100d", i))
		n.request("PUT", n.blocks()+names[i], manifest, n.authorization())
	}
	n.request("PUT", n.blocks()+".lanternpost/folders?replace", []byte(strings.Join(names, "\n")), n.authorization())
	home, _ := n.newHome()
	public := n.through(home, "--cache-mib", fmt.Sprint(cacheMiB))
	public.request("GET", "/v1/folders/"+n.Collection, nil)
	before := peakMiB(t, public.up)
	// Loopback's own buffers would take the whole reply.
	narrow := net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) {
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096)
			syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400)
		})
	}}
	for range readers {
		conn, err := narrow.Dial("tcp", strings.TrimPrefix(public.Gateway, "http://"))
		must(t, err)
		defer conn.Close()
		fmt.Fprintf(conn, "GET /v1/folders/%s HTTP/1.1\r\nHost: localhost\r\n\r\n", n.Collection)
		bufio.NewReader(conn).ReadString('\n')
	}
	if grown := peakMiB(t, public.up) - before; grown > cacheMiB+readers {
		t.Errorf("%d stalled readers took %d MiB", readers, grown)
	}
}
