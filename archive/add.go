package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/proof"
)

// AddOptions are the choices of [Archive.Add]. The zero value will do.
type AddOptions struct {
	Title string // of the folder; if it is empty, the folder keeps the one that it has
	Note  string // on this version
	// Exclude leaves out whatever matches one of these patterns, and all below it. They are those of git and rsync, with braces,
	// or paths that lead into the tree; docs/folders.md has the rules. One that has two meanings in this tree is [client.ErrBadInput].
	// It keeps out what must not be published, which cannot be taken back. The gain was not measured. It is empty by default, so
	// that nothing is left out unasked. Set it when the tree has such files. See journal/exclude.md.
	Exclude []string
	// DryRun writes nothing. The Progress says what would be uploaded, and the Folder has no Block.
	// Its gain was not measured. It is off because nothing is then stored. Set it to see first what an add would publish and
	// upload. No journal entry covers the choice.
	DryRun bool
	// Resend uploads even the chunks that members say they hold.
	// It mends a folder whose bytes they have lost without knowing or admitting it.
	// That gain was not measured. It is off because it sends the whole folder again: for Go's source tree that was 60 MiB, against
	// 0.8 MiB after one small change. Set it when files cannot be restored after an ordinary add. See journal/archive.md for those
	// figures; no entry covers the choice.
	Resend bool

	Progress *Progress
	// Added is told of each entry, once it has been read.
	Added func(Entry)
	// Skipped is told of each socket, pipe or device, none of which can be stored.
	Skipped func(path string)
	// Unmatched is told, before anything is uploaded, of each pattern that leaves nothing out.
	Unmatched func(pattern string)
}

// Add stores the tree at path as the newest version of name. A lone file is
// stored as a folder that holds it. Only chunks that the folder lacks are
// uploaded, so to resume an Add that was interrupted, call it again.
//
// The manifest is written last, once every chunk below it is saved, and only if
// it differs from the newest, or that is unanchored or forked.
// A tree that has any home's secret key or token in it is [client.ErrBadInput].
func (a *Archive) Add(ctx context.Context, path, name string, o AddOptions) (*Folder, error) {
	if err := errors.Join(checkName(name), checkText("title", o.Title, maxTitleBytes), checkText("note", o.Note, maxNoteBytes)); err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrBadInput, err)
	}
	o.Progress = cmp.Or(o.Progress, new(Progress))
	tree, err := openTree(path, o.Exclude)
	if err != nil {
		return nil, err
	}
	defer tree.root.Close()
	total, err := tree.measure()
	if err != nil {
		return nil, err
	}
	unmatched, err := tree.exclude.unmatched()
	if err != nil {
		return nil, err
	}
	for i := 0; i < len(unmatched) && o.Unmatched != nil; i++ {
		o.Unmatched(unmatched[i])
	}
	o.Progress.Total.Store(total)
	last, before, unread, err := a.last(ctx, name)
	if err != nil {
		return nil, err
	}
	var titleUnsure bool
	if o.Title == "" && len(unread) > 0 {
		last.Title, titleUnsure = a.titleAmong(ctx, name, unread)
	}

	// A name that has no folder is passed over in the list, so it can be entered while the chunks are uploaded.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	listed := make(chan enlisting, 1)
	if !o.DryRun {
		go func() { listed <- a.enlist(ctx, name) }()
	}

	u := &uploader{AddOptions: o, archive: a, space: last.space, uploads: newTransfers(ctx), sent: recent.New[proof.Hash, bool](sentMemory)}
	w := newTreeWriter(u.save)
	m := Manifest{Date: last.Date, Title: cmp.Or(o.Title, last.Title), Note: cmp.Or(o.Note, last.Note), space: last.space}
	if err = tree.copyTo(u.uploads.ctx, w, o); err == nil {
		m.root, err = w.finish()
	}
	if err := u.uploads.finish(err); err != nil {
		return nil, cmp.Or(context.Cause(ctx), err) // the manifest was not sent, whatever became of a chunk that was cut short
	}
	if m.Counts = w.Counts; o.DryRun {
		return &Folder{Manifest: m, Name: name, TitleUnsure: titleUnsure, archive: a, pinned: true}, nil
	}

	// The name is listed first, so that no interruption leaves a saved folder out.
	list := <-listed
	if list.err != nil && o.Progress.Moved.Load() > 0 {
		list = a.enlist(ctx, name) // it may have been crowded out by our own uploads
	}
	if list.err != nil {
		list.err = a.enlistElsewhere(ctx, name)
	}

	var replaced Predecessor
	block := a.kept(ctx, a.blocks, name)
	unchanged := func() bool { return block != nil && !o.Resend && contentOf(block) == proof.ContentRoot(m.encode()) }
	if unchanged() {
		block = a.confirm(ctx, name, block, client.GetOptions{NoBytes: true})
	}
	if !unchanged() || !block.Fresh || !block.Kept || blemished(block) {
		if block != nil && before != nil && block.Revision != before.Revision {
			before = nil // the name was written during the upload
		}
		m.Date, m.Note = proof.At(time.Now()), o.Note
		if block, err = a.commit(ctx, name, m.encode()); err != nil {
			return nil, err
		}
		replaced = a.replacedBy(ctx, name, block, before)
	}
	block.Data = m.encode()
	if list.err != nil {
		list = a.enlist(ctx, name) // the manifest has waited for its own cohort, and the list's may be back too
	}
	return &Folder{Manifest: m, Name: name, Block: block, Unlisted: list.err, ListGap: list.gap, Replaced: replaced, TitleUnsure: titleUnsure, archive: a}, nil
}

