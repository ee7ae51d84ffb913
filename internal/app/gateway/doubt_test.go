package gateway

import (
	"context"
	"errors"
	"testing"

	"lanternpost.org/lanternpost/client"
)

func TestLateMembersAloneCostNoRefusal(t *testing.T) {
	late, fresh, forked := &client.Block{Anchored: true}, &client.Block{Anchored: true, Fresh: true}, &client.Block{Anchored: true, Forked: true}
	for name, c := range map[string]struct {
		terms
		first, second, want *client.Block
		failure, wantErr    error
	}{
		"they answer":            {first: late, second: fresh, want: fresh},
		"they stay away":         {first: late, failure: client.ErrRefused, want: late},
		"they show a delete":     {first: late, failure: client.ErrAbsent, wantErr: client.ErrAbsent},
		"the caller allows it":   {terms: terms{lenient: true}, first: late, second: fresh, want: late},
		"waiting would not help": {first: forked, second: fresh, want: forked},
	} {
		got, err := readFirmly(t.Context(), c.terms, func(_ context.Context, o client.GetOptions) (*client.Block, error) {
			if o.Strict {
				return c.second, c.failure
			}
			return c.first, nil
		}, func(b *client.Block) *client.Block { return b })
		if got != c.want || !errors.Is(err, c.wantErr) {
			t.Errorf("if %s: %+v, %v", name, got, err)
		}
	}
}
