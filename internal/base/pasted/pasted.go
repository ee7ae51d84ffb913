// Package pasted undoes what editors and mail do to text that people pass on.
package pasted

import (
	"strings"
	"unicode"

	xunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// File returns a text file as UTF-8. Some editors and shells save one with a byte order mark, or as UTF-16.
func File(saved []byte) []byte {
	text, _, _ := transform.Bytes(xunicode.BOMOverride(transform.Nop), saved) // what cannot be decoded is replaced, and fails to parse
	return text
}

// Word returns a long word without the spaces, line breaks and invisible characters that wrapping has put into it.
func Word(wrapped string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) {
			return -1
		}
		return r
	}, wrapped)
}
