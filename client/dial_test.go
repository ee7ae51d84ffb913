package client_test

import (
	"errors"
	"testing"

	"lanternpost.org/lanternpost/client"
)

func TestADialWithNoGenesisIsBadInput(t *testing.T) {
	if _, err := client.Dial(client.Config{}); !errors.Is(err, client.ErrBadInput) {
		t.Errorf("it gives %v", err)
	}
}
