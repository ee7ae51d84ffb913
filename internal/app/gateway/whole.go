package gateway

import (
	"archive/tar"
	"archive/zip"
	"compress/flate"
	"context"
	"fmt"
	"io"
	"io/fs"
	"mime"
	"net/http"
	"strings"
	"time"
	"unicode"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/public"
)

// This file serves a whole revision as one tar or zip file. It holds a folder NAME-REVISION, and beside that NAME-REVISION.receipt.

// A zip file ends with a list of its entries, which is kept until then. maxZipBytes bounds those lists, for all callers together.
const (
	maxZipBytes   = 128 << 20
	zipEntryBytes = 256 // besides its path
)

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

// each visits the receipt and then the entries, with their paths in the file, and with what writes a file's bytes.
func (h whole) each(ctx context.Context, visit func(e archive.Entry, content func(io.Writer) error) error) error {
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
	if denied, collection := g.Policy.List(), p.key.archive.Collection(); denied.BearsOn(collection) {
		err := p.folder.Walk(ctx, func(e archive.Entry) error {
			if denied.HasFile(collection, p.folder.Name, e) {
				return public.ErrDenied
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	var receiptBytes byteCount
	if err := p.folder.WriteReceipt(ctx, &receiptBytes); err != nil {
		return err
	}
	h := whole{folder: p.folder, top: topName(p.folder)}
	h.receipt = archive.Entry{Path: h.top + ".receipt", Kind: archive.File, Perm: 0o644, Size: int64(receiptBytes), Modified: p.folder.Block.Proof.Charter.Anchor.Epoch.Time.Std()}
	write := h.writeTar
	if format == "tar" {
		size, err := h.tarBytes(ctx)
		if err != nil {
			return err
		}
		w.Header().Set("Content-Length", fmt.Sprint(size)) // nothing else shows that a tar file was cut between two entries
		w.Header().Set("Content-Type", "application/x-tar")
	} else {
		memory, err := h.zipMemory(ctx)
		if err != nil {
			return err
		} else if !g.zips.TryAcquire(memory) {
			return fmt.Errorf("%w: too many zip files are under way; try again, or ask for ?format=tar", client.ErrRefused)
		}
		defer g.zips.Release(memory)
		write = h.writeZip
		w.Header().Set("Content-Type", "application/zip")
	}
	w.Header()["Cache-Control"] = cacheNever // as for a proof
	w.Header().Set("Accept-Ranges", "none")
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": h.top + "." + format}))
	if w.WriteHeader(http.StatusOK); r.Method == http.MethodHead {
		return nil
	}
	ctx, relax := archive.Hurry(ctx)
	relax() // a download that is under way is worth waiting for
	if err := write(ctx, w); err != nil {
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

func (h whole) tarBytes(ctx context.Context) (size byteCount, _ error) {
	const record = 512
	err := h.each(ctx, func(e archive.Entry, _ func(io.Writer) error) error {
		header := tarHeader(e)
		size += byteCount((header.Size + record - 1) / record * record)
		return tar.NewWriter(&size).WriteHeader(header)
	})
	return size + 2*record, err
}

func (h whole) writeTar(ctx context.Context, to io.Writer) error {
	w := tar.NewWriter(to)
	err := h.each(ctx, func(e archive.Entry, content func(io.Writer) error) error {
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

// zipMemory returns what the list of entries will take. It refuses a folder that a zip file cannot hold as it is.
func (h whole) zipMemory(ctx context.Context) (bytes int64, _ error) {
	err := h.each(ctx, func(e archive.Entry, _ func(io.Writer) error) error {
		if bytes += zipEntryBytes + int64(len(e.Path)); bytes > maxZipBytes/2 {
			return fmt.Errorf("%w: this folder has too many files for a zip file; ask for ?format=tar", client.ErrBadInput)
		} else if strings.Contains(e.Path, `\`) {
			return fmt.Errorf("%w: %q has a backslash, which programs take for a slash in a zip file; ask for ?format=tar", client.ErrBadInput, e.Path)
		}
		return nil
	})
	return bytes, err
}

// writeZip compresses nothing, or any stranger could take the gateway's processors. Readers that stream a zip file
// cannot find the end of a stored entry, so each is deflated at the level that only frames it.
func (h whole) writeZip(ctx context.Context, to io.Writer) error {
	w := zip.NewWriter(to)
	framer, _ := flate.NewWriter(nil, flate.NoCompression) // only a bad level could fail
	w.RegisterCompressor(zip.Deflate, func(out io.Writer) (io.WriteCloser, error) {
		framer.Reset(out)
		return framer, nil
	})
	err := h.each(ctx, func(e archive.Entry, content func(io.Writer) error) error {
		header, mode := &zip.FileHeader{Name: e.Path, Method: zip.Deflate, Modified: e.Modified.In(time.UTC)}, e.Perm
		switch e.Kind {
		case archive.Dir:
			header.Name, mode, content = e.Path+"/", mode|fs.ModeDir, func(io.Writer) error { return nil }
		case archive.Link:
			mode, content = fs.ModePerm|fs.ModeSymlink, func(w io.Writer) error { _, err := io.WriteString(w, e.Target); return err }
		}
		header.SetMode(mode)
		file, err := w.CreateHeader(header)
		if err != nil {
			return err
		}
		return content(file)
	})
	if err != nil {
		return err
	}
	return w.Close()
}
