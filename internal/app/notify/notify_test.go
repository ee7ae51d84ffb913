package notify

import (
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/textproto"
	"strings"
	"testing"
)

var news = Message{"A loss", "maps/peru is lost\n.\nRCPT TO:<thief@example.org>", map[string]int{"lost": 1}}

func send(t *testing.T, address string) error {
	target, err := Parse(address)
	if err != nil {
		t.Fatal(err)
	}
	return target.Send(t.Context(), news)
}

// mailServer takes one connection, and refuses the commands that begin with some text. It gives what it has heard, with the letter in braces.
func mailServer(t *testing.T, refused string) (address string, heard chan string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	heard = make(chan string, 1)
	go func() {
		var all string
		defer func() { heard <- all }()
		conn, err := l.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		c := textproto.NewConn(conn)
		for reply := "220 ready"; c.PrintfLine("%s", reply) == nil; {
			line, err := c.ReadLine()
			all, reply = all+line+"\n", "250 done"
			switch verb, _, _ := strings.Cut(line, " "); {
			case err != nil:
				return
			case verb == refused:
				reply = "550 no"
			case verb == "EHLO":
				reply = "250-here\r\n250 AUTH PLAIN"
			case verb == "AUTH":
				reply = "235 welcome"
			case verb == "QUIT":
				reply = "221 goodbye"
			case verb == "DATA" && c.PrintfLine("354 go on") == nil:
				letter, _ := c.ReadDotBytes()
				all += fmt.Sprintf("{%s}", letter)
			}
		}
	}()
	return l.Addr().String(), heard
}

func TestMailIsSentOnlyIfTheServerTakesIt(t *testing.T) {
	const query = "?from=watch@example.org&to=ann+maps@example.org&to=bo@example.org"
	server, heard := mailServer(t, "")
	if err := send(t, "smtp://ann:se%2Fcret@"+server+query); err != nil {
		t.Fatal(err)
	}
	all := <-heard
	for _, want := range []string{base64.StdEncoding.EncodeToString([]byte("\x00ann\x00se/cret")), "RCPT TO:<ann+maps@example.org>", "RCPT TO:<bo@example.org>", "Subject: A loss", "thief@example.org>\n}"} {
		if !strings.Contains(all, want) {
			t.Errorf("the server has not heard %q in:\n%s", want, all)
		}
	}
	server, _ = mailServer(t, "RCPT")
	if err := send(t, "smtp://ann:secret@"+server+query); err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("a refusal gives %v", err)
	}
}

func TestAHookIsToldOnlyIfItSaysSo(t *testing.T) {
	bodies := make(chan string, 1)
	hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch body, _ := io.ReadAll(r.Body); r.URL.Path {
		case "/secret/moved":
			http.Redirect(w, r, "/login", http.StatusFound)
		case "/secret/broken":
			w.WriteHeader(http.StatusInternalServerError)
		case "/secret/rude":
			panic(http.ErrAbortHandler)
		case "/secret":
			bodies <- string(body)
		}
	}))
	defer hook.Close()
	if err := send(t, hook.URL+"/secret"); err != nil || <-bodies != `{"lost":1}` {
		t.Error(err)
	}
	for _, path := range []string{"moved", "broken", "rude"} {
		if err := send(t, hook.URL+"/secret/"+path); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("a hook that is %s gives %v", path, err)
		}
	}
}

func TestABadAddressIsRefusedAndNotRepeated(t *testing.T) {
	for _, address := range []string{
		"", "ann@example.org", "mailto:ann@example.org", "ftp://secret@host", "https://", "smtp://ann:secret@host", "smtp://ann:secret/@host?from=a@b.c&to=a@b.c",
		"smtp://host?from=a@b.c&to=nobody", "smtp://host?from=a@b.c&to=a@b.c&cc=a@b.c", "smtp://host:99999?from=a@b.c&to=a@b.c",
	} {
		if _, err := Parse(address); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q gives %v", address, err)
		}
	}
}
