# archive-1016: `add` of a subfolder of a disk does not notice that the disk is away

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** `/mnt/disk` was not mounted, and a job made `/mnt/disk/archive` and wrote a file there. `add /mnt/disk/archive` exited with 0, and the newest revision had none of the 50 files. They stay in the older revisions.

**Cause.** A tree that has lost all its files and has others looks like another tree that is meant to take its place.

**Fix.** The rule for subfolders [holds for the top too](../mounts.md#the-top). At first it did so only if the tree had fewer files than before, which let as many stray files through.

**Cost.** A script that replaces all the files of a flat tree needs `--remove .`.

**Test.** `TestAFlatTreeWhoseDiskIsAwayIsRefused` in `archive`.
