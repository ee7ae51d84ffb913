package liar

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"lanternpost.org/lanternpost/internal/transport/datagram"
	"lanternpost.org/lanternpost/internal/transport/direct"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	// A volley of datagrams leaves in one system call, and one of frames in one write.
	volleyShots = 50
	udpSegment  = 103 // Linux's socket option for the first
	// Each victim is dialled by a stranger so often, who stays until it has been unread for as long.
	strangerGap = 10 * time.Millisecond
	// A stream gets the same rounds over and over, so there must be more than a victim reads before it objects.
	framesBytes = 256 << 10
)

// A siege is a flood by an attacker who has not kept to the shipped transport. It waits for no
// reply, and builds its packets once. It attacks every fellow member in four ways at once:
// by stream and by datagram, each as itself and under ever-new identities.
//
// Streams take what they will, and always have more waiting. Datagrams go at the flood's rate,
// regardless. No proof fits in one, so each has as much of a proof as it holds.
type siege struct {
	*Flooder
	Flood
	datagrams, written, dials, handshakes atomic.Uint64
}

func (f *Flooder) besiege(ctx context.Context, flood Flood) error {
	victims := make(map[proof.Key]Target)
	for _, t := range f.Targets() {
		for _, v := range t.Victims {
			victims[v.ID] = Target{t.Proof, []proof.Contact{v}}
		}
	}
	s, began := &siege{Flooder: f, Flood: flood}, time.Now()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var guns sync.WaitGroup
	for id, t := range victims {
		addr, err := manet.ToNetAddr(ma.StringCast(t.Victims[0].Addrs[0]))
		if err != nil {
			return err
		}
		to := datagram.Target{ID: id, Addr: addr.(*net.TCPAddr).AddrPort()}
		frames, count := s.frames(t.Proof)
		request := frames[8:][:datagram.MaxRequestBytes]
		for _, stranger := range []bool{false, true} {
			guns.Go(func() { s.streams(ctx, to, stranger, frames, count) })
			guns.Go(func() { stop(s.volleys(ctx, to, stranger, request, float64(flood.Rate)/float64(2*len(victims)))) })
		}
	}
	guns.Wait()
	rate := func(n *atomic.Uint64) int { return int(float64(n.Load()) / time.Since(began).Seconds()) }
	f.Log.Info("the siege has ended", "proofs", flood.Proofs, "victims", len(victims), "datagrams_per_s", rate(&s.datagrams),
		"proofs_written_per_s", rate(&s.written), "dials_per_s", rate(&s.dials), "handshakes_per_s", rate(&s.handshakes))
	if err := context.Cause(ctx); err != context.Canceled {
		return err
	}
	return nil
}

// frames returns some rounds, as they go on a stream.
func (s *siege) frames(sound *proof.Proof) (frames []byte, count int) {
	for ; len(frames) < framesBytes; count++ {
		round := wire.Append(nil, s.Proofs.forge(sound, rand.Uint64N(1<<32)))
		frames = binary.BigEndian.AppendUint32(frames, wire.Version<<24|uint32(len(round)))
		frames = append(binary.BigEndian.AppendUint32(frames, uint32(count)), round...)
	}
	return frames, count
}

// guise returns an identity, and an address to attack from.
func (s *siege) guise(stranger bool) (proof.Secret, net.IP) {
	ip := s.From.Masked().Addr()
	if !stranger {
		return s.Identity, ip.AsSlice()
	}
	for range rand.IntN(1 << (ip.BitLen() - s.From.Bits())) {
		ip = ip.Next()
	}
	return proof.NewSecret(), ip.AsSlice()
}

// streams keeps a victim's stream full, and dials again whenever it ends.
func (s *siege) streams(ctx context.Context, to datagram.Target, stranger bool, frames []byte, count int) {
	for tick := time.Tick(strangerGap); ctx.Err() == nil; <-tick {
		secret, ip := s.guise(stranger)
		s.dials.Add(1)
		c, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: ip}}).DialContext(ctx, "tcp", to.Addr.String())
		if err != nil {
			continue
		}
		c.(*net.TCPConn).SetLinger(0)
		c.(*net.TCPConn).SetWriteBuffer(framesBytes) // so that what counts as written has nearly all left
		disown := context.AfterFunc(ctx, func() { c.Close() })
		if conn, err := shakeHands(c, secret, to.ID); err == nil {
			s.handshakes.Add(1)
			go s.countReplies(conn)
			for ; err == nil; _, err = conn.Write(frames) {
				s.written.Add(uint64(count))
				if stranger {
					c.SetWriteDeadline(time.Now().Add(strangerGap))
				}
			}
		}
		disown()
		c.Close()
	}
}

func shakeHands(c net.Conn, secret proof.Secret, to proof.Key) (*direct.Conn, error) {
	identity, err := direct.NewIdentity(secret)
	if err != nil {
		return nil, err
	}
	return identity.Call(c, to, "/lanternpost/"+wire.Write.String())
}

func (s *siege) countReplies(conn io.Reader) {
	if s.Proofs == Oversized {
		s.Delivered.Add(1) // the answer to that is to hang up
	}
	for r, header := bufio.NewReader(conn), make([]byte, 8); ; s.Delivered.Add(1) {
		if _, err := io.ReadFull(r, header); err != nil {
			return
		}
		r.Discard(int(binary.BigEndian.Uint32(header) & 0xffffff))
	}
}

// volleys sends a victim so many datagrams a second. A stranger has a new identity for each
// volley, and names yet another in every second packet, which the victim cannot know to be false.
func (s *siege) volleys(ctx context.Context, to datagram.Target, stranger bool, request []byte, rate float64) error {
	conn, volley, err := s.load(to, stranger, request)
	if err != nil {
		return err
	}
	for began, sent := time.Now(), 0; ctx.Err() == nil; sent += volleyShots {
		time.Sleep(time.Until(began.Add(time.Duration(float64(sent) / rate * float64(time.Second)))))
		if stranger {
			conn.Close()
			if conn, volley, err = s.load(to, stranger, request); err != nil {
				return err
			}
		}
		if _, err := conn.WriteToUDPAddrPort(volley, to.Addr); err == nil {
			s.datagrams.Add(volleyShots)
		}
	}
	return conn.Close()
}

// load returns a socket and a volley for it. It gets a sealed request by having a client send that to the socket.
func (s *siege) load(to datagram.Target, stranger bool, request []byte) (_ *net.UDPConn, volley []byte, err error) {
	secret, ip := s.guise(stranger)
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: ip})
	if err != nil {
		return nil, nil, fmt.Errorf("%w; try: ip route add local %v dev lo", err, s.From)
	}
	client, err := datagram.NewClient(datagram.NewKeyring(s.Network, secret, 1))
	if err != nil {
		return nil, nil, err
	}
	defer client.Close()
	to.Addr = netip.MustParseAddrPort(conn.LocalAddr().String())
	client.Go(datagram.Request{To: to, Body: request, Timeout: shotTimeout, Done: func([]byte, error) {}})
	packet := make([]byte, 1500)
	conn.SetReadDeadline(time.Now().Add(shotTimeout))
	size, err := conn.Read(packet)
	if err != nil {
		return nil, nil, err
	}
	volley = bytes.Repeat(packet[:size], volleyShots)
	for i := 1; stranger && i < volleyShots; i += 2 {
		binary.BigEndian.PutUint64(volley[i*size+1:], rand.Uint64())
	}
	raw, err := conn.SyscallConn()
	if err == nil {
		raw.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_UDP, udpSegment, size) })
	}
	return conn, volley, err
}
