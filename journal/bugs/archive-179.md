# archive-179: A mapped file in memory that goes back and forth can be saved as a mixture

Status: open. It is what [archive-172](archive-172.md) has left, and has been fixed in part.

**Found by.** The tester who attacked that fix, on the real programs.

**How it showed.** A program took the two ends of a mapped file through the same few values every two milliseconds. In 11 of 80 runs `add` exited with 0, and had saved a pair of values that had never been in the file together.

**Cause.** Two equal readings show that a file was still only if its bytes never return to earlier values.

**Fix.** On Linux, `add` first has the file's dirty pages written back. The next write through a mapping then moves the file's time, which `add` notices. That was tested on ext4. Another tester found that it did nothing through an overlay, where `add` now syncs the file instead. It does nothing where no pages are written back, as on tmpfs. There, no number of readings would be enough. To refuse every file that is open for writing would be, but only a file's owner can ask that, and it would refuse every idle log and database.

**Cost.** `add` waits for a file's unwritten pages to reach the disk before it reads them. On an overlay, that is a sync for each file that has been written in the upper layer.

**Test.** `TestAMappedFileThatGoesBackAndForthIsNotSavedAsAMixture` in `archive` passes on ext4, and is skipped elsewhere; so does `TestAMappedFileOnAnOverlayThatGoesBackAndForthIsNotSavedAsAMixture`, which needs root. `TestAMappedFileInMemoryThatGoesBackAndForthIsNotSavedAsAMixture` is marked.

**Meanwhile.** On tmpfs, or on a system other than Linux, a file that a program keeps switching between the same values through a memory mapping can be saved in a state that it never had; stop such a program before you run `add`.
