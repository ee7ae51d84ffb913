package e2e

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/transport/datagram"
	"lanternpost.org/lanternpost/internal/transport/p2p"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

var (
	// The flag -strangers checks that a thousand addresses cannot shut others out: in 9 s of attack, 13 to 18 new clients read and
	// wrote 1 MiB with no failure. It is off because it needs two cores to itself. Give it after a change to the transport's
	// limits, as .ci/run does. See journal/strangers.md.
	withStrangers = flag.Bool("strangers", false, "run the test of a thousand strangers, which needs two cores to itself")
	// The flag -attack shows which attack does the harm, a gain that was not measured. It is off so that one run tries the mixture.
	// Give it when that run fails. See journal/strangers.md.
	onlyAttack = flag.String("attack", "", "make all of the thousand strangers use this one attack, on every victim")
	attackFor  = flag.Duration("attack-for", 12*time.Second, "how long the strangers attack")
)

const (
	strangers = 1000
	// slowLine is the bytes a second of 1 Mbit/s.
	slowLine = 125_000
)

// A thousand public addresses try to hold what a steward and half of a cohort need. The
// honest come from public addresses too, and two of them are on a slow line.
//
// The strangers and the honest share this process. Beside other tests on a small machine it is so
// starved that it holds up the honest by itself, so .ci/run runs this test alone.
func TestStrangersHoldNothingThatOthersNeed(t *testing.T) {
	if !*withStrangers {
		t.Skip("give -strangers to run it")
	}
	if !inOwnNamespace(t, "route add local 198.18.0.0/15 dev lo", "route replace local 127.0.0.1 dev lo table local src 198.19.0.1") {
		return
	}
	p := plan(4)
	p.CohortSize, p.Threshold = 4, 3
	n := start(t, p)
	large := make([]byte, proof.MaxBlockBytes)
	rand.Read(large)
	saved := n.Put("large", large)
	n.awaitCopies(saved.Proof)
	before, victims := n.charter("large").Term, n.Peers()[:2]

	ctx, stop := context.WithTimeout(t.Context(), *attackFor)
	defer stop()
	c := newCrowd(t, ctx, n.Genesis.Network, &wire.Fetch{Ref: saved.Proof.Proposal.Ref(), MaxBytes: proof.MaxBlockBytes})
	c.attack(n.Stewards()[0], victims)
	time.Sleep(*attackFor / 4)

	var slow sync.WaitGroup
	slow.Go(func() { c.writeSlowly(victims[0]) })
	slow.Go(func() { c.readSlowly(victims[1]) })
	rounds := 0
	for ; ctx.Err() == nil && !t.Failed(); rounds++ {
		newcomer, name := n.NewClient(), fmt.Sprint("new-", rounds)
		if got, err := newcomer.Get(n.within(10*time.Second), "large", client.GetOptions{Strict: true}); err != nil || !bytes.Equal(got.Data, large) {
			t.Errorf("read %d: %v", rounds, err)
		}
		if _, err := newcomer.Put(n.within(10*time.Second), name, large, client.PutOptions{}); err != nil {
			t.Errorf("write %d: %v", rounds, err)
		}
		time.Sleep(time.Second / 2)
	}
	slow.Wait()
	stop()
	c.attackers.Wait()
	t.Logf("%d honest reads and writes, and %d attacks that reached their victim", rounds, c.landed.Load())
	if c.landed.Load() < strangers {
		t.Error("too few attacks were made to show anything")
	}
	if after := n.charter("large").Term; after != before {
		t.Errorf("the cohort was given a new charter, at term %d", after)
	}
	n.expectNoFinding("omission")
}

