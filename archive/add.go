package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/semaphore"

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
	// Replace lets the tree take the place of a block, and lets an empty or partly unmounted tree or a lone file take that of a folder with files. It gains
	// no speed. It is off because those are what a mistyped name and a disk that is not mounted look like. Set it when you mean one of
	// them. See journal/replacing.md.
	Replace bool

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
// If the tree would not fit in the quota, the error is a [QuotaError], and nothing is uploaded.
// If another writer has changed the name since Add began, the error is [client.ErrConflict].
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asked := make(chan room, 1)
	go func() { asked <- a.askRoom(ctx) }()
	last, err := a.readBase(ctx, name) // first, so that whatever is saved while the tree is read counts as a rival
	if err != nil {
		return nil, err
	}
	total, err := tree.measure(ctx)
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
	if !o.Replace {
		if err := a.checkReplacement(ctx, name, last, total, tree.lone != ""); err != nil {
			return nil, err
		} else if err := a.checkMounted(ctx, name, last, tree); err != nil {
			return nil, err
		}
	}
	o.Progress.Total.Store(total.Bytes)
	var titleUnsure bool
	if o.Title == "" && len(last.unread) > 0 {
		last.Title, titleUnsure = a.titleAmong(ctx, name, last.unread)
	}

	m := Manifest{Date: last.Date, Title: cmp.Or(o.Title, last.Title), Note: cmp.Or(o.Note, last.Note), space: last.space}
	room := <-asked
	spare, err := a.checkRoom(ctx, room, total, func() (int64, error) {
		trial := m
		return a.upload(ctx, tree, &trial, &slack{tight: true}, AddOptions{DryRun: true, Resend: o.Resend, Progress: new(Progress)})
	})
	if err != nil {
		return nil, err
	}
	f := &Folder{Name: name, TitleUnsure: titleUnsure, Unkept: tree.unkept.Unkept, QuotaUnchecked: room.unknown, archive: a, pinned: o.DryRun}

	// A name that has no folder is passed over in the list, so it can be entered while the chunks are uploaded.
	listed := make(chan enlisting, 1)
	if !o.DryRun {
		go func() { listed <- a.enlist(ctx, name) }()
	}

	if _, err := a.upload(ctx, tree, &m, spare, o); err != nil {
		return nil, err
	} else if f.Manifest = m; o.DryRun {
		return f, nil
	}
	if !o.Replace && m.Counts != total { // the tree has changed since it was judged
		if err := a.checkReplacement(ctx, name, last, m.Counts, tree.lone != ""); err != nil {
			return nil, err
		}
	}
	if len(tree.mounts) > 0 {
		f.MountsUnrecorded = a.recordMounts(ctx, tree, &m)
	} else if o.Replace && last.holds.IsFolder {
		f.MountsUnrecorded = a.clearMounts(ctx, &m)
	}
	if f.MountsUnrecorded != nil && ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}

	// The name is listed first, so that no interruption leaves a saved folder out.
	list := <-listed
	if list.err != nil && o.Progress.Moved.Load() > 0 {
		list = a.enlist(ctx, name) // it may have been crowded out by our own uploads
	}
	if list.err != nil {
		list.err = a.enlistElsewhere(ctx, name)
	}

	block := a.kept(ctx, a.blocks, name)
	unchanged := func() bool { return block != nil && !o.Resend && contentOf(block) == proof.ContentRoot(m.encode()) }
	if unchanged() {
		block = a.confirm(ctx, name, block, client.GetOptions{NoBytes: true})
	}
	if !unchanged() || !block.Fresh || !block.Kept || blemished(block) {
		if len(tree.mounts) > 0 && f.MountsUnrecorded != nil { // no revision is saved without its record
			return nil, f.MountsUnrecorded
		}
		m.Date, m.Note = proof.At(time.Now()), o.Note
		if block, err = a.commit(ctx, name, &m, last); err != nil {
			return nil, err
		}
		f.Replaced = last.holds
	}
	block.Data = m.encode()
	if list.err != nil {
		list = a.enlist(ctx, name) // the manifest has waited for its own cohort, and the list's may be back too
	}
	f.Manifest, f.Block, f.Unlisted, f.ListGap = m, block, list.err, list.gap
	return f, nil
}

// upload stores the chunks of a tree, and gives m their root and counts.
// It returns what the new chunks count against a quota, with their manifest if there are any.
func (a *Archive) upload(ctx context.Context, tree *diskTree, m *Manifest, spare *slack, o AddOptions) (charged int64, err error) {
	u := &uploader{AddOptions: o, archive: a, space: m.space, spare: spare, uploads: newTransfers(ctx), sent: recent.New[proof.Hash, bool](sentMemory)}
	w := newTreeWriter(u.save)
	if err = tree.copyTo(u.uploads.ctx, w, o); err == nil {
		m.root, err = w.finish()
	}
	if err := u.uploads.finish(err); err != nil {
		return 0, cmp.Or(context.Cause(ctx), err) // the manifest was not sent, whatever became of a chunk that was cut short
	}
	if m.Counts, charged = w.Counts, u.charged.Load(); charged > 0 {
		charged += int64(len(m.encode())) + client.RevisionOverheadBytes + listBytes
		if len(tree.mounts) > 0 {
			charged += int64(len(tree.mountRecord())) + client.RevisionOverheadBytes
		}
	}
	return charged, nil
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
func blemished(b *client.Block) bool { return b.Settled && (b.Forked || b.Unanchored()) }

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
	spare   *slack
	uploads transfers
	sent    *recent.Map[proof.Hash, bool]
	charged atomic.Int64 // what the chunks that were sent count against a quota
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
	if u.spare.tight && !u.Resend && a.hasAnywhere(ctx, b.ChunkID, stored) {
		share.finish()
		return nil
	}
	cost := int64(len(stored)) + client.RevisionOverheadBytes
	turn := semaphore.NewWeighted(1) // for the one write that the check of the quota has allowed for
	moved, salt, err := hedge(ctx, &a.writes, b.names(), func(ctx context.Context, salt int, name string, alive func()) (bool, error) {
		started := time.Now()
		var newest *client.Block
		if !u.Resend {
			newest = a.newestProof(ctx, a.chunks, name)
		}
		if a.has(ctx, name, newest, b.Hash, stored) {
			return false, nil
		} else if u.DryRun {
			return true, nil
		}
		hasTurn := turn.TryAcquire(1)
		if !hasTurn && !u.spare.spend(cost) {
			if hasTurn = turn.Acquire(ctx, 1) == nil; !hasTurn {
				return false, context.Cause(ctx)
			}
		}
		// Members mend a lost revision from a new one that has the same bytes.
		if newest != nil && !newest.Kept && contentOf(newest) != proof.ContentRoot(stored) {
			u.Progress.Unmended.Add(1)
		}
		_, err := a.put(ctx, a.chunks, name, stored, client.PutOptions{Patience: u.spare.patience(), Progress: func(bytes int) {
			alive()
			share.advance(int(int64(bytes) * b.size / int64(len(stored))))
		}})
		if errors.Is(err, client.ErrStewards) && !a.writes.aliveSince(started) {
			return true, hopeless{err}
		}
		if passing(err) && hasTurn {
			turn.Release(1)
		}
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
		u.charged.Add(cost)
	}
	if salt > 0 {
		u.Progress.Diverted.Add(1)
	}
	share.finish()
	return nil
}
