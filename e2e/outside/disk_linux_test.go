package outside

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

const ownMounts = "OUTSIDE_OWN_MOUNTS"

// withDisks runs a test again in a mount namespace, so that its disks vanish with it however it
// ends. On a machine that has no loop devices to give, the test runs here and is told so.
func withDisks(t *testing.T, test func(t *testing.T, haveDisks bool)) {
	if os.Getenv(ownMounts) != "" {
		test(t, true)
		return
	}
	probe := `truncate -s 8M "$0/image" && mkfs.ext4 -q "$0/image" && mount -o loop "$0/image" "$0" && chattr +i "$0" && dumpe2fs -V`
	if out, err := exec.Command("unshare", "--mount", "sh", "-c", probe, t.TempDir()).CombinedOutput(); err != nil {
		t.Logf("the faults that need a disk of their own are left out: %v: %s", err, out)
		test(t, false)
		return
	}
	runAgain(t, ownMounts+"=yes", "--mount")
}

// runAgain runs this test in a process with one more variable in its environment, and in the namespaces that `unshare` is asked for.
func runAgain(t *testing.T, variable string, namespaces ...string) {
	begin(t)
	args := append(namespaces, os.Args[0], "-test.v", "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$", "-programs="+bin)
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			args = append(args, "-"+f.Name+"="+f.Value.String())
		}
	})
	cmd := exec.Command("unshare", args...)
	cmd.Env = append(os.Environ(), variable)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, err := cmd.CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Fail()
	}
}

// A disk is a real ext4 file system on a loop device, with its journal and tables at the front.
type disk struct {
	t          *testing.T
	image, dir string
	tableBytes uint64
}

var firstFreeBlock = regexp.MustCompile(`(?m)^  Free blocks: (\d+)`)

// newDisk moves a folder that is not in use onto a disk of its own, at the same path.
func newDisk(t *testing.T, dir string) *disk {
	d := &disk{t: t, image: dir + ".image", dir: dir}
	d.run("truncate", "-s", "512M", d.image)
	d.run("mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-N", "4096", "-J", "size=4", "-E", "packed_meta_blocks=1,lazy_itable_init=0", d.image)
	blocks, err := strconv.ParseUint(firstFreeBlock.FindStringSubmatch(d.run("dumpe2fs", d.image))[1], 10, 64)
	must(t, err)
	d.tableBytes = blocks * 4096
	must(t, os.Rename(dir, dir+".before"))
	must(t, os.Mkdir(dir, 0o700))
	d.mount()
	t.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH) })
	d.run("cp", "-a", dir+".before/.", dir)
	d.sync()
	return d
}

func (d *disk) run(argv ...string) string {
	d.t.Helper()
	out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput()
	if err != nil {
		d.t.Fatalf("%q: %v: %s", argv, err, out)
	}
	return strings.TrimSpace(string(out))
}

// sync ignores its result, which may be an error from an earlier fault.
func (d *disk) sync() { exec.Command("sync", "--file-system", d.dir).Run() }

func (d *disk) mount() { d.run("mount", "-o", "loop,errors=continue,commit=600", d.image, d.dir) }

// cutPower stops the file system without flushing its journal, so that what was not synced is gone.
func (d *disk) cutPower() {
	const shutDown, withoutFlush = 0x8004587d, 2
	root, err := os.Open(d.dir)
	must(d.t, err)
	defer root.Close()
	must(d.t, unix.IoctlSetPointerInt(int(root.Fd()), shutDown, withoutFlush))
}

// remount is the start of the machine after a power cut.
func (d *disk) remount() {
	eventually(d.t, "a disk is unmounted", func() error { return unix.Unmount(d.dir, 0) })
	d.mount()
}

// fill takes every free byte.
func (d *disk) fill() (undo func()) {
	ballast, err := os.Create(filepath.Join(d.dir, "ballast"))
	must(d.t, err)
	defer ballast.Close()
	for size, step := int64(0), int64(64<<20); step >= 4096; {
		if unix.Fallocate(int(ballast.Fd()), 0, size, step) == nil {
			size += step
		} else {
			step /= 2
		}
	}
	return func() {
		must(d.t, os.Remove(ballast.Name()))
		d.sync()
	}
}

