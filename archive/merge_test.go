package archive

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

func TestOnlyTheRevisionsThatCountAreTakenFromAnOldList(t *testing.T) {
	const unsaved, lost = "unsaved", "lost"
	for _, tc := range []struct {
		block     string
		revisions []string // oldest first
		names     string
		gap       bool
		err       error
	}{
		{block: volumeName(0), revisions: []string{lost, "a\n" + gapLine, "a\nb", unsaved}, names: "a b"},
		{block: volumeName(1), revisions: []string{"a", "a\n" + gapLine + "\n" + moreLine}, names: "a", gap: true},
		{block: volumeName(0), revisions: []string{"a", lost}, err: client.ErrRefused},
		{block: supplementName(0), revisions: []string{"a\n" + gapLine, unsaved, "b"}, names: "a b", gap: true},
		{block: supplementName(1), revisions: []string{lost, gapLine, wholeLine, "a", "b"}, names: "a b"},
		{block: supplementName(2), revisions: []string{lost, "a"}, names: "a", err: client.ErrRefused},
	} {
		_, m := newArchive()
		var history []*client.Remnant
		for i, text := range tc.revisions {
			v, err := m.Verifier().Verify(m.cohort.Commit(tc.block, uint64(i+1), []byte(text)), m.Now)
			check(t, err)
			history = append(history, &client.Remnant{Verified: v, Unsaved: text == unsaved})
		}
		var p part
		err := p.takeOld(history, func(r *client.Remnant) ([]byte, error) {
			if text := tc.revisions[slices.Index(history, r)]; text != lost {
				return []byte(text), nil
			}
			return nil, client.ErrRefused
		})
		if names := strings.Join(sortedSet(p.names), " "); !errors.Is(err, tc.err) || names != tc.names || p.gap != tc.gap {
			t.Errorf("%q gives %q, gap %v, and %v", tc.revisions, names, p.gap, err)
		}
	}
}

func TestAMergeThatFailsAnywhereIsFinishedByTheNextAndKeepsTheGap(t *testing.T) {
	old := part{names: []string{"x", "y", "z"}, gap: true}
	for i := range old.names {
		old.names[i] = strings.Repeat(old.names[i], proof.MaxNameBytes)
	}
	for allowed := range len(old.names) + 1 {
		a, m := newArchive()
		check(t, a.enlist(t.Context(), "new").err)
		last := m.puts + allowed
		m.failPut = func(n int) error {
			if n > last {
				return client.ErrRefused
			}
			return nil
		}
		err := a.merge(t.Context(), old)
		if c, _ := a.catalogue(t.Context()); err == nil || len(c.names) > 1 && !c.gap {
			t.Errorf("with %d writes it gives %v, %d names and gap %v", allowed, err, len(c.names), c.gap)
		}
		m.failPut = nil
		check(t, a.merge(t.Context(), old))
		puts := m.puts
		check(t, a.merge(t.Context(), old))
		if c, err := a.catalogue(t.Context()); err != nil || !slices.Equal(c.names, append([]string{"new"}, old.names...)) || !c.gap || m.puts != puts {
			t.Errorf("after %d writes it ends with %v, %d names, gap %v and %d needless writes", allowed, err, len(c.names), c.gap, m.puts-puts)
		}
	}
}