// inOwnNamespace reports true if this process has a network to itself, which it sets up with
// some commands for ip. Otherwise it runs the test again in a process that has one.
func inOwnNamespace(t *testing.T, commands ...string) bool {
	const variable = "E2E_OWN_NAMESPACE"
	if os.Getenv(variable) != "" {
		ip := exec.Command("ip", "-batch", "-")
		ip.Stdin = strings.NewReader("link set lo up\n" + strings.Join(commands, "\n") + "\n")
		if out, err := ip.CombinedOutput(); err != nil {
			t.Fatalf("ip: %v: %s", err, out)
		}
		return true
	}
	if _, err := exec.LookPath("ip"); err != nil || testing.Short() {
		t.Skip("starts real processes, and needs the ip command")
	}
	t.Parallel()
	var out bytes.Buffer
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$", "-strangers", "-attack="+*onlyAttack, "-attack-for="+attackFor.String())
	again.Env, again.Stdout, again.Stderr = append(os.Environ(), variable+"=1"), &out, &out
	again.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if err := again.Start(); err != nil {
		t.Skip("cannot make a network namespace: ", err)
	}
	if again.Wait() != nil {
		t.Fail()
	}
	t.Log(out.String())
	return false
}

// A crowd is strangers, each at an address of its own. One who is cut off comes straight back.
type crowd struct {
	t         *testing.T
	ctx       context.Context // ends the attack
	fetch     []byte          // a request with a reply of 1 MiB
	datagrams *datagram.Client
	network   proof.Hash
	attackers sync.WaitGroup
	landed    atomic.Int64
}

func newCrowd(t *testing.T, ctx context.Context, network proof.Hash, fetch wire.Message) *crowd {
	c := &crowd{t: t, ctx: ctx, network: network, fetch: wire.Append(nil, fetch)}
	c.datagrams = c.newDatagramClient()
	return c
}

func (c *crowd) newDatagramClient() *datagram.Client {
	datagrams, err := datagram.NewClient(datagram.NewKeyring(c.network, proof.NewSecret(), 8*strangers))
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { datagrams.Close() })
	return datagrams
}

type attack struct {
	name      string
	onSteward bool
	weight    int // enough of the strangers to fill the victim's memory for that class
	run       func(from net.IP, victim *testbed.Node)
}

func (c *crowd) attack(steward *testbed.Node, peers []*testbed.Node) {
	const most = proof.MaxBlockBytes - 1
	var turns []func(net.IP)
	for _, a := range []attack{
		{"announce", true, 2, c.sending(new(wire.Pending), 1, 0)},
		{"trickle", true, 2, c.sending(new(wire.Pending), 300_000, 1000)},
		{"announce", false, 1, c.sending(new(wire.Bytes), 1, 0)},
		{"trickle", false, 1, c.sending(new(wire.Propose), 300_000, 1000)},
		{"stall", false, 3, c.sending(new(wire.Propose), most, 0)},
		{"stream", false, 1, c.leaveOnStream},
		{"datagram", false, 2, c.leaveAsDatagrams},
	} {
		victims := peers
		if a.onSteward {
			victims = []*testbed.Node{steward}
		}
		for _, victim := range victims {
			run := func(from net.IP) { c.attackers.Go(func() { a.run(from, victim) }) }
			if *onlyAttack == a.name {
				for i := range strangers {
					run(strangersAddress(i))
				}
			}
			for range a.weight {
				turns = append(turns, run)
			}
		}
	}
	for i := 0; i < strangers && *onlyAttack == ""; i++ {
		turns[i%len(turns)](strangersAddress(i))
	}
}

func strangersAddress(i int) net.IP { return net.IPv4(198, 18, byte(i/250), byte(1+i%250)) }

// frame returns a frame that says it has so many bytes, with the start of them.
func frame(length int, start []byte) []byte {
	return append(binary.BigEndian.AppendUint64(nil, (wire.Version<<24|uint64(length))<<32), start...)
}

var zeros = make([]byte, proof.MaxBlockBytes)

