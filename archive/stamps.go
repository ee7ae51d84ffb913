package archive

import (
	"bufio"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lanternpost.org/lanternpost/proof"
)

// Stamps spare an Add the reading of files that have not changed since the last. They are a file of records in the order of the index,
// so the old ones are read, and new ones written, as the tree is walked. Whatever goes wrong with them only has files read again.
// A nil *stamps knows and keeps nothing.
type stamps struct {
	path     string
	old, new *os.File
	in       *gob.Decoder
	next     *stamp   // nil at the end
	packs    []*stamp // the last two that came before it
	space    Space    // in which the chunks were saved
	out      *bufio.Writer
	encoder  *gob.Encoder

	// The mount of the last file that was looked at. It lasts while that file's folder is open.
	mountIn     *os.Root
	mountDevice uint64
	mount       string
}

// A stamp is what one file came to, or one pack.
type stamp struct {
	Key    string // of the file in the index; empty for a pack
	SHA256 Digest
	Chunks []stampedChunk
	// Seal is a hash of all that, and of the state in which it holds: the file's mount, inode, size and times, or the hashes of the pack's files.
	Seal Digest
}

type stampedChunk struct {
	Size int64
	Hash proof.Hash
}

func (s *stamp) seal(space Space, state string) Digest {
	hash := sha256.New()
	fmt.Fprintf(hash, "%s%q%q%s", space[:], s.Key, state, s.SHA256[:])
	for _, c := range s.Chunks {
		fmt.Fprintf(hash, "%d %s", c.Size, c.Hash[:])
	}
	return Digest(hash.Sum(nil))
}

// openStamps reads the stamps at a path, if it is not empty. With renew it begins those that are to replace them.
func openStamps(path string, space Space, renew bool) *stamps {
	if path == "" {
		return nil
	}
	s := &stamps{path: path, space: space}
	s.old, _ = os.Open(path) // a nil file fails every call, which is as good as an empty one
	s.in = gob.NewDecoder(s.old)
	if s.advance(); renew && os.MkdirAll(filepath.Dir(path), 0o700) == nil {
		s.new, _ = os.Create(path + ".new")
	}
	s.out = bufio.NewWriter(s.new)
	s.encoder = gob.NewEncoder(s.out)
	return s
}

func (s *stamps) advance() {
	if s.next = new(stamp); s.in.Decode(s.next) != nil {
		s.next = nil
	}
}

// close keeps the new stamps if they are of the whole tree.
func (s *stamps) close(whole bool) {
	if s == nil {
		return
	}
	if s.old.Close(); errors.Join(s.out.Flush(), s.new.Close()) == nil && whole {
		_ = os.Rename(s.new.Name(), s.path)
	}
}

// file returns the stamp of a file, if it is as it was then, and keeps that for the next time.
func (s *stamps) file(in *os.Root, path string, info fs.FileInfo) *stamp {
	if s == nil {
		return nil
	}
	key := sortKey(path)
	for s.packs = nil; s.next != nil && s.next.Key < key; s.advance() {
		if s.next.Key == "" {
			s.packs = append(s.packs[max(len(s.packs)-1, 0):], s.next)
		}
	}
	if s.next == nil || s.next.Key != key {
		return nil
	}
	defer s.advance()
	return s.take(s.next, s.stateOf(in, info))
}

// pack is file for the pack of files with some hashes. Its stamp is just before or after that of the last file.
func (s *stamps) pack(hashes []byte) *stamp {
	if s == nil {
		return nil
	}
	for _, near := range append(s.packs, s.next) {
		if near != nil && near.Key == "" && s.take(near, string(hashes)) != nil {
			return near
		}
	}
	return nil
}

func (s *stamps) take(old *stamp, state string) *stamp {
	if state == "" || old.Seal != old.seal(s.space, state) {
		return nil
	}
	_ = s.encoder.Encode(old) // close sees a failure
	return old
}

// note stamps what has just been read, unless its state is unknown.
func (s *stamps) note(made stamp, state string) {
	if s != nil && state != "" {
		made.Seal = made.seal(s.space, state)
		_ = s.encoder.Encode(&made)
	}
}
