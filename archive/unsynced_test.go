package archive

import (
	"context"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// unsynced is a collection in which the first write of one name is cut short, and its members are still syncing it.
type unsynced struct {
	*memory
	name string
}

func (c unsynced) writes() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.revisions[c.name])
}

func (c unsynced) Put(ctx context.Context, name string, data []byte, o client.PutOptions) (*client.Block, error) {
	b, err := c.memory.Put(ctx, name, data, o)
	if err == nil && name == c.name && c.writes() == 1 {
		return nil, client.ErrUnknown
	}
	return b, err
}

func (c unsynced) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	b, err := c.memory.Get(ctx, name, o)
	if err == nil && name == c.name && c.writes() == 1 {
		b.Kept = !o.NoBytes
	}
	return b, err
}

func TestAnAddDoesNotRelyOnAWriteThatAwaitsItsSync(t *testing.T) {
	for _, name := range []string{"tree", labelsOf(proof.Key{}, "tree")[0]} {
		a, m := newArchive()
		c := unsynced{m, name}
		a.blocks, a.chunks = c, c
		f, err := a.Add(t.Context(), treeOf(t, "page"), "tree", AddOptions{})
		if err == nil {
			err = f.Unlisted
		}
		writes := c.writes()
		if name != "tree" { // a label is written again under its next name
			writes += unsynced{m, labelsOf(proof.Key{}, "tree")[1]}.writes()
		}
		if err != nil || writes != 2 {
			t.Errorf("%s: written %d times, want 2: %v", name, writes, err)
		}
	}
}
