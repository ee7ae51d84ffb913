package datagram

import (
	"fmt"
	"math"
	"strings"
	"testing"
)

func TestACappedBufferIsReportedWithItsCure(t *testing.T) {
	must(t, checkBuffer(4096))
	const tooMuch = math.MaxInt32 // the kernel grants half of this at most
	if err := checkBuffer(tooMuch); err == nil || !strings.Contains(err.Error(), fmt.Sprint("net.core.rmem_max=", tooMuch)) {
		t.Errorf("a buffer that no system grants gives: %v", err)
	}
}
