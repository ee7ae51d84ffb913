package home

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"slices"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
)

func TestASecretIsFoundAnywhereAndNoPartOfItIsGivenOut(t *testing.T) {
	dir := t.TempDir()
	_, noKey := Identity(dir)
	_, noToken := GatewayToken(dir)
	_, noS3 := S3(dir)
	if err := errors.Join(noKey, noToken, noS3); err != nil {
		t.Fatal(err)
	}
	key, _ := os.ReadFile(IdentityPath(dir))
	token, _ := os.ReadFile(TokenPath(dir))
	s3, _ := os.ReadFile(S3Path(dir))
	little, _ := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().Bytes(key)
	big, _ := unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM).NewEncoder().Bytes(token)
	notes := bytes.Repeat([]byte("How to look after Lanternpost. "), guardBytes/15)
	for _, secret := range [][]byte{key, token, s3, little, big, bytes.ToUpper(key), slices.Concat(key[:50], []byte("\r\n"), key[50:])} {
		for _, at := range []int{0, 300, 2*heldBackBytes - 20, guardBytes - 150, guardBytes - 60, guardBytes - 5, guardBytes + 1000} {
			for _, after := range []int{0, 2000} {
				data := slices.Concat(notes[:at], secret, notes[:after])
				given, err := io.ReadAll(Guard(bytes.NewReader(data)))
				if _, found := errors.AsType[SecretError](err); !found || len(given) > at || SecretIn(data) == "" {
					t.Errorf("%q at %d: %d bytes are given, and %v", secret, at, len(given), err)
				}
			}
		}
		if given, err := io.ReadAll(Guard(iotest.OneByteReader(bytes.NewReader(slices.Concat(notes[:1500], secret))))); err == nil || len(given) > 1500 {
			t.Errorf("%q, byte by byte: %d bytes are given, and %v", secret, len(given), err)
		}
	}
}

func TestAGuardPassesOtherBytesAndErrorsOn(t *testing.T) {
	for _, size := range []int{0, 1, heldBackBytes, 2 * heldBackBytes, guardBytes, 3*guardBytes + 1} {
		data := make([]byte, size)
		rand.Read(data)
		if err := iotest.TestReader(Guard(bytes.NewReader(data)), data); err != nil {
			t.Errorf("%d bytes: %v", size, err)
		}
		if _, err := io.ReadAll(Guard(io.MultiReader(bytes.NewReader(data), iotest.ErrReader(io.ErrUnexpectedEOF)))); err != io.ErrUnexpectedEOF {
			t.Errorf("%d bytes that are cut short give %v", size, err)
		}
	}
}

func BenchmarkSecretIn(b *testing.B) {
	noise := make([]byte, 1<<20)
	rand.Read(noise)
	for name, data := range map[string][]byte{
		"noise": noise, "text": bytes.Repeat([]byte("No entry in the north annex names an owner. "), 1<<15), "signs": bytes.Repeat([]byte("see lanternpost "), 1<<16),
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				SecretIn(data)
			}
		})
	}
}

func TestWhatOnlyMentionsALabelIsNoSecret(t *testing.T) {
	self, _ := os.Executable() // which has the labels, and the patterns for them
	program, err := os.ReadFile(self)
	if err != nil {
		t.Fatal(err)
	}
	for _, data := range [][]byte{program, []byte("See lanternpost-token-rotation for how we change the gateway's token."), []byte(`{"access_key": "LANTERNPOST..."}`)} {
		if what := SecretIn(data); what != "" {
			t.Errorf("%.40q is taken for %s", data, what)
		}
	}
}
