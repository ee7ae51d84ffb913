package archive

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// UploadContent stores all that r has, for an object that will have a name. If the content is short and whole, and not one of several
// that will be joined, it is left to stand in the object's block.
//
// A sweep frees chunks that nothing names. So save the object on condition of a revision of the name
// that was read before the upload, or before a later call of [Archive.ConfirmContent].
func (a *Archive) UploadContent(ctx context.Context, name string, r io.Reader, whole bool) (Content, error) {
	start, err := io.ReadAll(io.LimitReader(r, maxInlineBytes+1))
	if err != nil || len(start) == 0 || whole && len(start) <= maxInlineBytes {
		return Content{inline: start}, err
	}
	return a.writeBlob(ctx, name, func(w *blobWriter) error {
		if w.pending = start; len(start) <= maxInlineBytes {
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

// ConfirmContent returns nil if the cohort of every chunk confirms that it has it, and that no order stands against it.
func (a *Archive) ConfirmContent(ctx context.Context, c Content) error {
	if c.chunks == nil {
		return nil
	}
	u := a.newUploader(ctx, c.chunks.Space, AddOptions{Progress: new(Progress)})
	l := lists{source: (&Folder{archive: a}).source(ctx)}
	var confirm func(b blob) error
	confirm = func(b blob) error {
		if _, err := u.reuse(stampedChunk{min(b.size, proof.MaxBlockBytes), b.Hash}); err != nil || b.depth == 0 {
			return err
		}
		parts, _, err := l.parts(b)
		for i := 0; i < len(parts) && err == nil; i++ {
			err = confirm(parts[i])
		}
		return err
	}
	if err := u.uploads.finish(confirm(*c.chunks)); err != nil || !u.lacksStamped.Load() {
		return err
	}
	return fmt.Errorf("%w: some chunk that was uploaded is not confirmed to be there still", client.ErrRefused)
}
