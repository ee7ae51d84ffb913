package archive

import (
	"errors"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/client"
)

func TestANameThatCannotBeReadCostsTheListOnlyThatName(t *testing.T) {
	for _, refusal := range []error{errors.Join(client.ErrRefused, client.ErrDeleted), client.ErrRefused} {
		a, m := newArchive()
		add(t, a, t.TempDir(), "letters")
		add(t, a, t.TempDir(), "maps")
		a.blocks = troubled{collection: m, get: func(name string) error { return map[string]error{"maps": refusal}[name] }}
		names, l := listed(t, a)
		if named := slices.Contains(l.Unanswered, "maps"); !slices.Equal(names, []string{"letters"}) || !l.Caveat().Unconfirmed || named == errors.Is(refusal, client.ErrDeleted) {
			t.Errorf("with %v, the list is %+v", refusal, l)
		}
		if _, err := a.List(t.Context(), true); !errors.Is(err, client.ErrRefused) {
			t.Errorf("with %v, a strict list gives %v", refusal, err)
		}
	}
}