// sending returns an attack that announces 1 MiB of some kind, sends part at once, and then so many bytes a second.
func (c *crowd) sending(kind wire.Message, atOnce, perSecond int) func(net.IP, *testbed.Node) {
	return func(from net.IP, victim *testbed.Node) {
		c.withStreams(from, victim, wire.ClassOf(kind), func(s p2p.Stream) {
			s.Write(frame(proof.MaxBlockBytes, wire.Append(nil, kind)[:1]))
			if _, err := s.Write(zeros[:atOnce-1]); err == nil || os.IsTimeout(err) {
				c.trickle(s, perSecond)
			}
		})
	}
}

// trickle sends so many bytes a second, until the stream is cut off or the attack ends.
func (c *crowd) trickle(s p2p.Stream, perSecond int) {
	for open := true; open && c.ctx.Err() == nil; {
		s.Write(zeros[:perSecond])
		deadline := time.Now().Add(time.Second)
		s.SetReadDeadline(deadline)
		_, err := s.Read(make([]byte, 64))
		// Once a stream has timed out before its protocol was agreed, every read repeats that error at once.
		// It is as good as cut off. To go on would spin, and starve the honest, who share this process.
		open = err == nil || os.IsTimeout(err) && !time.Now().Before(deadline)
	}
}

// A spoiltStream has timed out for good.
type spoiltStream struct {
	p2p.Stream
	reads int
}

func (*spoiltStream) Write(b []byte) (int, error)     { return len(b), nil }
func (*spoiltStream) SetReadDeadline(time.Time) error { return nil }

func (s *spoiltStream) Read([]byte) (int, error) {
	if s.reads++; s.reads > 100 {
		return 0, io.EOF
	}
	return 0, os.ErrDeadlineExceeded
}

func TestAnAttackerDoesNotSpinOnAStreamThatHasTimedOutForGood(t *testing.T) {
	s := new(spoiltStream)
	if (&crowd{ctx: t.Context()}).trickle(s, 1000); s.reads > 100 {
		t.Error("it read again and again without waiting")
	}
}

// leaveOnStream asks for large replies, and reads a byte of them each second.
func (c *crowd) leaveOnStream(from net.IP, victim *testbed.Node) {
	c.withStreams(from, victim, wire.Read, func(s p2p.Stream) {
		_, err := s.Write(bytes.Repeat(frame(len(c.fetch), c.fetch), 4))
		for err == nil && c.pause(time.Second) {
			_, err = s.Read(make([]byte, 1))
		}
	})
}

// leaveAsDatagrams asks for a large reply, and takes one fragment of it each second.
func (c *crowd) leaveAsDatagrams(from net.IP, victim *testbed.Node) {
	to := datagram.Target{ID: victim.ID, Addr: c.relayDatagrams(from, victim, flow.Bucket{Rate: 1, Burst: 1})}
	for again := true; again; again = c.pause(time.Second / 2) {
		c.landed.Add(1)
		done := make(chan struct{})
		c.datagrams.Go(datagram.Request{To: to, Body: c.fetch, Long: true, Timeout: time.Minute, Done: func([]byte, error) { close(done) }})
		select {
		case <-done:
		case <-c.ctx.Done():
		}
	}
}

// writeSlowly is an honest stranger whose 1 MiB takes over eight seconds to send.
func (c *crowd) writeSlowly(victim *testbed.Node) {
	host, to := c.host(net.IPv4(198, 19, 0, 2), victim)
	defer host.Close()
	s, err := host.Open(to, wire.Write)
	request := wire.Append(nil, &wire.Propose{Bytes: zeros})
	for rest := frame(len(request), request); err == nil && len(rest) > 0; time.Sleep(time.Second / 10) {
		var n int
		n, err = s.Write(rest[:min(len(rest), slowLine/10)])
		rest = rest[n:]
	}
	var reply wire.Message
	for r := bufio.NewReader(s); err == nil && (reply == nil || wire.ClassOf(reply) != wire.Write); {
		header := make([]byte, 8)
		io.ReadFull(r, header)
		body := make([]byte, binary.BigEndian.Uint32(header)&0xffffff)
		io.ReadFull(r, body)
		if reply, err = wire.Decode(body); err == nil {
			err, _ = reply.(error)
		}
	}
	if _, considered := reply.(*wire.NotOpen); !considered { // the proposal names no charter
		c.t.Errorf("a write on a slow line: %v", err)
	}
}

