package s3

import (
	"encoding/xml"
	"io"
	"net"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/gofiber/fiber/v3"
)

func TestALongCallAnswersEarlyAndAShortOneWithItsOwnStatus(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	app, heard := fiber.New(), make(chan struct{})
	app.Use(handle)
	app.Get("/maps/:kind", func(c fiber.Ctx) error {
		if x := exchangeOf(c.RequestCtx()); c.Params("kind") == "long" {
			x.early.start(x.conn, time.Millisecond, "v1")
			<-heard
		} else {
			x.early.start(x.conn, time.Hour, "v1")
		}
		return c.Status(http.StatusConflict).SendString(xml.Header + "<Error/>")
	})
	go app.Listener(listener, fiber.ListenConfig{DisableStartupMessage: true})
	defer app.Shutdown()

	for kind, want := range map[string]string{"long": `^200 OK v1 <\?xml[^<]*\n +<Error/>$`, "short": `^409 Conflict  <\?xml[^<]*\n<Error/>$`} {
		reply, err := http.Get("http://" + listener.Addr().String() + "/maps/" + kind)
		if err != nil {
			t.Fatal(err)
		} else if kind == "long" {
			close(heard)
		}
		body, err := io.ReadAll(reply.Body)
		if got := reply.Status + " " + reply.Header.Get("X-Amz-Version-Id") + " " + string(body); err != nil || !regexp.MustCompile(want).MatchString(got) {
			t.Errorf("a %s call gives %q, %v", kind, got, err)
		}
	}
}
