package archive

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"lanternpost.org/lanternpost/client"
)

// UploadContent stores all that r has, for an object that will have a name. If the content is short and whole, and not one of several
// that will be joined, it is left to stand in the object's block.
//
// A sweep frees chunks that nothing names, so save the object with [Archive.Commit].
func (a *Archive) UploadContent(ctx context.Context, name string, r io.Reader, whole bool) (Content, error) {
	start, err := io.ReadAll(io.LimitReader(r, MaxInlineBytes+1))
	if err != nil || len(start) == 0 || whole && len(start) <= MaxInlineBytes {
		return Content{inline: start}, err
	}
	return a.writeBlob(ctx, name, func(w *blobWriter) error {
		if w.pending = start; len(start) <= MaxInlineBytes {
			return nil
		}
		return w.readFrom(r)
	})
}

// JoinContents returns the parts one after another. None may have been uploaded as whole, or have over 384 GiB.
func (a *Archive) JoinContents(ctx context.Context, name string, parts []Content) (Content, error) {
	return a.writeBlob(ctx, name, func(w *blobWriter) (err error) {
		const partDepth = 2
		for _, part := range parts {
			if part.Size() > 0 && (part.chunks == nil || part.chunks.depth > partDepth || part.chunks.Space != newSpace(name)) {
				return fmt.Errorf("%w: that content cannot be a part of %q", client.ErrBadInput, name)
			} else if part.Size() > 0 {
				err = cmp.Or(err, w.push(partDepth, *part.chunks))
			}
		}
		return err
	})
}

func (a *Archive) writeBlob(ctx context.Context, name string, write func(*blobWriter) error) (Content, error) {
	u := a.newUploader(ctx, newSpace(name), AddOptions{Progress: new(Progress)})
	u.uploads.window = a.contents
	w := &blobWriter{save: u.save, lead: objectLeadBytes}
	var b blob
	err := write(w)
	if err == nil {
		b, err = w.finish()
	}
	if err = u.uploads.finish(err); err == nil && b.size == 0 { // no blob may be empty
		return Content{}, nil
	}
	return Content{chunks: &b}, err
}

// HasChunks reports whether any of the content lies outside the object's block.
func (c Content) HasChunks() bool { return c.chunks != nil }
