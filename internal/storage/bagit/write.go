package bagit

import (
	"crypto/sha256"
	"fmt"
	"io"
	"strings"
)

// These are the tag files that a bag with hashes by SHA-256 has, besides its [Declaration].
const (
	Info        = "bag-info.txt"
	Manifest    = "manifest-sha256.txt"
	TagManifest = "tagmanifest-sha256.txt"
)

// WriteDeclaration writes the content of [Declaration].
func WriteDeclaration(w io.Writer) error {
	_, err := io.WriteString(w, "BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n")
	return err
}

// WriteLabel writes one entry of [Info], unless its value is blank. The value's further lines are indented, so none can pass for a label.
func WriteLabel(w io.Writer, label, value string) (err error) {
	var lines []string
	for _, line := range strings.FieldsFunc(value, func(r rune) bool { return strings.ContainsRune("\n\r\v\f\x1c\x1d\x1e\u0085\u2028\u2029", r) }) {
		if line = strings.TrimSpace(line); line != "" {
			lines = append(lines, line)
		}
	}
	if len(lines) > 0 {
		_, err = fmt.Fprintf(w, "%s: %s\n", label, strings.Join(lines, "\n  "))
	}
	return err
}

var escape = strings.NewReplacer("\n", "%0A", "\r", "%0D", "%", "%25")

// WriteSum writes one line of a manifest.
func WriteSum(w io.Writer, sum [sha256.Size]byte, path string) error {
	_, err := fmt.Fprintf(w, "%x  %s\n", sum, escape.Replace(path))
	return err
}
