package archive

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost.org/lanternpost/internal/base/system"
)

// A draft is a file or link that a restore makes under a name of its own, and renames once it is whole.
// Writing to the real name would go through a link, hard or soft, and would spoil what is there if it failed.
// Its maker holds a lock on a draft of a file, so one that is not locked was left by a restore that was killed.
var draftPattern = regexp.MustCompile(`^\.lanternpost-[0-9a-f]{24}é?$`)

// draftLife is far longer than a living restore leaves a draft untouched, unless the network stalls. It then fails, and can be run again.
const draftLife = time.Minute

// draftStemBytes is the length of the part of a draft's last name that says which file it is for.
const draftStemBytes = len(".lanternpost-") + 8

// draftStem returns what the paths of all drafts of a file begin with.
func draftStem(name string) string {
	return path.Join(path.Dir(name), fmt.Sprintf(".lanternpost-%.4x", sha256.Sum256([]byte(path.Base(name)))))
}

// draftName returns a new name beside name. Its end is random, so no other restore and no stored file has it.
func draftName(name string) string { return draftStem(name) + randomHex(8) }

// outputDraftPattern matches the drafts of the commands that write one file, such as get and cat.
var outputDraftPattern = regexp.MustCompile(`^\.lanternpost-[A-Z2-7]{26}$`)

// isDraft reports whether a name on the disk is a part of some other file. Its info is nil if it has been renamed meanwhile.
func isDraft(name string, info fs.FileInfo) bool {
	return (info == nil || !info.IsDir()) && (draftPattern.MatchString(name) || outputDraftPattern.MatchString(name))
}

// newDraft makes an empty draft beside name, which stays locked until it is closed.
func newDraft(root *os.Root, name string) (file *os.File, draft string, err error) {
	return newLocked(root, func() string { return draftName(name) })
}

func newLocked(root *os.Root, newName func() string) (file *os.File, draft string, err error) {
	for {
		draft = newName()
		if file, err = root.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return nil, "", err
		}
		busy := system.TryLock(file.Fd()) == system.ErrHeld
		if _, err := root.Lstat(draft); !busy && !errors.Is(err, fs.ErrNotExist) {
			return file, draft, nil
		}
		file.Close() // another restore took it for abandoned before we had the lock
	}
}

// ignoresCase reports whether a draft beside name is also found under its name in capitals. It is replaced by tests.
var ignoresCase = func(root *os.Root, name string) (bool, error) {
	file, draft, err := newDraft(root, name)
	if err != nil {
		return false, err
	}
	_, missing := root.Lstat(path.Join(path.Dir(draft), strings.ToUpper(path.Base(draft))))
	return missing == nil, errors.Join(root.Remove(draft), file.Close())
}

// normalizes reports whether a draft beside name is also found with an accent written in another way. It is replaced by tests.
var normalizes = func(root *os.Root, name string) (bool, error) {
	file, draft, err := newDraft(root, name)
	if err != nil {
		return false, err
	}
	defer file.Close()
	if root.Rename(draft, draft+"\u00e9") != nil { // the disk takes no accents
		return false, root.Remove(draft)
	}
	_, missing := root.Lstat(draft + "e\u0301")
	return missing == nil, root.Remove(draft + "\u00e9")
}

// aliasPattern matches the names that FAT32 may give to longer ones as their short aliases, such as LONGNA~1.TXT.
var aliasPattern = regexp.MustCompile(`^[!-~]{0,6}~[0-9]{1,7}(\.[!-~]{1,3})?$`)

// readDir is replaced by tests.
var readDir = fs.ReadDir

// isAlias reports whether a disk that ignores case finds something under a short name that it does not list.
func isAlias(root *os.Root, name string) bool {
	if !aliasPattern.MatchString(path.Base(name)) {
		return false
	} else if _, err := root.Lstat(name); err != nil {
		return false
	} else if ignores, _ := ignoresCase(root, name); !ignores {
		return false
	}
	list, err := readDir(root.FS(), path.Dir(name))
	return err == nil && !slices.ContainsFunc(list, func(e fs.DirEntry) bool { return strings.EqualFold(e.Name(), path.Base(name)) })
}

// eachName visits the names in a folder, as far as it can be read.
func eachName(open func(string) (*os.File, error), dir string, visit func(name string)) {
	folder, err := open(dir)
	if err != nil {
		return
	}
	defer folder.Close()
	for err == nil {
		var names []string
		names, err = folder.Readdirnames(1024)
		for _, name := range names {
			visit(name)
		}
	}
}

// probeLock returns [system.ErrHeld] if a file is locked, nil if it is not, and another error if that cannot be found out.
// It asks for a shared lock, since NFS gives no other to a reader.
func probeLock(root *os.Root, name string) error {
	file, err := root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err = flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB); err == unix.EWOULDBLOCK {
		return system.ErrHeld
	}
	return err
}

// flock is replaced by tests.
var flock = unix.Flock

// removeIfAbandoned goes by a draft's lock. Only where none can be asked for does it go by the time of the draft's last change.
func removeIfAbandoned(root *os.Root, draft string) {
	info, err := root.Lstat(draft)
	var s unix.Stat_t
	switch {
	case err != nil:
	case info.Mode().Type() == fs.ModeSymlink && time.Since(info.ModTime()) > draftLife:
		root.Remove(draft)
	case info.Mode().IsRegular():
		err := probeLock(root, draft)
		if err == nil || err != system.ErrHeld && unix.Lstat(root.Name()+"/"+draft, &s) == nil && time.Since(time.Unix(s.Ctim.Unix())) > draftLife {
			root.Remove(draft)
		}
	}
}

// syncFile is replaced by tests.
var syncFile = (*os.File).Sync

// syncDir makes the names in an open folder durable, and closes it. Some file systems have no way to, and need none.
func syncDir(dir *os.File) error {
	err := syncFile(dir)
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		err = nil
	}
	return errors.Join(err, dir.Close())
}

// makeTarget durably makes a folder, and any that are missing above it.
func makeTarget(dir string, perm fs.FileMode) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || dir == "" || dir == "." {
		return err
	}
	above, _ := filepath.Split(strings.TrimRight(dir, "/")) // not cleaned, since ".." may follow a link
	if above = cmp.Or(above, "."); above == dir {           // a drive that is not there
		return &fs.PathError{Op: "open", Path: dir, Err: fs.ErrNotExist}
	}
	if err := makeTarget(above, fs.ModePerm); err != nil {
		return err
	}
	if err := os.Mkdir(dir, perm); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	parent, err := os.Open(above)
	if errors.Is(err, fs.ErrPermission) {
		return system.SyncAll()
	} else if err != nil {
		return err
	}
	return syncDir(parent)
}
