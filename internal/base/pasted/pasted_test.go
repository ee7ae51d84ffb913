package pasted

import "testing"

func TestAWrappedWordIsWholeAgain(t *testing.T) {
	if got := Word("\ufeff lpg1-ab\r\n  cd\u00ad\u200b-ef\u00a0\n"); got != "lpg1-abcd-ef" {
		t.Errorf("got %q", got)
	}
}
