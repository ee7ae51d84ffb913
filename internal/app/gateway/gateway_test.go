package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/proof"
)

func TestIdleConnectionsShutNobodyOut(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go Server{}.Serve(t.Context(), l, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for i := range maxConnections + 10 {
		conn, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(30 * time.Second)) // before the first would time out
		fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
		if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
			t.Fatalf("connection %d: %v", i, err)
		}
	}
}

// To a process that has been paused, the deadline seems to have passed before the request came.
func TestARequestThatIsWaitingWhenItsDeadlineIsNoticedIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		conn := &conn{Conn: far, crowded: new(atomic.Bool)}
		conn.SetReadDeadline(time.Now().Add(time.Second))
		go fmt.Fprint(near, "GET")
		time.Sleep(time.Minute)
		if n, err := conn.Read(make([]byte, 8)); n != 3 {
			t.Errorf("read %d bytes: %v", n, err)
		}
		if _, err := conn.Read(make([]byte, 8)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a caller that sends no more: %v", err)
		}
	})
}

// pipes is a listener that works on synctest's clock.
type pipes chan net.Conn

func (p pipes) Addr() net.Addr { return new(net.TCPAddr) }
func (p pipes) Close() error   { close(p); return nil }

func (p pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) send(request string) net.Conn {
	near, far := net.Pipe()
	p <- far
	fmt.Fprint(near, request)
	return near
}

func TestACallerThatStallsLosesItsPlaceAndASlowOneDoesNot(t *testing.T) {
	const get, parts, partBytes = "GET / HTTP/1.1\r\nHost: localhost\r\n", 8, 32 << 10
	synctest.Test(t, func(t *testing.T) {
		l := make(pipes)
		t.Cleanup(func() { time.Sleep(2 * shutdownGrace) })
		go Server{}.Serve(t.Context(), l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for i := 0; i < parts && r.Context().Err() == nil; i++ {
				w.Write(make([]byte, partBytes))
			}
		}))
		deaf, mute := l.send(get+"\r\n"), l.send(get+"Content-Length: 1\r\n\r\n")
		reply, err := http.ReadResponse(bufio.NewReader(l.send(get+"\r\n")), nil)
		for i := 0; i < parts && err == nil; i++ {
			time.Sleep(stallLimit / 2)
			_, err = io.CopyN(io.Discard, reply.Body, partBytes)
		}
		if err != nil {
			t.Errorf("a slow download: %v", err)
		}
		time.Sleep(stallLimit)
		for name, conn := range map[string]net.Conn{"never reads": deaf, "never sends its body": mute} {
			if err := conn.SetDeadline(time.Time{}); err == nil { // which fails once either end is closed
				t.Errorf("a caller that %s is still connected", name)
			}
		}
	})
}

func TestASlowReadIsNotHungUpOnForABodyThatItsCallerSentInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := make(pipes)
		t.Cleanup(func() { time.Sleep(2 * shutdownGrace) })
		go Server{}.Serve(t.Context(), l, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(2 * strangerLimit) }))
		conn := l.send("GET / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n")
		go func() {
			fmt.Fprint(conn, "a")
			time.Sleep(2 * idleGrace)
			fmt.Fprint(conn, "b")
		}()
		if reply, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || reply.Close {
			t.Errorf("the server hangs up on unread bytes: %v", err)
		}
		late := l.send("GET / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n")
		if reply, err := http.ReadResponse(bufio.NewReader(late), nil); err != nil || reply.StatusCode != http.StatusRequestTimeout {
			t.Errorf("a caller that is late with its body is told %v, %v", reply, err)
		}
		time.Sleep(strangerLimit)
	})
}

// serveBothWays runs a test against a server that reads each body, in plain HTTP and over TLS.
func serveBothWays(t *testing.T, test func(t *testing.T, connect func() net.Conn)) {
	example := httptest.NewTLSServer(nil)
	example.Close()
	for name, config := range map[string]*tls.Config{"plain": nil, "TLS": {Certificates: example.TLS.Certificates, SessionTicketsDisabled: true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := make(pipes)
				t.Cleanup(func() { time.Sleep(2 * time.Minute) })
				go Server{TLS: config}.Serve(t.Context(), l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if _, err := io.Copy(io.Discard, r.Body); err != nil {
						w.WriteHeader(http.StatusBadRequest)
					}
				}))
				ended, end := context.WithCancel(context.Background())
				defer end()
				test(t, func() net.Conn {
					near, far := net.Pipe()
					context.AfterFunc(ended, func() { near.Close() }) // or the server would wait to say goodbye in TLS
					if l <- far; config == nil {
						return near
					}
					secure := tls.Client(near, &tls.Config{InsecureSkipVerify: true})
					if err := secure.Handshake(); err != nil {
						t.Fatal(err)
					}
					return secure
				})
			})
		})
	}
}