// confirm reads a name again, strictly, if b is unconfirmed. An ordinary read does not wait for
// members that are a moment late, and a write would have to. If that read fails, it returns b.
func (a *Archive) confirm(ctx context.Context, name string, b *client.Block, o client.GetOptions) *client.Block {
	if confirmed(b) || b.Gap {
		return b
	}
	o.Strict = true
	if newest, err := a.get(ctx, a.blocks, name, o); err == nil {
		return newest
	}
	return b
}

// blemished reports whether what a cohort has settled on as the newest revision is worth writing again, though its bytes are right.
func blemished(b *client.Block) bool { return b.Settled && (b.Forked || !b.Anchored) }

// last returns the manifest that a new version of name follows. If the name has
// none in the present format, the result has only the space in which to begin.
// It also returns what the name holds, or nil if the cohort has not confirmed that, and its revisions if the newest was not read.
func (a *Archive) last(ctx context.Context, name string) (m Manifest, holds *Predecessor, unread []*client.Block, err error) {
	var b *client.Block
	err = a.persist(ctx, func() (err error) {
		if b, err = a.get(ctx, a.blocks, name, client.GetOptions{}); errors.Is(err, client.ErrGap) {
			return client.ErrAbsent // what is lost can be written again
		}
		return err
	})
	if err == nil {
		b = a.confirm(ctx, name, b, client.GetOptions{}) // an older one may have another title
		if m, err = ParseManifest(b.Data); errors.Is(err, ErrNewerFormat) {
			return m, nil, nil, fmt.Errorf("%q: %w; or delete it first", name, err)
		} else if confirmed(b) {
			holds = &Predecessor{Revision: b.Revision, IsFolder: err == nil}
		}
		if err == nil && m.root != nil {
			return m, holds, nil, nil
		}
		return Manifest{space: newSpace(name, b.Revision)}, holds, nil, nil
	} else if errors.Is(err, client.ErrAbsent) {
		holds = new(Predecessor)
	}
	// The newest revision may be a tombstone, or have lost its bytes.
	if history, _ := a.log(ctx, a.blocks, name); len(history) > 0 {
		return Manifest{space: newSpace(name, history[0].Revision)}, holds, history, nil
	} else if errors.Is(err, client.ErrAbsent) {
		return Manifest{space: newSpace(name, proof.Revision{})}, holds, nil, nil
	}
	return m, nil, nil, err
}

