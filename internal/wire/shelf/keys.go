package shelf

import (
	"crypto/sha256"
	"fmt"
	"strings"
)

const (
	// keyBytes of an S3 key leave room in a block's name for the longest bucket, a hash and a number.
	keyBytes = 380
	// HashDigits end the stem of a key that is longer.
	HashDigits = 32
)

// Escape returns a key as it stands in a block's name, and whether that has room for no more of it. Names are in the order of
// their keys, whatever their numbers are. A name has no control characters, so those and their neighbours, the space and the tilde, each take two characters.
func Escape(key string) (text string, cut bool) {
	var b strings.Builder
	for _, r := range key {
		switch {
		case r <= ' ':
			b.Write([]byte{' ', byte('~' - ' ' + r)})
		case r >= '~' && r < 0xa0:
			b.Write([]byte{'~', byte('!' + r - '~')})
		default:
			b.WriteRune(r)
		}
		if b.Len() >= keyBytes {
			return b.String(), true
		}
	}
	return b.String(), false
}

// KeyIn returns as much of its key as an object's name shows, and whether there may be more.
func KeyIn(name string) (key string, cut bool) {
	var b strings.Builder
	var escape rune
	_, name, _ = strings.Cut(strings.TrimPrefix(Stem(name), Objects), "/")
	for i, r := range name {
		switch {
		case escape == ' ':
			r, escape = r-'~'+' ', 0
		case escape == '~':
			r, escape = r-'!'+'~', 0
		case i >= keyBytes:
			return b.String(), true
		case r == ' ' || r == '~':
			escape = r
			continue
		}
		b.WriteRune(r)
	}
	return b.String(), false
}

// HasPrefix reports whether a block's name begins with a prefix, or is that of an object whose s3/BUCKET/KEY may.
// That is in doubt only if the prefix is longer than what the name shows of its key.
func HasPrefix(name, prefix string) bool {
	rest, isObject := strings.CutPrefix(prefix, Objects)
	bucket, key, hasKey := strings.Cut(rest, "/")
	text, _ := Escape(key)
	return strings.HasPrefix(name, prefix) || isObject && hasKey && Stem(name) != name && strings.HasPrefix(Stem(name), Objects+bucket+"/"+text)
}

// ObjectStem returns the stem of an S3 object's name.
func ObjectStem(bucket, key string) string {
	text, cut := Escape(key)
	if cut {
		text += fmt.Sprintf("%.*x", HashDigits/2, sha256.Sum256([]byte(key)))
	}
	return Objects + bucket + "/" + text
}

// Shown returns s3/BUCKET/KEY for the block of an object, unless its name has only the start of the key. Any other name stays as it is.
func Shown(name string) string {
	rest, isShelved := strings.CutPrefix(name, Objects)
	if key, cut := KeyIn(name); isShelved && Stem(name) != name && !cut {
		bucket, _, _ := strings.Cut(rest, "/")
		return Objects + bucket + "/" + key
	}
	return name
}
