package cli

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/base/system"
)

// An outputFile is a file that a command was told to write, and how to write its contents.
type outputFile struct {
	path  string
	write func(io.Writer) error
}

func fileOf(path string, data []byte) outputFile {
	return outputFile{path, func(w io.Writer) error { _, err := w.Write(data); return err }}
}

// writeFiles replaces no file until it has all of them whole and synced, and they survive a power cut once it returns.
// A file keeps its owner and permissions, and a link to it stays a link. A device or a pipe is written as it is.
func writeFiles(files ...outputFile) error {
	var paths []string
	for _, f := range files {
		paths = append(paths, f.path)
	}
	if err := checkDistinct(paths); err != nil {
		return err
	}
	targets, drafts := make([]string, len(files)), make([]string, len(files))
	for i, f := range files {
		target, old, err := findTarget(f.path)
		if err == nil && target == "" {
			err = writeStream(f)
		} else if err == nil {
			targets[i], drafts[i] = target, dirOf(target)+".lanternpost-"+rand.Text()
			defer os.Remove(drafts[i])
			err = writeDraft(drafts[i], old, f.write)
		}
		if failure := new(fs.PathError); errors.As(err, &failure) && failure.Path == drafts[i] {
			if failure.Path = f.path; old != nil && failure.Op == "open" {
				failure.Op = "make a file in the same folder, with which to replace"
			}
			return failure
		} else if err != nil {
			return err
		}
	}
	for i, target := range targets {
		if target == "" {
			continue
		} else if err := os.Rename(drafts[i], target); err != nil {
			return err
		} else if err := durable.SyncDir(dirOf(target) + "."); errors.Is(err, fs.ErrPermission) {
			if err := system.SyncAll(); err != nil {
				return err
			}
		} else if err != nil && !errors.Is(err, syscall.EINVAL) {
			return err
		}
	}
	return nil
}

// checkDistinct refuses outputs of which two are one file.
func checkDistinct(paths []string) error {
	for i, path := range paths {
		for _, other := range paths[:i] {
			if sameTarget(path, other) {
				return badInput("%s and %s are one file, or would be on some disks, and one file cannot hold both", other, path)
			}
		}
	}
	return nil
}

// sameTarget reports whether writing to two paths would put one's contents in the place of the other's, or join them.
func sameTarget(a, b string) bool {
	if isStdout(a) && isStdout(b) {
		return true
	}
	a, _, _ = findTarget(a)
	b, _, _ = findTarget(b)
	return a != "" && b != "" && alike(a, b) && sameFile(dirOf(a)+".", dirOf(b)+".")
}

// dirOf returns all of a path but its last name. It is not cleaned, since ".." may follow a link.
func dirOf(path string) string {
	dir, _ := filepath.Split(path)
	return dir
}

// findTarget follows links to the plain file that a path stands for, and says what is there now, if anything.
// The target is empty if there can be no such file, or if the path names an open descriptor, as /dev/stdout does.
func findTarget(path string) (target string, old fs.FileInfo, err error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() || path == "" {
		return "", nil, nil
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) { // as for links that go round
		return "", nil, err
	}
	for !strings.HasPrefix(path, "/dev/fd/") && !strings.HasPrefix(path, "/proc/") && path != "/dev/stdout" {
		next, notLink := os.Readlink(path)
		if notLink != nil {
			old, err = writableFile(path)
			return path, old, err
		} else if !filepath.IsAbs(next) {
			next = dirOf(path) + next
		}
		path = next
	}
	return "", nil, nil
}

// writableFile describes the file at path, if there is one. A rename would replace even one that is write-protected.
func writableFile(path string) (fs.FileInfo, error) {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	return f.Stat()
}

func writeDraft(path string, old fs.FileInfo, write func(io.Writer) error) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	if old != nil {
		inherit(f, old)
	}
	if err = write(f); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// inherit gives a draft the group, owner and permissions of the file that it replaces, as far as this user and this file system can.
func inherit(draft *os.File, old fs.FileInfo) {
	system.InheritOwner(draft, old)
	_ = draft.Chmod(old.Mode().Perm())
}

// isStdout reports whether a path leads to the file or pipe that is this process's standard output.
func isStdout(path string) bool {
	named, err := os.Stat(path)
	stdout, _ := os.Stdout.Stat()
	return err == nil && os.SameFile(named, stdout) && named.Mode()&fs.ModeCharDevice == 0
}

func writeStream(out outputFile) error {
	if isStdout(out.path) { // opening it again would empty a file that the shell appends to
		stdoutHasFile = true
		return out.write(os.Stdout)
	}
	f, err := os.OpenFile(out.path, os.O_WRONLY|os.O_TRUNC, 0)
	if err != nil {
		return err
	}
	return errors.Join(out.write(f), syncIfFile(f), f.Close())
}

// syncIfFile syncs a stream that turns out to be a plain file, as stdout may.
func syncIfFile(f *os.File) error {
	if info, err := f.Stat(); err != nil || !info.Mode().IsRegular() {
		return nil
	} else if err := f.Sync(); !errors.Is(err, syscall.EINVAL) {
		return err
	}
	return nil
}
