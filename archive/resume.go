package archive

import (
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"os"
	"path"
	"syscall"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/system"
)

// This file lets a restore go on with the draft of a large file that an earlier one has left. It trusts none of the draft's bytes until they match their chunks.

// worthResuming is the least that a draft must have to be kept. Anything smaller comes again with a chunk or two.
const worthResuming = 1 << 20

// setAside notes an abandoned draft for the file that it may belong to, and reports whether it has.
func (r *restorer) setAside(draft string) bool {
	if info, err := r.root.Lstat(draft); err != nil || !info.Mode().IsRegular() || info.Size() < worthResuming {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	stem := path.Join(path.Dir(draft), path.Base(draft)[:draftStemBytes])
	r.leftovers[stem] = append(r.leftovers[stem], draft)
	return true
}

// dropLeftovers removes the drafts that were set aside, and that no file has taken up.
func (r *restorer) dropLeftovers() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, drafts := range r.leftovers {
		for _, draft := range drafts {
			removeIfAbandoned(r.root, draft)
		}
	}
	clear(r.leftovers)
}

// draftFor returns a locked draft for a file: one that was set aside, or else a new one.
func (r *restorer) draftFor(e Entry) (file *os.File, draft string, _ error) {
	r.mu.Lock()
	drafts := r.leftovers[draftStem(e.Path)]
	delete(r.leftovers, draftStem(e.Path))
	r.mu.Unlock()
	for _, leftover := range drafts {
		if file == nil && !e.packed {
			file, draft = takeUp(r.root, leftover), leftover
		}
		if file == nil || draft != leftover {
			removeIfAbandoned(r.root, leftover)
		}
	}
	if file != nil {
		return file, draft, nil
	}
	return newDraft(r.root, e.Path)
}

// takeUp opens and locks an abandoned draft. It returns nil unless writing to that can change nothing else, and nobody else can write to it.
func takeUp(root *os.Root, draft string) *os.File {
	file, err := root.OpenFile(draft, os.O_RDWR|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	if system.TryLock(file.Fd()) == nil {
		opened, err := file.Stat()
		named, gone := root.Lstat(draft)
		if err == nil && gone == nil && os.SameFile(opened, named) && named.Mode() == 0o600 {
			if s := opened.Sys().(*syscall.Stat_t); s.Nlink == 1 && int(s.Uid) == os.Geteuid() {
				return file
			}
		}
	}
	file.Close()
	return nil
}

// resume cuts a draft down to the chunks at its start that are right. It returns their length, and their hash if the draft was not empty.
func (r *restorer) resume(draft *os.File, e Entry) (int64, hash.Hash, error) {
	info, err := draft.Stat()
	if err != nil || info.Size() == 0 {
		return 0, nil, err
	}
	sum := sha256.New()
	right, err := r.folder.source(r.network).matching(e, io.NewSectionReader(draft, 0, info.Size()), sum)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return 0, nil, err
	}
	r.progress.Done.Add(right)
	return right, sum, draft.Truncate(right)
}

// isWorthKeeping reports whether a later restore may finish a draft whose making has ended with an error.
func (r *restorer) isWorthKeeping(draft *os.File, failure error) bool {
	lost := errors.Is(failure, ErrChunkGone) || errors.Is(failure, client.ErrGap)
	if failure == nil || r.network.Err() == nil && (lost || !errors.Is(failure, client.ErrRefused)) {
		return false
	}
	info, err := draft.Stat()
	return err == nil && info.Size() >= worthResuming
}
