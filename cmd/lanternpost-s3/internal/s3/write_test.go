package s3

import (
	"errors"
	"testing"

	"lanternpost.org/lanternpost/client"
)

func TestAnUnknownOutcomeGetsOneMoreLook(t *testing.T) {
	for unknowns, want := range []error{nil, nil, client.ErrUnknown} {
		err := untilDone(func() error {
			if unknowns--; unknowns >= 0 {
				return client.ErrUnknown
			}
			return nil
		})
		if !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