// A client dials for a request, finds another connection free first, and keeps the new one for later.
func TestASpareConnectionHasTheWholeTimeForItsFirstRequest(t *testing.T) {
	serveBothWays(t, func(t *testing.T, connect func() net.Conn) {
		for _, method := range []string{http.MethodGet, http.MethodPut} {
			for _, kept := range []time.Duration{0, strangerLimit + idleGrace/2, 2 * strangerLimit, time.Minute - time.Second} {
				conn := connect()
				time.Sleep(kept)
				fmt.Fprint(conn, method, " / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n")
				time.Sleep(strangerLimit - time.Second)
				go fmt.Fprint(conn, "a")
				if reply, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || reply.StatusCode != http.StatusOK {
					t.Errorf("%s on a connection that was kept for %v: %v, %v", method, kept, reply, err)
				}
			}
		}
	})
}

func TestANewConnectionCannotBeHeldForLong(t *testing.T) {
	serveBothWays(t, func(t *testing.T, connect func() net.Conn) {
		for start, limit := range map[string]time.Duration{
			"":                      time.Minute,
			"GET / HTTP/1.1\r\nA: ": strangerLimit,
			"GET / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1000000000\r\n\r\n": strangerLimit,
		} {
			conn, began := connect(), time.Now()
			go func() {
				for next := start; next != ""; next = "a" {
					if _, err := fmt.Fprint(conn, next); err != nil {
						return
					}
					time.Sleep(idleGrace / 3)
				}
			}()
			if io.Copy(io.Discard, conn); time.Since(began) > limit+2*idleGrace {
				t.Errorf("a caller that began with %q was kept for %v", start, time.Since(began))
			}
		}
	})
}

func TestStrangersWhoNeverSpeakCannotKeepOthersOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := make(pipes)
		t.Cleanup(func() { time.Sleep(2 * shutdownGrace) })
		go Server{}.Serve(t.Context(), l, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		for range maxConnections {
			_, far := net.Pipe()
			l <- far
		}
		start := time.Now()
		reader, _ := l.ask("192.0.2.1")
		if _, err := http.ReadResponse(bufio.NewReader(reader), nil); err != nil || time.Since(start) > strangerLimit+idleGrace {
			t.Errorf("a newcomer waited %v: %v", time.Since(start), err)
		}
	})
}

// Each is silent until just before it would be closed, and then sends a head whose body never comes.
func TestStrangersWhoSpeakLateCannotKeepOthersOutForLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := make(pipes)
		t.Cleanup(func() { time.Sleep(2 * time.Minute) })
		go Server{}.Serve(t.Context(), l, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		for range maxConnections {
			near, far := net.Pipe()
			l <- far
			go func() {
				time.Sleep(strangerLimit - idleGrace/10)
				fmt.Fprint(near, "GET / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n")
				io.Copy(io.Discard, near)
			}()
		}
		start := time.Now()
		reader, _ := l.ask("192.0.2.1")
		if _, err := http.ReadResponse(bufio.NewReader(reader), nil); err != nil || time.Since(start) > strangerLimit+2*idleGrace {
			t.Errorf("a newcomer waited %v: %v", time.Since(start), err)
		}
	})
}

func TestAReadWithALargeBodyIsNotHungUpOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := make(pipes)
		t.Cleanup(func() { time.Sleep(2 * shutdownGrace) })
		go Server{}.Serve(t.Context(), l, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		conn := l.send(fmt.Sprintf("GET / HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n", proof.MaxBlockBytes))
		go conn.Write(make([]byte, proof.MaxBlockBytes))
		if reply, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || reply.Close {
			t.Errorf("the server hangs up on unread bytes: %v", err)
		}
	})
}

type from struct {
	net.Conn
	address string
}

func (c from) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(c.address), 1))
}

// ask sends a request from an address, and reads none of the reply.
func (p pipes) ask(address string) (net.Conn, error) {
	near, far := net.Pipe()
	p <- from{far, address}
	_, err := fmt.Fprint(near, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
	return near, err
}

func TestStrangersWhoNeverReadCannotKeepOthersOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perAddress = 64
		l := make(pipes)
		t.Cleanup(func() { time.Sleep(2 * shutdownGrace) })
		go Server{PerAddress: perAddress}.Serve(t.Context(), l, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		for i := range maxConnections {
			if _, err := l.ask(fmt.Sprintf("2001:db8:%d::%d", i/perAddress, i)); err != nil {
				t.Fatalf("connection %d: %v", i, err)
			}
			if i == perAddress {
				if _, err := l.ask("2001:db8:0:1::1"); err == nil {
					t.Error("one site got more than its share")
				}
			}
		}
		start := time.Now()
		reader, _ := l.ask("192.0.2.1")
		if _, err := http.ReadResponse(bufio.NewReader(reader), nil); err != nil || time.Since(start) > strangerLimit+idleGrace {
			t.Errorf("a newcomer waited %v: %v", time.Since(start), err)
		}
	})
}