// readSlowly is an honest stranger whose line brings 1 Mbit/s.
func (c *crowd) readSlowly(victim *testbed.Node) {
	line := flow.Bucket{Rate: slowLine / 1200, Burst: 20}
	to, done := datagram.Target{ID: victim.ID, Addr: c.relayDatagrams(net.IPv4(198, 19, 0, 3), victim, line)}, make(chan struct{})
	c.newDatagramClient().Go(datagram.Request{To: to, Body: c.fetch, Long: true, Timeout: time.Minute, Done: func(reply []byte, err error) {
		if len(reply) < proof.MaxBlockBytes {
			c.t.Errorf("a read on a slow line: %.100q, %v", reply, err)
		}
		close(done)
	}})
	<-done
}

func (c *crowd) pause(d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-c.ctx.Done():
	}
	return c.ctx.Err() == nil
}

// withStreams calls use on one stream after another, until the attack ends.
func (c *crowd) withStreams(from net.IP, victim *testbed.Node, class wire.Class, use func(p2p.Stream)) {
	host, to := c.host(from, victim)
	context.AfterFunc(c.ctx, func() { host.Close() })
	for again := true; again; again = c.pause(time.Second / 2) {
		if s, err := host.Open(to, class); err == nil {
			c.landed.Add(1)
			use(s)
			s.Close()
		}
	}
}

func addressOf(node *testbed.Node) netip.AddrPort {
	return netip.MustParseAddrPort(strings.Replace(strings.TrimPrefix(node.Addrs[0], "/ip4/"), "/tcp/", ":", 1))
}

// host returns a new identity, and a way by which its connections reach a victim from some address.
func (c *crowd) host(from net.IP, victim *testbed.Node) (*p2p.Host, proof.Contact) {
	host, err := p2p.New(p2p.Config{Identity: proof.NewSecret(), Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		panic(err)
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: from})
	if err != nil {
		panic(err)
	}
	c.t.Cleanup(func() { listener.Close() })
	splice := func(to, from net.Conn) {
		io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{from}, make([]byte, 16<<10)) // without a pipe for each
		to.Close()
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.DialTCP("tcp", &net.TCPAddr{IP: from}, net.TCPAddrFromAddrPort(addressOf(victim))); err == nil {
				go splice(near, far)
				go splice(far, near)
			}
		}
	}()
	return host, proof.Contact{ID: victim.ID, Addrs: []string{fmt.Sprintf("/ip4/%v/tcp/%d", from, listener.Addr().(*net.TCPAddr).Port)}}
}

// relayDatagrams returns a way to a victim from some address, on which each full packet of a reply needs a token.
func (c *crowd) relayDatagrams(from net.IP, victim *testbed.Node, line flow.Bucket) netip.AddrPort {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: from})
	if err != nil {
		panic(err)
	}
	c.t.Cleanup(func() { conn.Close() })
	go func() {
		var caller netip.AddrPort
		for packet, server := make([]byte, 1500), addressOf(victim); ; {
			size, sender, err := conn.ReadFromUDPAddrPort(packet)
			switch {
			case err != nil:
				return
			case sender != server:
				caller = sender
				conn.WriteToUDPAddrPort(packet[:size], server)
			case size < 1000 || line.Take(time.Now(), 1):
				conn.WriteToUDPAddrPort(packet[:size], caller)
			}
		}
	}()
	return netip.MustParseAddrPort(conn.LocalAddr().String())
}
