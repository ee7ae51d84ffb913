package archive

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/windows"

	"lanternpost.org/lanternpost/internal/base/system"
)

// setTime sets the time of a file, a folder, or a link itself, unless it is zero or beyond this system's range.
func setTime(root *os.Root, name string, t time.Time) error {
	if t.Year() <= 1601 || t.Year() >= 30827 {
		return nil
	}
	f, err := system.OpenAttributes(filepath.Join(root.Name(), name))
	if err != nil {
		return err
	}
	defer f.Close()
	const secondsFrom1601To1970 = 11_644_473_600
	ticks := (t.Unix()+secondsFrom1601To1970)*1e7 + int64(t.Nanosecond())/100
	at := &windows.Filetime{LowDateTime: uint32(ticks), HighDateTime: uint32(ticks >> 32)}
	if err := windows.SetFileTime(windows.Handle(f.Fd()), nil, at, at); err != nil {
		return &fs.PathError{Op: "set the time of", Path: name, Err: err}
	}
	return nil
}

// permOf returns the permissions to store for something on the disk. Go reports that everybody may write
// whatever is not read-only, and a restore on Unix would make that true.
func permOf(info fs.FileInfo) fs.FileMode {
	if info.IsDir() {
		return 0o755
	}
	return info.Mode().Perm() &^ 0o022
}

// hasPerm reports whether something is a plain file, with the permissions that a restore would give it: read-only or not.
func hasPerm(info fs.FileInfo, perm fs.FileMode) bool {
	return info.Mode().IsRegular() && info.Mode()&0o200 == perm&0o200
}

// setDirPerm does nothing, since a folder cannot be made read-only here.
func setDirPerm(*os.File, fs.FileMode) error { return nil }

// replace renames a draft, even over a read-only file, which Windows protects from that.
func replace(root *os.Root, draft, name string) error {
	if info, err := root.Lstat(name); err == nil && hasPerm(info, 0o444) {
		_ = root.Chmod(name, 0o644) // if it fails, so does the rename
	}
	return root.Rename(draft, name)
}

// canSpell reports whether this system would take a stored name for that name, and for nothing else.
// It reads a backslash as a folder's end, a colon as the start of a hidden stream and NUL as a device, and drops a last dot or space.
func canSpell(name string) bool {
	_, err := filepath.Localize(name)
	forbidden := func(c rune) bool { return c < ' ' || strings.ContainsRune(`<>"|?*`, c) }
	return err == nil && name == strings.TrimRight(name, ". ") && !strings.ContainsFunc(name, forbidden)
}

// hardLinked returns the volume and index of a plain file that has several names.
func hardLinked(onDisk string, info fs.FileInfo) (file [2]uint64, linked bool) {
	if !info.Mode().IsRegular() {
		return file, false
	}
	f, err := os.Open(onDisk)
	if err != nil {
		return file, false
	}
	defer f.Close()
	var s windows.ByHandleFileInformation
	err = windows.GetFileInformationByHandle(windows.Handle(f.Fd()), &s)
	return [2]uint64{uint64(s.VolumeSerialNumber), uint64(s.FileIndexHigh)<<32 | uint64(s.FileIndexLow)}, err == nil && s.NumberOfLinks > 1
}

// hasAttributes does not look: everything here has an access control list.
func hasAttributes(string) bool { return false }