func TestAReaderJoinsOnlyAReadThatHasYetToBegin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reads atomic.Uint64
		h := newHeads(func(headKey) (*archive.Folder, error) {
			seq := reads.Add(1)
			time.Sleep(50 * time.Millisecond)
			return &archive.Folder{Block: &client.Block{Revision: proof.Revision{Seq: seq}}}, nil
		})
		var readers sync.WaitGroup
		for range 1000 {
			synctest.Wait()
			before, start, read := reads.Load(), time.Now(), h.join(headKey{name: "maps"})
			readers.Go(func() {
				if f, _ := read.wait(); f.Block.Revision.Seq <= before || time.Since(start) > 50*time.Millisecond+querySpacing {
					t.Errorf("after %d reads, a reader got read %d in %v", before, f.Block.Revision.Seq, time.Since(start))
				}
			})
			time.Sleep(querySpacing / 20)
		}
		if readers.Wait(); reads.Load() > 51 || len(h.next) > 0 {
			t.Errorf("it took %d reads, and %d keys are left", reads.Load(), len(h.next))
		}
	})
}

func TestOnlyAddressesAndAllowedNamesAreServed(t *testing.T) {
	h := Server{Hosts: []string{"archive.example:443", ":8640", "*.library.example"}}.checkHost(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for want, hosts := range map[int][]string{
		http.StatusOK:        {"127.0.0.1:8640", "[::1]:8640", "192.0.2.7", "LocalHost:8640", "Archive.Example.", "archive.example:8080", "maps.library.example"},
		http.StatusForbidden: {"evil.example", "evil.example:8640", "127.0.0.1.evil.example", "localhost.evil.example", "evil.archive.example", "library.example", "a.b.library.example"},
	} {
		for _, host := range hosts {
			reply, request := httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil)
			request.Host = host
			request.Header.Set("X-Forwarded-Host", "localhost")
			if h.ServeHTTP(reply, request); reply.Code != want {
				t.Errorf("%s: status %d, want %d", host, reply.Code, want)
			}
		}
	}
}

// A stranger can have any request refused, by naming a floor that no member reaches.
func TestStrangersCannotFillTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		h := New(Config{
			Client: func(proof.Key) (*client.Client, error) { return nil, client.ErrRefused },
			Pages:  http.NotFoundHandler(), Metrics: prometheus.NewRegistry(), Log: slog.New(slog.NewTextHandler(&log, nil)),
		})
		request := httptest.NewRequest(http.MethodGet, filesPrefix+proof.Key{1}.String()+"/"+strings.Repeat("a", 60_000), nil)
		for range 1000 {
			h.ServeHTTP(httptest.NewRecorder(), request)
			time.Sleep(10 * time.Millisecond)
		}
		if lines := strings.Count(log.String(), "\n"); lines == 0 || log.Len() > 100_000 {
			t.Errorf("in ten seconds the log took %d lines and %d bytes", lines, log.Len())
		}
	})
}

// Lists, reads of a manifest and cached files are shared by archive, so one collection must not have many.
func TestEverySpellingOfACollectionHasTheSameArchive(t *testing.T) {
	g := &gateway{archives: recent.New[string, *archive.Archive](maxCollections)}
	g.Client = func(proof.Key) (*client.Client, error) { return new(client.Client), nil }
	id := proof.Key{0xab}.String()
	lower, err := g.archive(id)
	if upper, _ := g.archive(strings.ToUpper(id)); err != nil || lower != upper {
		t.Errorf("it has two: %v", err)
	}
}

// In HTTP/1.0, which a proxy may speak, a page of unknown length ends when the connection does. And a browser shows whatever has come.
func TestAListingThatIsCutShortSaysSo(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		walks := 0
		sendListing(w, r, "letters/", func(page listing) error {
			for i := range 1000 {
				page.add(row{Name: fmt.Sprint(i), Link: link(fmt.Sprint(i))})
			}
			if walks++; walks == 1 {
				return nil
			}
			return client.ErrRefused
		})
	}))
	defer server.Close()
	for _, version := range []string{"1.0", "1.1"} {
		c, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		fmt.Fprintf(c, "GET / HTTP/%s\r\nHost: localhost\r\n\r\n", version)
		reply, err := http.ReadResponse(bufio.NewReader(c), nil)
		if err != nil {
			t.Fatal(err)
		}
		if body, err := io.ReadAll(reply.Body); !strings.Contains(string(body), "cut short") || err == nil {
			t.Errorf("HTTP/%s: %s, and the page ends with %q and the error %v", version, reply.Status, body[len(body)-40:], err)
		}
	}
}