// titleTries bounds the revisions that are read for a title, since each that is lost may take a whole timeout.
const titleTries = 4

// titleAmong returns the title of the newest revision that can be read, and whether a later one may have had another.
// It does not look beneath a tombstone or another kind of block, which ends a title.
func (a *Archive) titleAmong(ctx context.Context, name string, history []*client.Block) (title string, unsure bool) {
	for i, b := range history[:min(len(history), titleTries)] {
		if b.Deleted || b.Size > maxManifestBytes {
			return "", i > 0
		}
		if whole, err := a.get(ctx, a.chunks, name, client.GetOptions{Revision: b.Revision, AnyHolder: true}); err == nil {
			if m, err := ParseManifest(whole.Data); err == nil {
				title = m.Title
			}
			return title, i > 0
		}
	}
	return "", true
}

// replacedBy returns what a saved manifest has replaced, which is looked up unless it is known.
func (a *Archive) replacedBy(ctx context.Context, name string, saved *client.Block, known *Predecessor) Predecessor {
	if known != nil {
		return *known
	}
	return a.newestOf(ctx, name, func(b *client.Block) bool { // each attempt to commit it may be in the log
		return saved.Revision.After(b.Revision) && contentOf(b) != contentOf(saved)
	})
}

func checkName(name string) error {
	if IsReserved(name) {
		return fmt.Errorf("%w: names under %q are the archive's own", proof.ErrName, reservedPrefix)
	}
	return proof.CheckName(name)
}

func checkText(what, text string, limit int) error {
	if len(text) > limit || !utf8.ValidString(text) {
		return fmt.Errorf("a %s is at most %d bytes of UTF-8", what, limit)
	}
	return nil
}

// sentMemory is how many chunks an uploader remembers, so as not to ask about a repeated one.
const sentMemory = 1 << 16

// An uploader stores chunks in the background. A chunk's hash is all that its parent needs,
// so reading never waits for compression or for an upload, only for room to start one.
type uploader struct {
	AddOptions
	archive *Archive
	space   Space
	uploads transfers
	sent    *recent.Map[proof.Hash, bool]
}

// save is a sink.
func (u *uploader) save(chunk []byte, isContent bool) (blob, error) {
	b := blob{size: int64(len(chunk)), ChunkID: ChunkID{u.space, proof.ContentRoot(chunk)}}
	share := &share{progress: u.Progress}
	if isContent {
		share.size = b.size
	}
	if sent, _ := u.sent.Get(b.Hash); sent {
		share.finish()
		return b, context.Cause(u.uploads.ctx)
	}
	u.sent.Put(b.Hash, true)
	chunk = bytes.Clone(chunk)
	return b, u.uploads.start(b.size, func(ctx context.Context) error { return u.upload(ctx, b, compress(chunk), share) })
}

// upload stores a chunk under the first of its names whose cohort takes it in good time.
func (u *uploader) upload(ctx context.Context, b blob, stored []byte, share *share) error {
	a := u.archive
	moved, salt, err := hedge(ctx, &a.writes, b.names(), func(ctx context.Context, salt int, name string, alive func()) (bool, error) {
		if !u.Resend && a.has(ctx, name, b.Hash, stored) {
			return false, nil
		} else if u.DryRun {
			return true, nil
		}
		_, err := a.put(ctx, a.chunks, name, stored, client.PutOptions{Progress: func(bytes int) {
			alive()
			share.advance(int(int64(bytes) * b.size / int64(len(stored))))
		}})
		if passing(err) && salt+1 < salts {
			a.pause(ctx, salt+1) // the cause may be our own line, and the next cohort no better
		}
		return true, err
	})
	if err != nil {
		return err
	}
	if moved {
		u.Progress.Moved.Add(share.size)
	}
	if salt > 0 {
		u.Progress.Diverted.Add(1)
	}
	share.finish()
	return nil
}
