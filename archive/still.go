package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"time"

	"lanternpost.org/lanternpost/proof"
)

// A change leaves a file's times as they were if it comes within one step of their clock.
// That is a tick of the kernel's, which is at most 10 ms, or two seconds on disks that keep no fractions, such as FAT32.
const fineTimeStep, coarseTimeStep = 20 * time.Millisecond, 2*time.Second + 20*time.Millisecond

// A fileState is what any change to a file moves, once a watch has begun.
type fileState struct {
	size              int64
	modified, changed time.Time
}

// confirmContent reads a file again while it is shown to be still, and fails unless it finds the bytes and time that e has.
// So those are a state that the file has had. Two equal readings do not show that, since bytes can go back and forth.
//
// The watch is kept during this reading alone, which waits for no network, because it can hold up a program that wants to write.
// Stampable says that any later change will move the file's times.
func confirmContent(ctx context.Context, file *os.File, e *Entry, mapped *mappings) (stampable bool, _ error) {
	w, err := beginWatch(file, mapped)
	if err != nil {
		return false, err
	}
	defer w.end()
	before, err := w.state()
	if err != nil {
		return false, err
	}
	step := fineTimeStep
	if before.changed.Nanosecond() == 0 {
		step = coarseTimeStep
	}
	age := time.Since(before.changed)
	if age.Abs() < step && !w.excludesWriters() {
		time.Sleep(min(step-age, step))
	}
	hash, again := sha256.New(), io.NewSectionReader(file, 0, e.Size)
	for left := e.Size; left > 0 && err == nil && !w.disturbed(); left -= proof.MaxBlockBytes {
		_, err = io.CopyN(hash, again, min(left, proof.MaxBlockBytes))
		err = cmp.Or(err, context.Cause(ctx))
	}
	if err != nil && err != io.EOF {
		return false, err
	}
	after, err := w.state()
	if err != nil {
		return false, err
	}
	if w.disturbed() || after != before || after.size != e.Size || !after.modified.Equal(e.Modified) || Digest(hash.Sum(nil)) != e.SHA256 {
		return false, errChanged(file)
	}
	return age > step && w.willShowChanges(age), nil
}

func errChanged(file interface{ Name() string }) error {
	return fmt.Errorf("%s changed while it was being read, so no revision was saved; wait until it is still, or exclude it", file.Name())
}
