package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/proof"
)

func TestAnUnconfirmedAnswerComesWithACaveat(t *testing.T) {
	t.Parallel()
	n := labtest.Start(t, localnet.DefaultPlan(7, 1))
	ctx, dir := t.Context(), t.TempDir()
	saved := n.Put("atlas", []byte("maps"))
	c := n.NewClient().Network().Client(n.Owner, nil)
	folders := archive.New(c, 0)
	n.Must(os.WriteFile(filepath.Join(dir, "deed"), []byte("land"), 0o644))
	_, err := folders.Add(ctx, dir, "deeds", archive.AddOptions{})
	n.Must(err)
	reads := map[string]func() (answered bool, _ error){
		"Get": func() (bool, error) {
			b, err := c.Get(ctx, "atlas", client.GetOptions{})
			return b != nil && string(b.Data) == "maps", err
		},
		"Log": func() (bool, error) {
			log, err := c.Log(ctx, "atlas")
			return len(log) > 0, err
		},
		"Open": func() (bool, error) {
			f, err := folders.Open(ctx, "deeds", client.GetOptions{})
			return f != nil && f.Files == 1, err
		},
		"List": func() (bool, error) {
			l, err := folders.List(ctx, false)
			return l != nil && len(l.Folders) == 1, err
		},
	}
	for name, read := range reads {
		n.Eventually(name+" has no caveat", func() bool {
			answered, err := read()
			return answered && err == nil
		})
	}
	n.Eventually("a read of a named revision has no caveat", func() bool {
		_, err := c.Get(ctx, "atlas", client.GetOptions{Revision: saved.Revision})
		return err == nil
	})
	for _, member := range n.Members("atlas")[:3] {
		member.Kill()
	}
	for name, read := range reads {
		answered, err := read()
		if caveat, _ := errors.AsType[client.Caveat](err); !answered || !caveat.Unconfirmed {
			t.Errorf("%s with four members of seven: answered %t, and the error %v", name, answered, err)
		}
	}
	if b, err := c.AllowCaveats().Get(ctx, "atlas", client.GetOptions{}); err != nil || b.Fresh {
		t.Errorf("a client that allows caveats gets %+v, and the error %v", b, err)
	}
	_, err = c.Get(ctx, "atlas", client.GetOptions{Revision: saved.Revision})
	if caveat, _ := errors.AsType[client.Caveat](err); !caveat.Unconfirmed || caveat.Forked || caveat.Unanchored { // the three may have pruned it
		t.Errorf("a read of a named revision gives %v", err)
	}
}

func TestEachDoubtAboutABlockIsACaveat(t *testing.T) {
	named := client.GetOptions{Revision: proof.Revision{Term: 1, Seq: 1}}
	for _, c := range []struct {
		block   client.Block
		options client.GetOptions
		want    client.Caveat
	}{
		{block: client.Block{Fresh: true, Settled: true, Anchored: true}},
		{block: client.Block{Anchored: true}, want: client.Caveat{Unconfirmed: true}},
		{block: client.Block{Anchored: true}, options: named},
		{block: client.Block{Undated: true}, options: named},
		{block: client.Block{Undated: true, Unsure: true}, options: named, want: client.Caveat{Unconfirmed: true}},
		{block: client.Block{Settled: true, Gap: true, Anchored: true}, want: client.Caveat{Gap: true}},
		{block: client.Block{Fresh: true, Forked: true, Anchored: true}, want: client.Caveat{Forked: true}},
		{options: named, want: client.Caveat{Unanchored: true}},
	} {
		if got := c.block.Caveat(c.options); got != c.want || (got.Err() == nil) != (c.want == client.Caveat{}) {
			t.Errorf("%+v has the caveat %#v, want %#v", c.block, got, c.want)
		}
	}
}
