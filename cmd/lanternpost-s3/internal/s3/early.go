package s3

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http/httputil"
	"time"

	"github.com/gofiber/fiber/v3"
)

// earlyAfter is how long a copy or a completion may be silent. The SDKs give up after 30 to 60 s.
const earlyAfter = 25 * time.Second

// An earlyReply keeps the client of a long call waiting, as S3 does: it sends a 200 and then spaces. The result follows, and may be an error.
type earlyReply struct {
	chunked bool
	stop    chan struct{}
	body    chan io.Writer // has nil if nothing was sent
}

// start begins the reply after a silence, unless it has ended by then. A version id, if there is one, goes in its header. Only the first call counts.
func (e *earlyReply) start(conn net.Conn, silence time.Duration, version string) {
	if e.stop != nil {
		return
	}
	e.stop, e.body = make(chan struct{}), make(chan io.Writer, 1)
	head := "HTTP/1.1 200 OK\r\nContent-Type: application/xml\r\nConnection: close\r\nX-Accel-Buffering: no\r\n"
	if version != "" {
		head += "x-amz-version-id: " + version + "\r\n"
	}
	to := io.Writer(conn)
	if e.chunked {
		head, to = head+"Transfer-Encoding: chunked\r\n", httputil.NewChunkedWriter(conn)
	}
	go func() { // a write fails only if the client has gone, which ends the call
		var body io.Writer
		defer func() { e.body <- body }()
		for pause := silence; ; pause = silence / 5 {
			select {
			case <-e.stop:
				return
			case <-time.After(pause):
			}
			if body == nil {
				fmt.Fprint(conn, head, "\r\n")
				body = to
				fmt.Fprint(body, xml.Header)
			}
			fmt.Fprint(body, " ")
		}
	}()
}

// end sends the front end's result as the rest of the reply, and reports whether one had been begun.
func (e *earlyReply) end(c fiber.Ctx) bool {
	if e.stop == nil {
		return false
	}
	close(e.stop)
	body := <-e.body
	if body == nil {
		return false
	}
	_, _ = body.Write(bytes.TrimPrefix(c.Response().Body(), []byte(xml.Header)))
	if e.chunked {
		fmt.Fprint(c.RequestCtx().Conn(), "0\r\n\r\n")
	}
	c.RequestCtx().HijackSetNoResponse(true)
	c.RequestCtx().Hijack(func(net.Conn) {})
	return true
}
