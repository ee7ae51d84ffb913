package archive

import (
	"context"
	"errors"
	"testing"

	"lanternpost.org/lanternpost/client"
)

// withTombstones is a collection in which the name "tree" can be deleted.
type withTombstones struct{ *memory }

func (c withTombstones) delete(t *testing.T) {
	_, err := c.memory.Put(t.Context(), "tree", nil, client.PutOptions{})
	check(t, err)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.revisions["tree"][0].Deleted = true
}

func (c withTombstones) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	b, err := c.memory.Get(ctx, name, o)
	if err == nil && b.Deleted {
		return nil, errors.Join(client.ErrAbsent, client.Tombstone{Revision: b.Revision})
	}
	return b, err
}

func (c withTombstones) Put(ctx context.Context, name string, data []byte, o client.PutOptions) (*client.Block, error) {
	if _, err := c.Get(ctx, name, client.GetOptions{}); errors.Is(err, client.ErrDeleted) && !o.IfUnwritten {
		o.IfAbsent = false
	}
	return c.memory.Put(ctx, name, data, o)
}

func TestAnAddUnderAFreeNameOverlooksNoRival(t *testing.T) {
	for _, wasDeleted := range []bool{false, true} {
		for rival, want := range map[string]error{"none": nil, "a deleted block": client.ErrConflict, "an empty block": client.ErrConflict} {
			a, m := newArchive()
			c := withTombstones{m}
			if a.blocks, a.chunks = c, c; wasDeleted {
				c.delete(t)
			}
			_, err := a.Add(t.Context(), treeOf(t, "page"), "tree", AddOptions{Added: func(Entry) {
				if rival != "none" {
					_, err := c.Put(t.Context(), "tree", nil, client.PutOptions{})
					check(t, err)
				}
				if rival == "a deleted block" {
					c.delete(t)
				}
			}})
			if !errors.Is(err, want) {
				t.Errorf("the name was deleted (%v), and the rival is %s: %v", wasDeleted, rival, err)
			}
		}
	}
}

// overtaken is a collection in which the first write of "tree" takes effect with an unknown outcome, and a rival follows it before the third.
type overtaken struct {
	*memory
	writes int
}

func (c *overtaken) Put(ctx context.Context, name string, data []byte, o client.PutOptions) (*client.Block, error) {
	if name != "tree" {
		return c.memory.Put(ctx, name, data, o)
	}
	switch c.writes++; c.writes {
	case 1:
		_, err := c.memory.Put(ctx, name, data, o)
		c.revisions[name][0].Kept = false
		return nil, errors.Join(err, client.ErrUnknown)
	case 3:
		rival, err := c.memory.Put(ctx, name, []byte("a rival"), o)
		if err != nil {
			return nil, err
		}
		rival.Proof.Proposal.Conditional, rival.Proof.Proposal.Parent = true, o.IfRevision
	}
	return c.memory.Put(ctx, name, data, o)
}

func TestAnAddThatARivalHasBuiltOnReportsNoConflict(t *testing.T) {
	a, m := newArchive()
	a.blocks = &overtaken{memory: m}
	if _, err := a.Add(t.Context(), treeOf(t, "page"), "tree", AddOptions{}); !errors.Is(err, client.ErrUnknown) || len(m.revisions["tree"]) != 2 {
		t.Errorf("it gives %v, and the name has %d revisions", err, len(m.revisions["tree"]))
	}
}

func TestFoldersDoubtsAListThatIsForked(t *testing.T) {
	a, m := newArchive()
	add(t, a, treeOf(t, "page"), "tree")
	m.save(firstVolume, "tree", 1)
	for _, forked := range []bool{false, true} {
		m.revisions[firstVolume][0].Forked = forked
		if _, doubtful, err := a.Folders(t.Context()); err != nil || doubtful != forked {
			t.Errorf("the list is forked (%v): doubtful is %v, %v", forked, doubtful, err)
		}
	}
}
