package gateway

import (
	"bytes"
	"mime"
	"net/http"
	"path"
	"regexp"
	"strings"
	"unicode/utf8"
)

// A file's kind is its Content-Type. The standard library calls all text UTF-8, and that
// header outranks what a page says of itself. So a charset is named only where the bytes show it.

// kindByName returns nil for a name that does not tell.
func kindByName(name string) []string { return withoutCharset(mime.TypeByExtension(path.Ext(name))) }

// kindByStart goes by a file's first bytes.
func kindByStart(start []byte) []string { return withoutCharset(http.DetectContentType(start)) }

func withoutCharset(kind string) []string {
	if kind, _, _ = strings.Cut(kind, ";"); kind == "" {
		return nil
	}
	return []string{kind}
}

func isText(kind []string) bool { return kind != nil && strings.HasPrefix(kind[0], "text/") }

// ownCharset matches the ways in which HTML, XML and CSS declare their encoding.
var ownCharset = regexp.MustCompile(`(?i)<meta\s[^>]*charset|<\?xml\s[^>]*encoding|^@charset`)

// kindOfWhole completes the kind that a name gave, which may be nil, from all of the file's bytes.
func kindOfWhole(kind []string, body []byte) []string {
	if kind == nil {
		kind = kindByStart(body)
	}
	// UTF-16 and the ISO 2022 encodings can pass for UTF-8, but have zeros or escapes.
	if !isText(kind) || !utf8.Valid(body) || bytes.ContainsAny(body, "\x00\x1b") || kind[0] != "text/plain" && ownCharset.Match(body) {
		return kind
	}
	return []string{kind[0] + "; charset=utf-8"}
}

// sniffedBytes is how much of a large file decides its kind. Any first chunk has that much, so a GET and a HEAD agree.
const sniffedBytes = 64 << 10

// kindOfStart is kindOfWhole for a file of which only the start is at hand. ASCII there says nothing
// of the rest, but longer characters of UTF-8 would be misread in any other charset.
func kindOfStart(kind []string, start []byte) []string {
	start = start[:min(len(start), sniffedBytes)]
	if kind == nil {
		kind = kindByStart(start)
	}
	start = bytes.TrimRightFunc(start, func(c rune) bool { return c == utf8.RuneError }) // the last character may be cut short
	if !isText(kind) || utf8.RuneCount(start) == len(start) {
		return kind
	}
	return kindOfWhole(kind, start)
}
