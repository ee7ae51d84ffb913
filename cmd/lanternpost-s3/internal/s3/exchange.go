package s3

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// An exchange is what the back end needs of a request and its connection, and the front end does not pass on.
type exchange struct {
	request             fiber.Ctx // it is reused once the request is answered
	conn                net.Conn
	moved               map[string]string // the headers that stand in its query
	signed              bool              // its signature has been found right
	receipt, versioning bool              // it has that query
	encodesKeys         bool              // it has asked for encoding-type=url

	reference    string // if it is set, it stands in the reply for the start of a character reference
	markers      []bool // for each entry of a listing of versions, in order, whether it is a delete marker
	stopWatching func()
	early        earlyReply
}

type exchangeKey struct{}

func exchangeOf(ctx context.Context) *exchange { return ctx.Value(exchangeKey{}).(*exchange) }

// handle comes before and after the front end.
func handle(c fiber.Ctx) error {
	query := c.Request().URI().QueryArgs()
	x := &exchange{
		request: c, conn: c.RequestCtx().Conn(), moved: make(map[string]string),
		receipt: query.Has("receipt"), versioning: query.Has("versioning"), encodesKeys: len(query.Peek("encoding-type")) > 0,
	}
	x.early.chunked = c.Request().Header.IsHTTP11()
	c.Locals(exchangeKey{}, x)
	defer x.end(c)
	path, err := url.PathUnescape(string(c.Request().URI().PathOriginal()))
	if err != nil {
		return c.Next() // which refuses it
	} else if err = x.checkCall(path); err == nil {
		err = x.guardPayload()
	}
	if refusal, ok := errors.AsType[s3err.S3Error](err); ok {
		c.Response().Header.SetContentType(fiber.MIMEApplicationXML)
		return c.Status(refusal.StatusCode()).Send(refusal.XMLBody(utils.EnsureRequestIDs(c)))
	} else if err != nil {
		return err
	}
	return c.Next()
}

// noteSignature does what must wait for the front end to find a request's signature right. Before that it does nothing.
func (x *exchange) noteSignature() {
	if x.signed || !utils.ContextKeySignature.IsSet(x.request) {
		return
	}
	x.signed = true
	x.restoreHeaders()
	if c, ok := x.conn.(*conn); ok {
		c.keep()
	}
}

func (x *exchange) end(c fiber.Ctx) {
	counted, isCounted := x.conn.(*conn)
	if isCounted && x.signed {
		defer counted.handled.Store(true)
	}
	if len(x.markers) > 0 && c.Response().StatusCode() == http.StatusOK {
		c.Response().SetBody(interleave(c.Response().Body(), x.markers))
	}
	if x.stopWatching != nil {
		x.stopWatching()
	}
	if x.reference != "" {
		c.Response().SetBody(bytes.ReplaceAll(c.Response().Body(), []byte(x.reference), []byte("&#x")))
	}
	if x.early.end(c) || c.Response().StatusCode() < http.StatusBadRequest {
		return
	} else if x.signed || !isCounted {
		x.drain(c)
	} else if counted.all.strangers.TryAcquire(1) {
		defer counted.all.strangers.Release(1)
		x.drain(c)
	}
}

const (
	// These bound the wait for the rest of a body that has been refused.
	drainPause, drainTime = 2 * time.Second, time.Minute
	// watchPeriod is how often a change looks whether its client is still there.
	watchPeriod = 100 * time.Millisecond
)

// drain discards the rest of a body. To hang up instead would have a proxy, or the client, report a broken connection in place of the refusal.
func (x *exchange) drain(c fiber.Ctx) {
	body, ok := utils.ContextKeyBodyStream.Get(c).(io.Reader)
	if !ok || c.Request().BodyStream() == nil {
		return
	}
	defer x.conn.SetReadDeadline(time.Time{})
	buffer := make([]byte, 32<<10)
	for began := time.Now(); time.Since(began) < drainTime && x.conn.SetReadDeadline(time.Now().Add(drainPause)) == nil; {
		if _, err := body.Read(buffer); err != nil {
			return
		}
	}
}

var errClientGone = errors.New("the client has gone")

// serving returns the gateway for a request that changes something. Its calls end if the client hangs up, and it then saves nothing more.
// That client has been told of no success, and may since have written something else.
func (g *gateway) serving(request context.Context) *gateway {
	x := exchangeOf(request)
	x.noteSignature()
	// A write goes on reaching the slower members after its answer, so this context ends in no other case.
	ctx, cancel := context.WithCancelCause(context.Background())
	signature, _ := utils.ContextKeySignature.Get(x.request).(auth.Signature)
	served := &gateway{shared: g.shared, ctx: ctx, signedAt: signature.SigningTime, isAwaited: func() error {
		if hasHungUp(x.conn) {
			cancel(errClientGone)
		}
		return context.Cause(ctx)
	}}
	done := make(chan struct{})
	x.stopWatching = func() { close(done) }
	go func() {
		ticks := time.NewTicker(watchPeriod)
		defer ticks.Stop()
		for {
			select {
			case <-done:
				return
			case <-ticks.C:
				_ = served.isAwaited()
			}
		}
	}()
	return served
}

func isInXML(r rune) bool {
	return r >= ' ' && r != 0xfffe && r != 0xffff || r == '\t' || r == '\n' || r == '\r'
}

// listed returns a key as it must be handed to the front end for a listing. Go's encoder would put U+FFFD for a character that XML cannot carry,
// and so name another key. S3 sends a reference, at which a client either understands it, or fails and asks again with encoding-type=url.
func (x *exchange) listed(key *string) *string {
	if key == nil || x.encodesKeys || !strings.ContainsFunc(*key, func(r rune) bool { return !isInXML(r) }) {
		return key
	} else if x.reference == "" {
		x.reference = rand.Text()
	}
	var text strings.Builder
	for _, r := range *key {
		if isInXML(r) {
			text.WriteRune(r)
		} else {
			fmt.Fprintf(&text, "%s%x;", x.reference, r)
		}
	}
	return new(text.String())
}

func (x *exchange) listedPrefixes(prefixes []string) (list []types.CommonPrefix) {
	for _, prefix := range prefixes {
		list = append(list, types.CommonPrefix{Prefix: x.listed(&prefix)})
	}
	return list
}

// echoed returns a key for a reply that only repeats it, and has no other encoding. One that XML cannot carry is left out.
func echoed(key string) string {
	if strings.ContainsFunc(key, func(r rune) bool { return !isInXML(r) }) {
		return ""
	}
	return key
}
