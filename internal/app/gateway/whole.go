package gateway

import (
	"archive/tar"
	"context"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strings"
	"unicode"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

// This file serves a whole revision as one tar or zip file. It holds a folder NAME-REVISION, and beside that NAME-REVISION.receipt.

func wantsWhole(r *http.Request) bool { return r.URL.RawQuery != "" && r.URL.Query().Has("format") }

// A whole is what goes into such a file.
type whole struct {
	folder  *archive.Folder
	top     string
	receipt archive.Entry
}

// topName returns a name for a revision that is one harmless segment on any system.
func topName(f *archive.Folder) string {
	const maxRunes = 40
	name := strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) || unicode.IsMark(r) || r == '-' || r == '.' {
			return r
		}
		return '_'
	}, f.Name)
	return strings.TrimLeft(fmt.Sprintf("%.*s-%v", maxRunes, name, f.Block.Revision), "-.")
}

// An entryVisitor is given an entry with its path in the file, and with what writes a file's bytes.
type entryVisitor func(e archive.Entry, content func(io.Writer) error) error

// entries visits all that goes into a file, as often as it is called.
type entries func(entryVisitor) error

func (h whole) entries(ctx context.Context) entries {
	return func(visit entryVisitor) error { return h.each(ctx, visit) }
}

// each visits the receipt and then the folder's entries.
func (h whole) each(ctx context.Context, visit entryVisitor) error {
	top := h.folder.Top()
	if top.Path = h.top; top.Modified.IsZero() {
		top.Perm, top.Modified = 0o755, h.receipt.Modified
	}
	if err := visit(h.receipt, func(w io.Writer) error { return h.folder.WriteReceipt(ctx, w) }); err != nil {
		return err
	} else if err := visit(top, nil); err != nil {
		return err
	}
	walk := func(visit func(archive.Entry) error) error { return h.folder.Walk(ctx, visit) }
	return nested(walk, func(e archive.Entry) error {
		named := e
		named.Path = h.top + "/" + e.Path
		return visit(named, func(w io.Writer) error {
			for data, err := range h.folder.Read(ctx, e, 0, e.Size) {
				if err != nil {
					return err
				} else if _, err := w.Write(data); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

// serveWhole reads the whole index before it answers, so that only a file's bytes can fail after the status.
func (g *gateway) serveWhole(w http.ResponseWriter, r *http.Request, p place) error {
	format, ctx := r.URL.Query().Get("format"), r.Context()
	switch {
	case format != "tar" && format != "zip":
		return fmt.Errorf("%w: ?format is tar or zip", client.ErrBadInput)
	case p.key.path != "":
		return fmt.Errorf("%w: ?format is for the whole of %q, which its receipt covers, and not for a path in it", client.ErrBadInput, p.folder.Name)
	case wantsBarePart(r): // wget would skip so many bytes of a whole reply
		return fmt.Errorf("%w: this file cannot be resumed, since its receipt may have gained a stamp; fetch it whole", client.ErrConflict)
	}
	var receiptBytes byteCount
	if err := p.folder.WriteReceipt(ctx, &receiptBytes); err != nil {
		return err
	}
	h := whole{folder: p.folder, top: topName(p.folder)}
	h.receipt = archive.Entry{Path: h.top + ".receipt", Kind: archive.File, Perm: 0o644, Size: int64(receiptBytes), Modified: p.folder.Block.Proof.Charter.Anchor.Epoch.Time.Std()}
	each := h.entries(ctx)
	measure, write, kind := tarBytes, writeTar, "application/x-tar"
	if format == "zip" {
		memory, err := zipMemory(each)
		if err != nil {
			return err
		} else if !g.zips.TryAcquire(memory) {
			return fmt.Errorf("%w: too many zip files are under way; try again, or ask for ?format=tar", client.ErrRefused)
		}
		defer g.zips.Release(memory)
		measure, write, kind = zipBytes, writeZip, "application/zip"
	}
	size, err := measure(each)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Length", fmt.Sprint(size)) // behind a proxy, nothing else shows that the file was cut short
	w.Header().Set("Content-Type", kind)
	w.Header()["Cache-Control"] = cacheNever // as for a proof
	w.Header().Set("Accept-Ranges", "none")
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": h.top + "." + format}))
	if w.WriteHeader(http.StatusOK); r.Method == http.MethodHead {
		return nil
	}
	ctx, relax := archive.Hurry(ctx)
	relax() // a download that is under way is worth waiting for
	if err := write(h.entries(ctx), w); err != nil {
		if r.Context().Err() == nil {
			g.warn("file cut short", r, err)
		}
		panic(http.ErrAbortHandler)
	}
	return nil
}

func tarHeader(e archive.Entry) *tar.Header {
	h := &tar.Header{Typeflag: tar.TypeReg, Name: e.Path, Mode: int64(e.Perm), ModTime: e.Modified, Size: e.Size, Format: tar.FormatPAX}
	switch e.Kind {
	case archive.Dir:
		h.Typeflag, h.Name, h.Size = tar.TypeDir, e.Path+"/", 0
	case archive.Link:
		h.Typeflag, h.Linkname, h.Size = tar.TypeSymlink, e.Target, 0
	}
	return h
}

func tarBytes(each entries) (size byteCount, _ error) {
	const record = 512
	err := each(func(e archive.Entry, _ func(io.Writer) error) error {
		header := tarHeader(e)
		size += byteCount((header.Size + record - 1) / record * record)
		return tar.NewWriter(&size).WriteHeader(header)
	})
	return size + 2*record, err
}

func writeTar(each entries, to io.Writer) error {
	w := tar.NewWriter(to)
	err := each(func(e archive.Entry, content func(io.Writer) error) error {
		if err := w.WriteHeader(tarHeader(e)); err != nil || e.Kind != archive.File {
			return err
		}
		return content(w)
	})
	if err != nil {
		return err
	}
	return w.Close()
}
