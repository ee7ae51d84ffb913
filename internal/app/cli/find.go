package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/text/unicode/norm"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

type findCommand struct {
	Pattern string `arg:"" help:"A part of the name, or a pattern such as '*.{tif,jpg}'. With a slash it is compared with the path. Case does not matter."`
	Name    string `arg:"" optional:"" help:"The folder to search, or FOLDER/PATH. By default, all folders."`
	versionFlag
	caveatFlag
}

type foundResult struct {
	Folder   string         `json:"folder"`
	Revision proof.Revision `json:"revision"`
	entryResult
}

func describeFound(f *archive.Folder, e archive.Entry, doubts *marksResult) foundResult {
	return foundResult{f.Name, f.Block.Revision, describeEntry(e, doubts)}
}

// loosely returns what a name has in common with its other cases, and its other ways of encoding accents.
func loosely(name string) string {
	// By way of capitals, since a letter can have two small forms, as sigma has. Each stays one letter, for the sake of "?".
	return strings.ToLower(strings.ToUpper(norm.NFC.String(name)))
}

func (cmd *findCommand) Run(ctx context.Context, g *globals) error {
	if cmd.Name == "" && !cmd.Revision.IsZero() {
		return badInput("--revision needs a folder's name")
	}
	out, pattern := g.newList(), loosely(cmd.Pattern)
	search := func(folder *archive.Folder, from archive.Entry) error {
		doubts := doubtsOf(folder)
		return folder.WalkFrom(ctx, from, func(e archive.Entry) error {
			shown, text := e, e.Name()
			if shown.Path = folder.Name + "/" + e.Path; strings.Contains(pattern, "/") {
				text = shown.Path
			}
			if text = loosely(text); !strings.Contains(text, pattern) && !doublestar.MatchUnvalidated("**/"+pattern, text) {
				return nil
			}
			return out.add(describeFound(folder, e, doubts), entryLine(shown))
		})
	}
	if cmd.Name != "" {
		return cmd.deliverEntry(ctx, g, (*archive.Archive).OpenNameOrPath, cmd.Name, "", cmd.caveatFlag, func(f *archive.Folder, from archive.Entry) error { return out.end(search(f, from)) })
	}
	return g.withArchive(func(a *archive.Archive) error {
		list, err := a.List(ctx, false)
		if err != nil {
			return err
		}
		warnOfList(list)
		caveat := list.Caveat()
		var failures error // one folder that cannot be read must not hide what the others have
		for i := 0; i < len(list.Folders) && ctx.Err() == nil; i++ {
			folder, err := a.Open(ctx, list.Folders[i].Name, client.GetOptions{MinRevision: list.Folders[i].Revision})
			if err == nil {
				if doubts := folder.Doubts(); doubts != list.Folders[i].Doubts() {
					warnOf(fmt.Sprintf("revision %v of %q", folder.Block.Revision, folder.Name), doubts)
				}
				caveat, err = caveat.And(folder.Doubts()), search(folder, folder.Top())
			}
			failures = errors.Join(failures, err)
		}
		return cmd.delivered(out.end(errors.Join(failures, ctx.Err())), caveat)
	})
}
