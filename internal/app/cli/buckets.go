package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

// This file lets commands take a bucket, or a path in one, where no block, folder or object has that name.

// isNowhere reports whether a name has been found to be nothing of its own, and so may stand for objects.
func isNowhere(name string, err error) bool {
	return archive.MayBeBucket(name) && errors.Is(err, client.ErrAbsent) && !errors.Is(err, client.ErrRefused)
}

// orBucket returns the objects below a name, if the error says that there is nothing else. If there are none either, the error stands.
func (v versionFlag) orBucket(ctx context.Context, a *archive.Archive, name string, withBytes bool, lacks error) (*archive.Folder, error) {
	// While too few answer, a name is never found to be absent, and the objects come with that caveat.
	unsure := archive.MayBeBucket(name) && errors.Is(lacks, client.ErrRefused) && !errors.Is(lacks, client.ErrDeleted)
	if !v.Revision.IsZero() || !isNowhere(name, lacks) && !unsure {
		return nil, lacks
	}
	folder, err := a.OpenBucket(ctx, name, withBytes)
	if errors.Is(err, client.ErrAbsent) || unsure && errors.Is(err, client.ErrRefused) {
		return nil, lacks
	} else if err == nil && unsure {
		folder.Block.Fresh, folder.Block.Settled = false, false
	}
	return folder, err
}

// walkAll is [archive.Folder.WalkFrom], and then visits the objects whose keys cannot be paths.
func walkAll(ctx context.Context, folder *archive.Folder, from archive.Entry, visit func(archive.Entry) error) error {
	err := folder.WalkFrom(ctx, from, visit)
	for i := 0; i < len(folder.Unfit) && err == nil; i++ {
		err = visit(folder.Unfit[i])
	}
	return err
}

// errOfUnfit names the objects that the restore of a bucket has left out.
func errOfUnfit(folder *archive.Folder) error {
	for _, e := range folder.Unfit[:min(len(folder.Unfit), maxNamesShown)] {
		warn("left out %q", folder.Name+"/"+e.Path)
	}
	if len(folder.Unfit) == 0 {
		return nil
	}
	return fmt.Errorf(`%d objects are left out, whose keys cannot be paths or are the folders of others; "lanternpost cat" reads each by its name`, len(folder.Unfit))
}

// bucketPrefix returns what the names of a bucket's objects begin with, if a name is s3/BUCKET and no block has it. Otherwise it returns nothing.
func (g *globals) bucketPrefix(ctx context.Context, c *client.Client, name string) (string, error) {
	prefix := strings.TrimSuffix(name, "/") + "/"
	if !archive.MayBeBucket(name) || strings.Count(prefix, "/") != 2 {
		return "", nil
	}
	ctx, cancel := g.bound(ctx)
	defer cancel()
	if _, err := c.WithoutFloors().Get(ctx, name, client.GetOptions{NoBytes: true, WithDeleted: true}); !isNowhere(name, err) {
		return "", err
	}
	return prefix, nil
}
