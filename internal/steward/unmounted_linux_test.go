package steward_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
)

func TestAStewardWaitsForItsUnmountedDisk(t *testing.T) {
	slow.Test(t)
	onSmallDisk(t, func(disk string) {
		n := newNetwork(t)
		d, other := n.stewards[0], n.stewards[1]
		folder, point := filepath.Join(disk, "steward"), filepath.Join(disk, "point")
		mount := func() { n.must(syscall.Mount(folder, point, "", syscall.MS_BIND, "")) }
		n.must(errors.Join(os.CopyFS(folder, os.DirFS(d.config.Dir)), os.Mkdir(point, 0o700)))
		mount()
		d.config.Dir = point
		log := d.transcribe()
		n.start(n.stewards...)
		p := n.join(other, 4)[0]

		n.must(syscall.Unmount(point, syscall.MNT_DETACH))
		n.eventually("say that the disk is away", func() error {
			n.advance(p, other, 1)
			for _, name := range []string{"consensus/data", "marks", "epochs"} {
				if _, err := os.Stat(filepath.Join(point, name)); err == nil {
					t.Fatalf("it has made %s in the bare mount point", name)
				}
			}
			return log.has("takes no part until its disk is back")
		})
		mount()
		epoch := n.advance(p, other, 1)
		n.eventually("catch up", func() error {
			if n.status(d).Epoch < epoch {
				return errors.New("it is behind")
			}
			return nil
		})
	})
}
