package client_test

import (
	"errors"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/lab/labtest"
)

func TestIfUnwrittenIsAConditionByItself(t *testing.T) {
	t.Parallel()
	n := labtest.Start(t, localnet.DefaultPlan(7, 1))
	n.Put("atlas", []byte("maps"))
	ctx, c, unwritten := t.Context(), n.NewClient().Network().Client(n.Owner, nil), client.PutOptions{IfUnwritten: true}
	if _, err := c.Put(ctx, "atlas", []byte("other"), unwritten); !errors.Is(err, client.ErrConflict) {
		t.Errorf("over a revision it gives %v", err)
	}
	_, err := c.Delete(ctx, "atlas", client.PutOptions{})
	n.Must(err)
	if _, err := c.Put(ctx, "atlas", []byte("other"), unwritten); !errors.Is(err, client.ErrConflict) {
		t.Errorf("over a tombstone it gives %v", err)
	}
	_, err = c.Put(ctx, "deed", []byte("land"), unwritten)
	n.Must(err)
}