// protect makes every write fail, also to files that are open, while reads go on.
func (d *disk) protect() (undo func()) {
	exec.Command("chattr", "-R", "+i", d.dir).Run() // files may vanish meanwhile
	return func() {
		eventually(d.t, "a disk takes writes", func() error { return exec.Command("chattr", "-R", "-i", d.dir).Run() })
		d.sync()
	}
}

// fail has the device answer with an I/O error for the contents of all files, and empties their cache.
func (d *disk) fail() (undo func()) {
	d.sync()
	filepath.WalkDir(d.dir, func(path string, entry fs.DirEntry, err error) error {
		if file, err := os.Open(path); err == nil {
			unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			file.Close()
		}
		return nil
	})
	d.limit(d.tableBytes)
	return func() { d.limit(0) }
}

func (d *disk) limit(size uint64) {
	device, err := os.Open(d.run("findmnt", "-n", "-o", "SOURCE", d.dir))
	must(d.t, err)
	defer device.Close()
	info, err := unix.IoctlLoopGetStatus64(int(device.Fd()))
	must(d.t, err)
	info.Sizelimit = size
	must(d.t, unix.IoctlLoopSetStatus64(int(device.Fd()), info))
}

// takesWrites is false once the file system has given up, as it does if an error meets its journal.
func (d *disk) takesWrites() bool {
	file, err := os.Create(filepath.Join(d.dir, "probe"))
	if err != nil {
		return false
	}
	return cmp.Or(file.Sync(), file.Close(), os.Remove(file.Name())) == nil
}

// The faults of a disk are shown to bite, and then a client's own disk loses power just after each command.
func TestWhatACommandHasWrittenOutlastsAPowerCut(t *testing.T) {
	onlyIfLong(t)
	withDisks(t, func(t *testing.T, haveDisks bool) {
		if !haveDisks {
			return
		}
		n := startNetwork(t, 7)
		s := script{t, n, n.newShell().home}
		s.exits(done, "status", "--genesis", n.Genesis)
		d := newDisk(t, s.home)
		at := func(name string) string { return filepath.Join(s.home, name) }
		faultsBite(d, at("canary"))

		source := filepath.Join(n.dir, "source")
		must(t, writeTree(source, "album", 3))
		for _, args := range [][]string{
			{"put", "letter", s.file("letter", []byte("fair copy")), "--proof", at("proof")},
			{"get", "letter", "-o", at("letter")},
			{"add", source, "album", "--receipt", at("receipt")},
			{"restore", "album", at("restored")},
			{"receipt", "album", "-o", at("second-receipt")},
			{"delete", "letter", "--proof", at("proof")},
		} {
			s.exits(done, args...)
			written := func() string {
				all := ""
				for _, name := range []string{"floors", "proof", "letter", "receipt", "second-receipt", "restored/page", "restored/maps/north"} {
					data, _ := os.ReadFile(at(name))
					if name == "floors" { // its first line counts the records, and is allowed to lag behind them
						_, data, _ = bytes.Cut(data, []byte("\n"))
					}
					all += fmt.Sprintln(name, len(data), digest(data))
				}
				return all
			}
			before := written()
			d.cutPower()
			d.remount()
			if after := written(); after != before {
				t.Errorf("%s left\n%sand after a power cut there is\n%s", args[0], before, after)
			}
		}
	})
}

func faultsBite(d *disk, canary string) {
	write := func() error { return os.WriteFile(canary, make([]byte, 100_000), 0o644) }
	read := func() error { _, err := os.ReadFile(canary); return err }
	must(d.t, write())
	d.cutPower()
	if d.remount(); read() == nil {
		d.t.Error("a file that was never synced has outlasted a power cut")
	}
	for _, fault := range []struct {
		begin func() func()
		try   func() error
	}{{d.fill, write}, {d.protect, write}, {d.fail, read}} {
		undo := fault.begin()
		err := fault.try()
		if undo(); err == nil {
			d.t.Error("a fault of the disk had no effect")
		}
		must(d.t, cmp.Or(fault.try(), write()))
	}
}