// Many clients send all of a body before they look for a reply, and report only the error of sending if that fails.
func TestARefusedWriteHearsItsStatusHoweverLargeItsBody(t *testing.T) {
	const (
		block = blocksPrefix + "ab00000000000000000000000000000000000000000000000000000000000000/maps"
		token = "Host: localhost\r\nAuthorization: Bearer secret"
		size  = 3 * proof.MaxBlockBytes
	)
	body := strings.Repeat("x", size)
	counted := fmt.Sprintf("Content-Length: %d\r\n\r\n", size)
	chunked := fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", size, body)
	for _, c := range []struct {
		path, headers, rest string
		want                int
	}{
		{block, "Host: localhost", counted + body, http.StatusUnauthorized},
		{block, "Host: localhost\r\nConnection: close", counted + body, http.StatusUnauthorized},
		{block, "Host: localhost", chunked, http.StatusUnauthorized},
		{block, "Host: elsewhere.example", counted + body, http.StatusForbidden},
		{filesPrefix + "maps", token, counted + body, http.StatusMethodNotAllowed},
		{"/maps", token, counted + body, http.StatusMethodNotAllowed},
		{block, token, counted + body, http.StatusRequestEntityTooLarge},
		{block, token, chunked, http.StatusRequestEntityTooLarge},
		// A caller that waits before it sends its body has the whole reply at once.
		{block, token, counted, http.StatusRequestEntityTooLarge},
		{block, token + "\r\nExpect: 100-continue", counted, http.StatusRequestEntityTooLarge},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := make(pipes)
			t.Cleanup(func() { time.Sleep(2 * shutdownGrace) })
			go Server{}.Serve(t.Context(), l, New(Config{
				Client: func(proof.Key) (*client.Client, error) { return new(client.Client), nil },
				Token:  "secret", Pages: http.NotFoundHandler(), Metrics: prometheus.NewRegistry(),
			}))
			conn, start, sent := l.send(""), time.Now(), make(chan error, 1)
			defer conn.Close()
			go func() {
				_, err := fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\n%s\r\n%s", c.path, c.headers, c.rest)
				sent <- err
			}()
			reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err == nil {
				_, err = io.ReadAll(reply.Body)
			}
			if err = errors.Join(err, <-sent); err != nil || reply.StatusCode != c.want || time.Since(start) > 0 {
				t.Errorf("%s with %q and %.25q: after %v, %v and the reply %v", c.path, c.headers, c.rest, time.Since(start), err, reply)
			}
		})
	}
}

func TestARefusedWriteCannotHoldItsConnectionWithAnEndlessBody(t *testing.T) {
	for token, limit := range map[string]time.Duration{"wrong": strangerLimit, "secret": stallLimit} {
		synctest.Test(t, func(t *testing.T) {
			l := make(pipes)
			t.Cleanup(func() { time.Sleep(2 * shutdownGrace) })
			go Server{}.Serve(t.Context(), l, New(Config{
				Client: func(proof.Key) (*client.Client, error) { return new(client.Client), nil },
				Token:  "secret", Pages: http.NotFoundHandler(), Metrics: prometheus.NewRegistry(),
			}))
			conn := l.send(fmt.Sprintf("PUT %s%v/maps HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n\r\n", blocksPrefix, proof.Key{1}, token))
			go io.Copy(io.Discard, conn)
			part := fmt.Appendf(nil, "%x\r\n%s\r\n", 100_000, make([]byte, 100_000))
			for start := time.Now(); ; time.Sleep(idleGrace / 3) {
				if _, err := conn.Write(part); err != nil {
					return
				} else if time.Since(start) > limit+2*idleGrace {
					t.Fatalf("with the token %q it is still connected after %v", token, time.Since(start))
				}
			}
		})
	}
}

// A refusal ends the search, so a link must not lead through a name that its listing did not need.
func TestALinkWithADotIsFirstReadAsItsListingWas(t *testing.T) {
	for path, want := range map[string]split{"logs/./12:00.txt": {name: "logs", path: "12:00.txt"}, "./12:00/log": {name: "12:00", path: "log"}} {
		splits := splitsOf(strings.Split(path, "/"))
		if splits[0] != want || splits[len(splits)-1] != (split{name: path}) {
			t.Errorf("%s is read as %+v", path, splits)
		}
	}
}
