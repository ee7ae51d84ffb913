package seglog

import (
	"math/rand/v2"
	"testing"
)

func TestABodyIsWrittenWithTheChecksumByWhichItIsRead(t *testing.T) {
	body := make([]byte, 3*warmBytes+1)
	rand.NewChaCha8([32]byte{}).Read(body)
	for _, length := range []int{0, 1, warmBytes - 1, warmBytes, warmBytes + 1, len(body)} {
		if got, want := coldChecksum(body[:length]), checksum(body[:length]); got != want {
			t.Errorf("%d bytes have the checksum %x, want %x", length, got, want)
		}
	}
}
