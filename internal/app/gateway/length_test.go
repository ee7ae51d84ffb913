package gateway

import (
	"bufio"
	"net/http"
	"strings"
	"testing"
)

func TestAPutOfNoStatedLengthIsNotTakenForAnEmptyOne(t *testing.T) {
	const chunked = "Transfer-Encoding: chunked\r\n\r\n3\r\nnew\r\n0\r\n\r\n"
	for request, refused := range map[string]bool{
		"PUT / HTTP/1.0\r\n\r\nnew":                   true,
		"PUT / HTTP/1.1\r\n\r\nnew":                   true,
		"PUT / HTTP/1.0\r\n" + chunked:                true,
		"PUT / HTTP/1.1\r\n" + chunked:                false,
		"PUT / HTTP/1.1\r\nContent-Length: 0\r\n\r\n": false,
		"DELETE / HTTP/1.1\r\n\r\n":                   false,
	} {
		r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(request)))
		if err != nil {
			t.Fatal(err)
		}
		if body, err := readBody(r); (err != nil) != refused || refused && status(err) != http.StatusLengthRequired {
			t.Errorf("%q is read as %q, %v", request, body, err)
		}
	}
}
