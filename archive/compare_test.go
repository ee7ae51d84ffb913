package archive

import (
	"bytes"
	"errors"
	"slices"
	"testing"
)

func TestVerifyBlamesTheTwinOfASignedFile(t *testing.T) {
	a, m := newArchive()
	const composed, decomposed = "caf\u00e9", "cafe\u0301"
	dir := treeOf(t, composed)
	f, _ := add(t, a, dir, "tree")
	write(t, dir+"/"+decomposed, []byte("other"))
	_, err := VerifyReceipt(bytes.NewReader(receipt(t, f)), dir, m.Verifier(), m.Now)
	mismatch, ok := errors.AsType[*Mismatch](err)
	if !ok || !slices.EqualFunc(mismatch.Differences, []string{decomposed}, func(d Difference, path string) bool { return d.Change == Added && d.Path == path }) {
		t.Errorf("%+q", err)
	}
}
