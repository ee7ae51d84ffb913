package cli

import (
	"cmp"
	"context"
	"io"
	"os"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

// A pathOpener finds the folder and the path that FOLDER/PATH means.
type pathOpener func(*archive.Archive, context.Context, string, client.GetOptions) (*archive.Folder, string, error)

// deliverEntry is deliver for one entry. Without a path, the name may be FOLDER/PATH.
func (v versionFlag) deliverEntry(ctx context.Context, g *globals, open pathOpener, name, path string, flag caveatFlag, f func(*archive.Folder, archive.Entry) error) error {
	return g.withArchive(func(a *archive.Archive) (err error) {
		var folder *archive.Folder
		o := client.GetOptions{Revision: v.Revision.Revision}
		if path == "" {
			folder, path, err = open(a, ctx, name, o)
		} else {
			folder, err = a.OpenAny(ctx, name, o)
		}
		if err != nil {
			return err
		}
		return flag.delivered(v.use(folder, func(*archive.Folder) error {
			e, err := folder.Lookup(ctx, cmp.Or(path, folder.ObjectPath()))
			if err != nil {
				return err
			}
			return f(folder, e)
		}), folder.Doubts())
	})
}

type catCommand struct {
	Name   string `arg:"" help:"FOLDER/PATH, or the folder alone if the path follows, or an object as s3/BUCKET/KEY."`
	Path   string `arg:"" optional:"" help:"The file's path in the folder."`
	Output string `short:"o" path:"out" placeholder:"FILE" help:"Write it here instead of to stdout, once all of it has been checked."`
	versionFlag
	caveatFlag
}

func (cmd *catCommand) Run(ctx context.Context, g *globals) error {
	if g.JSON && cmd.Output == "" {
		return badInput("--json needs -o, since the file would go to stdout too")
	}
	return cmd.deliverEntry(ctx, g, (*archive.Archive).OpenPath, cmd.Name, cmd.Path, cmd.caveatFlag, func(folder *archive.Folder, e archive.Entry) error {
		write := func(w io.Writer) error {
			for data, err := range folder.Read(ctx, e, 0, e.Size) {
				if err != nil {
					return err
				} else if _, err := w.Write(data); err != nil {
					return err
				}
			}
			return nil
		}
		switch {
		case e.Kind == archive.Link:
			return badInput("%q is a link to %q", e.Path, e.Target)
		case e.Kind == archive.Dir:
			return badInput(`%q is a folder; "lanternpost ls" lists its files`, folder.Name+"/"+e.Path)
		case cmd.Output == "":
			return write(os.Stdout)
		}
		if err := writeFiles(outputFile{cmd.Output, write}); err != nil {
			return err
		}
		return g.print(describeFound(folder, e, doubtsOf(folder)), "wrote %v from revision %v", size(e.Size), folder.Block.Revision)
	})
}
