package archive

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
)

func TestStampsSpareReadingAndMissNoChangeOrLoss(t *testing.T) {
	slow.EvenIfShort(t)
	a, m := newArchive()
	dir, stamps := tree(t), t.TempDir()+"/stamps"
	for i := range 600 {
		write(t, fmt.Sprintf("%s/many/%03d", dir, i), fmt.Appendf(nil, "%3000d", i))
	}
	large, err := os.OpenFile(dir+"/large", os.O_RDWR, 0)
	check(t, err)
	var disk unix.Statfs_t
	check(t, unix.Fstatfs(int(large.Fd()), &disk))
	stampable := (&watch{fd: int(large.Fd()), kind: uint32(disk.Type), leased: true}).willShowChanges(0)
	check(t, large.Close())

	notices, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	check(t, err)
	defer unix.Close(notices)
	for _, name := range []string{"large", "many/599"} {
		_, err = unix.InotifyAddWatch(notices, dir+"/"+name, unix.IN_OPEN)
		check(t, err)
	}
	var f *Folder
	addAfter := func(what string, reads bool, change func()) {
		t.Helper()
		change()
		want := snapshot(t, dir)
		time.Sleep(2 * fineTimeStep)
		events := make([]byte, 1<<16)
		unix.Read(notices, events)
		f, err = a.Add(t.Context(), dir, "tree", AddOptions{Stamps: stamps})
		check(t, err)
		if n, _ := unix.Read(notices, events); n > 0 != (reads || !stampable) {
			t.Errorf("after %s, the watched files were opened: %v", what, n > 0)
		}
		expectRestores(t, f, want)
	}
	addAfter("the start", true, func() {})
	addAfter("nothing", false, func() {})
	addAfter("a change that keeps the size and time", false, func() {
		info, err := os.Stat(dir + "/many/001")
		check(t, err)
		write(t, dir+"/many/001", noise(3000))
		check(t, os.Chtimes(dir+"/many/001", time.Time{}, info.ModTime()))
	})
	addAfter("a removal", false, func() { check(t, os.Remove(dir+"/many/002")) })
	addAfter("a write through a mapping", true, func() {
		large, err := os.OpenFile(dir+"/large", os.O_RDWR, 0)
		check(t, err)
		defer large.Close()
		mapped, err := unix.Mmap(int(large.Fd()), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		check(t, err)
		mapped[0]++
		check(t, unix.Munmap(mapped))
	})
	addAfter("a loss", true, func() { m.lose(contentAt(t, f, "many/300")) })
	addAfter("an empty block in a chunk's place", true, func() {
		pack := contentAt(t, f, "many/300")
		m.lose(pack)
		_, err := m.Put(t.Context(), pack.names()[0], nil, client.PutOptions{})
		check(t, err)
	})
	addAfter("junk under a chunk's second name", true, func() {
		pack := contentAt(t, f, "many/300")
		m.lose(pack)
		_, err := m.Put(t.Context(), pack.names()[1], []byte("junk"), client.PutOptions{})
		check(t, err)
		r, err := a.Check(t.Context(), locator{memory: m}, "tree", CheckOptions{})
		if check(t, err); len(r.Lost) == 0 {
			t.Errorf("check takes the junk for the chunk")
		}
	})
	addAfter("damage to the stamps", true, func() { write(t, stamps, noise(1000)) })
}
