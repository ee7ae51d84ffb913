package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

// IsObjectBlock reports whether a block has the name of one that holds an object.
func IsObjectBlock(name string) bool {
	return strings.HasPrefix(name, shelf.Objects) && shelf.Stem(name) != name
}

// BlockName returns the name of the block that holds, or has held, the object s3/BUCKET/KEY. It returns any other name as it is,
// and also one that a block has itself. It fails if it cannot find out which block is meant.
func (a *Archive) BlockName(ctx context.Context, name string) (string, error) {
	block, err := a.resolve(ctx, name)
	if err != nil {
		return "", fmt.Errorf("find out whether %q is a block or an object: %w", name, err)
	}
	return block, nil
}

// resolve is BlockName. If the object is found, and the only doubt is whether a block has the name too, the error comes with the object's name.
func (a *Archive) resolve(ctx context.Context, name string) (string, error) {
	rest, isShelved := strings.CutPrefix(name, shelf.Objects)
	bucket, key, hasKey := strings.Cut(rest, "/")
	object := name
	if isShelved && hasKey {
		object = shelf.Name(a.blocks.Collection(), shelf.ObjectStem(bucket, key))
	}
	if object == name || proof.CheckName(object) != nil {
		return name, nil
	}
	look := func(name string) (*client.Block, error) {
		if proof.CheckName(name) != nil { // a key may have what a name may not
			return nil, client.ErrAbsent
		}
		return a.get(ctx, a.chunks, name, client.GetOptions{NoBytes: true, WithDeleted: true})
	}
	isUnknown := func(err error) bool {
		return err != nil && (!errors.Is(err, client.ErrAbsent) || errors.Is(err, client.ErrRefused))
	}
	own, ownErr := look(name)
	if ownErr == nil && !own.Deleted {
		return name, nil
	}
	_, err := look(object)
	switch {
	case err == nil && isUnknown(ownErr):
		return object, ownErr
	case err == nil:
		return object, nil
	case isUnknown(ownErr):
		err = ownErr
	case isUnknown(err), own == nil && errors.Is(err, client.ErrGap) && !a.GapIsAccepted(ctx, object):
	case proof.CheckName(name) != nil:
		return object, nil
	default:
		return name, nil
	}
	return "", err
}

// GapIsAccepted reports whether the owner is known to have accepted the gap in a block's cohort, which is when listings stop reporting it.
func (a *Archive) GapIsAccepted(ctx context.Context, name string) bool {
	ctx, cancel := client.WithTimeout(ctx, a.timeout)
	defer cancel()
	id := proof.NewBlockID(a.blocks.Collection(), name)
	page, err := a.blocks.List(ctx, client.ListOptions{Prefix: name, Limit: 1, Within: []proof.Prefix{id.Prefix(64)}})
	return err == nil && !page.Caveat.Gap && !page.Caveat.Unconfirmed
}

// OpenAny is [Archive.Open], but also takes an object, as s3/BUCKET/KEY. That opens as a folder with one file, which is named by the last part of the key.
func (a *Archive) OpenAny(ctx context.Context, name string, o client.GetOptions) (*Folder, error) {
	block, err := a.resolve(ctx, name)
	unsure := err != nil
	if unsure && block == "" {
		return nil, err
	}
	file, _ := shelf.KeyIn(block)
	if block != name {
		file = name
	}
	var isMarker bool
	f, err := a.openAs(ctx, block, o, func(data []byte) (Manifest, error) {
		m, err := parseRoot(data)
		if err == nil && m.isObject {
			object, _ := ParseObject(data)
			isMarker = object.Marker
			m.rename(file)
		}
		return m, err
	})
	if err != nil {
		return nil, err
	}
	if f.Name = name; unsure {
		f.Block.Fresh, f.Block.Settled, f.Block.Unsure = false, false, true
	}
	if isMarker {
		return nil, f.Lacks(fmt.Sprintf("the content of %q, whose version is a delete marker", name))
	}
	return f, a.heed(f.Doubts())
}

// rename names an object's file after its key, if the end of that can name a file.
func (m *Manifest) rename(key string) {
	const maxFileNameBytes = 255
	if file := path.Base(key); file != "." && file != ".." && !strings.ContainsAny(file, "/\x00") && len(file) <= maxFileNameBytes {
		m.root.entries[0].Path, m.root.keys[0] = file, sortKey(file)
	}
}

// ObjectPath returns the path of the one file of an object that was opened as a folder, and is empty for any other folder.
func (m *Manifest) ObjectPath() string {
	if !m.isObject {
		return ""
	}
	return m.root.entries[0].Path
}
