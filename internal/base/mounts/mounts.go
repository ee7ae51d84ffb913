// Package mounts tells a disk from the bare mount point that is left when it is unmounted.
package mounts

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// ErrUnmounted reports a disk that is not where it was.
var ErrUnmounted = errors.New("a disk is no longer mounted")

// IsPoint reports whether a disk that answers is mounted at dir.
func IsPoint(dir string) bool {
	own, err := os.Lstat(dir)
	if err != nil || !own.IsDir() {
		return false
	}
	above, err := os.Stat(dir + "/..")
	return err == nil && own.Sys().(*syscall.Stat_t).Dev != above.Sys().(*syscall.Stat_t).Dev || isMountRoot(dir)
}

// Points are the mount points that a path has led through.
type Points []point

// A point is a mount point, and the part of a path that led through it.
type point struct {
	dir, step string
	beneath   string // the other mounts at dir that the disk lay over, one to a line
}

// hasDisk reports whether a disk is mounted at the point, other than those that lay beneath.
func (p point) hasDisk() bool {
	if !IsPoint(p.dir) {
		return false
	} else if p.beneath == "" {
		return true
	}
	stack := stackAt(p.dir)
	return len(stack) > 0 && !slices.Contains(strings.Split(p.beneath, "\n"), stack[0])
}

// hiddenAt returns what a point's beneath holds. A disk that is mounted over itself hides nothing.
func hiddenAt(dir string) string {
	stack := stackAt(dir)
	return strings.Join(slices.DeleteFunc(slices.Clone(stack), func(mount string) bool { return mount == stack[0] }), "\n")
}

// isBare reports whether the disk is gone, unless a link has been changed so that the path leads elsewhere.
func (p point) isBare() bool {
	if p.hasDisk() {
		return false
	}
	target, err := filepath.EvalSymlinks(p.step)
	return err != nil || slices.Contains(lineage(target), p.dir)
}

// Of returns those of a path, which need not exist yet. They include those of any links on the way.
func Of(path string) (points Points) {
	path, _ = filepath.Abs(path) // without a working folder, nothing can be opened there either
	for _, step := range slices.Backward(lineage(path)) {
		target, _ := filepath.EvalSymlinks(step) // empty if it does not exist
		for _, dir := range lineage(target) {
			if !points.has(dir) && IsPoint(dir) {
				points = append(points, point{dir, step, hiddenAt(dir)})
			}
		}
	}
	return points
}

func (points Points) has(dir string) bool {
	return slices.ContainsFunc(points, func(p point) bool { return p.dir == dir })
}

// lineage returns an absolute path and the folders above it, but for the root.
func lineage(path string) (dirs []string) {
	for ; len(path) > 1; path = filepath.Dir(path) {
		dirs = append(dirs, path)
	}
	return dirs
}

// Check returns ErrUnmounted unless each still has a disk. That may be another disk, so the caller must judge what is on it.
// The error names no path, since a peer may pass it on to a stranger.
func (points Points) Check() error {
	if slices.ContainsFunc(points, point.isBare) {
		return fmt.Errorf("%w; mount it again, or mount another in its place", ErrUnmounted)
	}
	return nil
}
