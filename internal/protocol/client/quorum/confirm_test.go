package quorum_test

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func TestConfirmationsWaitOnlyOnceForASilentMember(t *testing.T) {
	c := newLiveCohort(t)
	client := c.client()
	confirm := func(name string, want error, most time.Duration) {
		t.Helper()
		link := c.link()
		began := link.Now()
		if err := client.Confirm(link, c.write(name, nil), proof.Revision{}); !errors.Is(err, want) || link.Now().Sub(began) > most {
			t.Errorf("%s: %v after %v", name, err, link.Now().Sub(began))
		}
	}
	c.fronts[c.id(6)] = func(wire.Message, func() wire.Message, func(wire.Message)) {}
	confirm("first", quorum.ErrConflict, 3*time.Second)
	confirm("second", quorum.ErrConflict, 200*time.Millisecond)
	delete(c.fronts, c.id(6))
	confirm("when it is back", nil, 200*time.Millisecond)
	c.trips[6] = 200 * time.Millisecond
	confirm("when it is only slow", nil, 3*time.Second)
}
