package home

import (
	"path/filepath"
	"regexp"
	"slices"

	"lanternpost.org/lanternpost/internal/base/pasted"
)

// KeyHeadBytes is how much of the start of a file HoldsKey and SecretIn need.
const KeyHeadBytes = 256

// tokenLabel begins every gateway's token that is made here, so that the file is known for a secret under any name.
const tokenLabel = "lanternpost-token-"

var (
	keyHead   = regexp.MustCompile(keyLabel + `[0-9a-fA-F]{64}|"access_key":"` + s3AccessLabel)
	tokenHead = regexp.MustCompile(tokenLabel + `[A-Z2-7]{26}`)
	s3Head    = regexp.MustCompile(`"(access|secret)_key":`)
)

// HoldsKey reports whether a file that begins with head is a home's key, a recovery key or a home's S3 keys, under whatever name.
func HoldsKey(head []byte) bool { return keyHead.MatchString(textOf(head)) }

// textOf returns the start of a file without what editors and mail may have put into it.
func textOf(head []byte) string {
	return pasted.Word(string(pasted.File(head[:min(len(head), KeyHeadBytes)])))
}

// SecretIn says which of a home's secrets a file is, if any. Every way to write a block asks it.
//
// It knows those that this release makes by their first bytes, and so under any name, or below a short note. It knows only by their names
// a token or S3 keys that came from elsewhere, a peer's invitation and a reader's pass, so give the path of a link and of its target.
func SecretIn(head []byte, paths ...string) string {
	text := textOf(head)
	named := func(name string) bool {
		return slices.ContainsFunc(paths, func(path string) bool { return filepath.Base(path) == name })
	}
	switch {
	case tokenHead.MatchString(text) || named(TokenPath("")):
		return "a gateway's secret token"
	case keyHead.MatchString(text) || named(S3Path("")) && s3Head.MatchString(text):
		return "a secret key"
	case named(InvitationPath("")):
		return "a peer's secret invitation"
	case named(RoutesPath("") + ".pass"):
		return "a reader's secret pass"
	}
	return ""
}
