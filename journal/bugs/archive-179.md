# archive-179: A mapped file in memory that goes back and forth can be saved as a mixture

Status: fixed. It is what [archive-172](archive-172.md) had left.

**Found by.** An attack on that fix, on the real programs.

**How it showed.** A program took the two ends of a mapped file through the same few values every two milliseconds. In 11 of 80 runs `add` exited with 0, and had saved a pair of values that had never been in the file together.

**Cause.** Two equal readings show that a file was still only if its bytes never return to earlier values.

**Fix.** The second reading is made under a watch, which has two parts. Linux grants a read lease only while nobody has the file open or mapped for writing, on tmpfs too. Without a lease, `add` has the file's dirty pages written back, after which a write through a mapping moves the file's times; it then compares the time of the last change, which no program can set back. Where neither works, the file is refused.

Writing back was the first fix, and did nothing on tmpfs. To refuse every file without a lease would refuse every idle log and database, and other users' files. To hold the lease during the first reading too would hold up a writer for as long as an upload stalls.

We took a lease to cover overlays too. It does not: a mapping whose descriptor is closed holds only the file beneath. Over tmpfs, `add` therefore looks for such mappings in `/proc`, where it cannot see those of other users unless it is root. A search for each file kept an `add` of 2,000 tiny files running for over a minute, so one search now serves a folder, and inotify says when it must be repeated.

**Cost.** `add` waits for a file's unwritten pages to reach the disk. Without a lease, it waits until a file's last change is one step of the disk's clock old: 20 ms, or 2 s on FAT32.

**Test.** Those in `archive/still_linux_test.go`.
