package archive

import (
	"errors"
	"testing"

	"lanternpost.org/lanternpost/client"
)

func TestAManifestThatCannotBeReadLetsNoTreeThroughUnchecked(t *testing.T) {
	for what, c := range map[string]struct {
		commands  string
		otherHome bool
		outdated  bool // the home's note is of an older revision
		title     string
		want      error
	}{
		"the same tree":                         {},
		"a tree that has grown":                 {commands: "echo x > more"},
		"a disk is away":                        {commands: "rm -r media/disk/*", want: ErrWouldReplace},
		"the same tree, from another home":      {otherHome: true, title: "Scans"},
		"a disk is away, in another home":       {otherHome: true, title: "Scans", commands: "rm -r media/disk/*", want: client.ErrRefused},
		"one byte has changed, in another home": {otherHome: true, title: "Scans", commands: "printf '!' | dd of=notes conv=notrunc status=none", want: client.ErrRefused},
		"the tree lacks what another has added": {outdated: true, want: client.ErrRefused},
	} {
		a, m := newArchive()
		a.timeout /= 100
		dir, stamps := treeWithDisk(t), t.TempDir()+"/stamps"
		last, err := a.Add(t.Context(), dir, "tree", AddOptions{Stamps: stamps, Title: "Scans"})
		if check(t, err); c.outdated {
			change(t, dir, "mkdir theirs; echo x > theirs/page")
			last, _ = add(t, a, dir, "tree")
			change(t, dir, "rm -r theirs")
		}
		m.revisions["tree"][0].Proof.Charter.Anchor.Epoch.Time = last.Date + 300 // this collection's seqs follow no clock
		a.blocks, a.chunks = rotten{m, last.Block.Revision}, rotten{m, last.Block.Revision}
		if change(t, dir, c.commands); c.otherHome {
			stamps = t.TempDir() + "/stamps"
		}
		f, err := a.Add(t.Context(), dir, "tree", AddOptions{Stamps: stamps, Title: c.title})
		if written := m.revisions["tree"][0].Revision != last.Block.Revision; !errors.Is(err, c.want) || written != (err == nil) {
			t.Errorf("%s gives %v, want %v; written: %v", what, err, c.want, written)
		} else if err == nil && (f.Title != "Scans" || f.TitleUnsure) {
			t.Errorf("%s has the title %q", what, f.Title)
		}
		_, err = a.Add(t.Context(), dir, "tree", AddOptions{Replace: true})
		check(t, err)
	}
}
