package steward_test

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestAStewardWaitsForItsUnmountedDisk(t *testing.T) {
	slow.Test(t)
	onSmallDisk(t, func(disk string) {
		n := newNetwork(t)
		d, other := n.stewards[0], n.stewards[1]
		point := filepath.Join(disk, "point")
		mount := n.mountAt(d, point)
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

func TestAChangeOfCouncilAndItsEpochsWaitForAnUnmountedDisk(t *testing.T) {
	onSmallDisk(t, func(disk string) {
		n, net, point := &network{TB: t}, prooftest.New(5, 7), filepath.Join(disk, "point")
		d := new(daemon)
		d.config.Dir = t.TempDir()
		mount, v := n.mountAt(d, point), net.Verifier()
		changes := home.OpenSuccessions(point, v)
		witness, err := home.OpenWitness(point, v)
		n.must(err)
		save := func() error {
			_, err := witness.Save()
			return errors.Join(err, changes.Save())
		}
		epoch := net.Epoch(proof.Hash{})[0].Epoch
		next := proof.Succession{From: net.NextTerm(), Stewards: net.Genesis.Stewards[:3]}
		for i, steward := range net.Stewards[:3] {
			next.Retiring.Add(i, steward.Sign(next.Digest(net.Genesis.Network)))
		}
		n.must(errors.Join(v.Witness(epoch), v.Follow([]proof.Succession{next}), syscall.Unmount(point, syscall.MNT_DETACH)))
		err = save()
		if files, _ := os.ReadDir(point); err == nil || len(files) > 0 {
			t.Errorf("saving gives %v, and the bare mount point has %v", err, files)
		}
		mount()
		n.must(save())
		restarted := net.Verifier()
		home.OpenSuccessions(point, restarted)
		if _, err := home.OpenWitness(point, restarted); err != nil || len(restarted.Successions()) != 1 || restarted.HighestEpoch() != epoch.Number {
			t.Errorf("the disk has %d changes and epoch %d: %v", len(restarted.Successions()), restarted.HighestEpoch(), err)
		}
	})
}

// mountAt moves a steward to a disk of its own, and returns a function that mounts that again.
func (n *network) mountAt(d *daemon, point string) (mount func()) {
	folder := point + ".disk"
	mount = func() { n.must(syscall.Mount(folder, point, "", syscall.MS_BIND, "")) }
	n.must(errors.Join(os.CopyFS(folder, os.DirFS(d.config.Dir)), os.Mkdir(point, 0o700)))
	mount()
	d.config.Dir = point
	return mount
}

// They cannot tell their disks from older copies.
func TestThreeStewardsWhoseDisksAreMountedAgainWaitForTheFourth(t *testing.T) {
	slow.Test(t)
	onSmallDisk(t, func(disk string) {
		n := newNetwork(t)
		three, fourth := n.stewards[:3], n.stewards[3]
		var mounts []func()
		var logs []*transcript
		for i, d := range three {
			mounts, logs = append(mounts, n.mountAt(d, filepath.Join(disk, strconv.Itoa(i)))), append(logs, d.transcribe())
		}
		n.start(n.stewards...)
		p := n.join(fourth, 4)[0]
		for _, d := range three {
			n.advance(p, d, 1) // so each is through its first wait
		}
		fourth.stop()
		for _, d := range three {
			n.must(syscall.Unmount(d.config.Dir, syscall.MNT_DETACH))
		}
		for _, log := range logs {
			n.eventually("say that the disk is away", func() error { return log.has("takes no part until its disk is back") })
		}
		for _, mount := range mounts {
			mount()
		}
		for _, log := range logs {
			n.eventually("wait for the fourth", func() error { return log.has("cannot tell that from a return from backups") })
		}
		n.start(fourth)
		n.advance(p, fourth, 1)
	})
}
