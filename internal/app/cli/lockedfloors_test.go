package cli

import (
	"fmt"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/floors"
)

func TestLockedFloorsAreARefusal(t *testing.T) {
	if code := exitCode(fmt.Errorf("get: %w", floors.ErrLocked)); code != exitRefused {
		t.Errorf("the exit code is %d", code)
	}
}
