package home

import (
	"bytes"
	"cmp"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"lanternpost.org/lanternpost/internal/base/pasted"
)

// KeyHeadBytes is how much of the start of a file HoldsKey needs, and the most that a secret can be spread over and still be found.
const KeyHeadBytes = 256

// tokenLabel begins every gateway's token that is made here, so that the file is known for a secret under any name.
const tokenLabel = "lanternpost-token-"

var (
	keyText   = regexp.MustCompile(`(?i:` + keyLabel + `[0-9a-f]{64})|"access_key":"` + s3AccessLabel + `[A-Z2-7]{9}"`)
	tokenText = regexp.MustCompile(tokenLabel + `[A-Z2-7]{26}`)
	s3Text    = regexp.MustCompile(`"(access|secret)_key":`)

	// Every label has one of these, in UTF-8 or in UTF-16. To look for them is far quicker than to match all the bytes.
	signs = [][]byte{[]byte("nternpo"), []byte("NTERNPO"), []byte("n\x00t\x00e\x00r\x00n\x00p\x00o"), []byte("N\x00T\x00E\x00R\x00N\x00P\x00O")}
)

// HoldsKey reports whether a file that begins with head is a home's key, a recovery key or a home's S3 keys, under whatever name.
func HoldsKey(head []byte) bool { return keyText.MatchString(headText(head)) }

// headText returns the start of a file without what editors and mail may have put into it.
func headText(file []byte) string {
	return pasted.Word(string(pasted.File(file[:min(len(file), KeyHeadBytes)])))
}

// SecretIn says which of a home's secrets some data hold, if any. Every way to write a block asks it, or reads through [Guard].
//
// It knows those that this release makes by their labels, and so under any name and anywhere in the data, unless those are compressed or encoded.
// It knows only by their names a token or S3 keys that came from elsewhere, a peer's invitation and a reader's pass, so give the path of a link and of its target.
func SecretIn(data []byte, paths ...string) string {
	head := headText(data)
	named := func(name string) bool {
		return slices.ContainsFunc(paths, func(path string) bool { return filepath.Base(path) == name })
	}
	switch {
	case named(TokenPath("")):
		return secretToken
	case named(S3Path("")) && s3Text.MatchString(head):
		return secretKey
	case named(InvitationPath("")):
		return "a peer's secret invitation"
	case named(RoutesPath("") + ".pass"):
		return "a reader's secret pass"
	}
	return cmp.Or(labelled(head), labelledWithin(data))
}

const secretKey, secretToken = "a secret key", "a gateway's secret token"

func labelled(text string) string {
	if tokenText.MatchString(text) {
		return secretToken
	} else if keyText.MatchString(text) {
		return secretKey
	}
	return ""
}

// labelledWithin looks at the text around each label.
func labelledWithin(data []byte) string {
	for _, sign := range signs {
		for at := 0; ; at += len(sign) {
			next := bytes.Index(data[at:], sign)
			if next < 0 {
				break
			}
			at += next
			if !isLabel(data[max(at-labelBytes, 0):at], data[at+len(sign):min(at+len(sign)+labelBytes, len(data))]) {
				continue
			}
			around := string(data[max(at-labelBytes, 0):min(at+KeyHeadBytes, len(data))])
			if what := labelled(pasted.Word(strings.ReplaceAll(around, "\x00", ""))); what != "" {
				return what
			}
		}
	}
	return ""
}

// labelBytes is the most that a label takes on either side of its sign, in UTF-16 and with a line break.
const labelBytes = 48

// isLabel tells a label from the mere word, of which a log is full, by what stands before and after a sign.
func isLabel(before, after []byte) bool {
	var buffer [labelBytes]byte
	visible := func(text []byte) []byte {
		n := 0
		for _, c := range text {
			if c > ' ' && c < utf8.RuneSelf {
				buffer[n] = byte(unicode.ToLower(rune(c)))
				n++
			}
		}
		return buffer[:n]
	}
	next := visible(after)
	return bytes.HasPrefix(next, []byte("st-key-")) || bytes.HasPrefix(next, []byte("st-token-")) || bytes.HasSuffix(visible(before), []byte(`_key":"la`))
}
