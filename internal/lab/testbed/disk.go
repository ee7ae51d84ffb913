package testbed

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

func (n *Node) storeDir() string { return home.StorePath(n.Dir) }

// Holds reports whether a running peer's store has both the proof and the bytes
// of a revision, whatever the peer tells others.
func (n *Node) Holds(ctx context.Context, block proof.BlockID, revision proof.Revision) bool {
	control, err := n.Control()
	if err != nil {
		return false
	}
	entries, _ := control.Revisions(ctx, block)
	return slices.ContainsFunc(entries, func(e store.Entry) bool { return e.Revision == revision && e.Held })
}

// HoldsWhole is like Holds, but does not take the word of the store's index. It reads
// the proof and the bytes from the disk, verifies the one, and hashes the other.
func (n *Node) HoldsWhole(ctx context.Context, v *proof.Verifier, block proof.BlockID, revision proof.Revision) bool {
	control, err := n.Control()
	if err != nil {
		return false
	}
	entries, _ := control.Revisions(ctx, block)
	return slices.ContainsFunc(entries, func(e store.Entry) bool {
		if e.Revision != revision {
			return false
		}
		p, err := control.Proof(ctx, e.Ref)
		if err != nil {
			return false
		}
		if verified, err := v.Verify(p, proof.At(time.Now())); err != nil || verified.Ref() != e.Ref {
			return false
		}
		data, err := control.Bytes(ctx, e.Ref)
		return err == nil && p.Proposal.CheckContent(data) == nil
	})
}

// Harmed reports whether the lab has ever wiped, rolled back or damaged the peer's store.
func (n *Node) Harmed() bool { return n.harmed.Load() }

// Wipe kills a peer and deletes its store. It keeps its identity.
func (n *Node) Wipe() error {
	n.Kill()
	n.harmed.Store(true)
	return os.RemoveAll(n.storeDir())
}

// A Backup is a copy of one peer's store.
type Backup struct {
	node *Node
	dir  string
}

// BackUp copies a peer's store as a crash would have left it.
// A running peer is paused meanwhile.
func (n *Node) BackUp() (Backup, error) {
	dir, err := os.MkdirTemp(n.Dir, "backup-")
	if err != nil {
		return Backup{}, err
	}
	if n.Pause() == nil {
		defer n.Resume()
		n.awaitStopped()
	}
	return Backup{n, dir}, os.CopyFS(dir, os.DirFS(n.storeDir()))
}

// Restore kills the peer and puts its old store back. It can be done once.
func (b Backup) Restore() error {
	if err := b.node.Wipe(); err != nil {
		return err
	}
	return os.Rename(b.dir, b.node.storeDir())
}

// LimitDisk sets the room that a peer's store has from its next start. Zero is no limit.
func (n *Node) LimitDisk(maxBytes int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.spec.MaxDiskBytes = maxBytes
}

// FlipBit damages every copy of some content on a peer's disk, running or not.
func (n *Node) FlipBit(content []byte) error {
	flipped := false
	err := filepath.WalkDir(n.storeDir(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		found, err := flipBit(path, content)
		if found {
			flipped = true
			n.harmed.Store(true)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // the peer has just deleted it
		}
		return err
	})
	if err == nil && !flipped {
		return errors.New("the content is not on the peer's disk")
	}
	return err
}

func flipBit(path string, content []byte) (found bool, err error) {
	data, err := os.ReadFile(path)
	if err != nil || !bytes.Contains(data, content) {
		return false, err
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return false, err
	}
	defer f.Close()
	for at := bytes.Index(data, content); at >= 0 && err == nil; at = bytes.Index(data, content) {
		at += len(content) / 2
		data[at] ^= 1
		_, err = f.WriteAt(data[at:at+1], int64(at))
	}
	return true, err
}
