# Adding an unchanged tree

`add` notes in the home what each file came to, under a hash of its inode, size and both times. A later `add` does not read a file whose stamp still holds. [folders.md](../docs/folders.md#files-that-change) says where that applies.

## The problem

Every file was read twice and hashed three times, at about 4 s a GiB, though nothing had changed.

## Options

| option | why, or why not |
|---|---|
| Compare size and modification time with the last manifest | `touch -r`, and programs that restore the time, would be missed. |
| One fingerprint of the whole tree | One changed file would cost the whole reading again. |
| A map of all files in memory | It takes about 200 MB for a million files (estimated). |
| **A stream of stamps in the order of the index** | It takes no memory, and needs no page of the index from the network. |

No program can set a file's time of last change. But a write through a mapping moves it only when the page was clean, and in tmpfs never. So a file is stamped only at the end of the watch that `add` already keeps, which has excluded writers or written the pages back, and only on file systems where that is enough.
Each stamp's hash covers its own contents, so a damaged one is only a miss. Every chunk is still confirmed with its cohort. If one is not, the whole tree is read as before.

Times are not durable with the bytes, so [a stamp holds for one mounting](bugs/archive-6704.md) of its disk.

| what names a mounting | why, or why not |
|---|---|
| The boot alone, or the file system's id | A disk that is pulled out and put back has the same. |
| The mount's number in `mountinfo` | It is used again at once. |
| The boot and the mount's unique number | It needs Linux 6.8, and differs in each new container. It serves where the next cannot. |
| **The boot, and the inode of the disk's folder in `/sys/fs`** | ext4, XFS and F2FS make that folder anew whenever they take up a disk. |

## Measured

Seconds for an unchanged tree, three alternating runs, with the network and the client on two cores of a busy machine. restic 0.14 had a local repository in memory.

| | `add` | restic |
|---|---|---|
| 101 files, 546 MiB | 0.68, 0.67, 0.73 | 0.65, 0.60, 0.54 |
| Go's source, 11,478 files | 1.59, 1.26, 1.00 | 1.36, 1.16, 1.37 |

Ours still grows with the bytes, at about 1 s a GiB, since it asks for each chunk, and restic's does not. So a large tree is slower than with restic. To stop asking would end `add` as a way to mend a folder.

## What failed

A compressed chunk's proof does not show its plain hash, and we first took any lone revision under one of its names for the chunk. After a `gc`, another writer could put junk there, and `add` then saved a folder that could not be restored. Now only the adder's own lone revision is taken unread.
