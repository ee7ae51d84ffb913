# Telling an unmounted disk from a deletion

**What ships.** `add` records which folders of a tree are mount points, in a block beside the chunks. The next `add` looks on disk for each entry of the last revision, and needs `--replace` if one is missing below a recorded mount point that is none now.
It also needs that if a subfolder that had entries is empty and has not changed since before that revision. That rule serves revisions which earlier releases made, and a container in which the bare folder is still a bind mount.

## The problem

Three bugs had one cause: an empty tree [replaced its folder](replacing.md), then [an empty mount point](bugs/archive-473.md) inside a tree did, and then [one that was touched or held a marker](bugs/archive-625.md).
Each fix guessed from what was left on the disk. But a mount point that was removed or made anew leaves exactly the tree that a deletion does. Only the earlier `add` could see the difference, so it has to write that down.

## Options

| option | why, or why not |
|---|---|
| Refuse whenever a folder has lost its entries | Each cleared inbox would stop a nightly `add`, and owners would always give `--replace`. |
| Read `/etc/fstab` | It lacks disks that are mounted by hand or by a desktop. |
| Mark mount points in the index | Released programs reject an entry or a manifest with any new bit. |
| Keep the record in the home | A second writer or a restored home would lack it. |
| **Keep it in a block that is named after the index** | Chosen. Readers never see it. It is saved before the manifest, and racing writers with different trees do not share one. |

## What is left

A revision that an earlier release made has no record until this release adds the tree once with its disks mounted, changed or not. A record that a gap hides counts as none.
Without a record, or where the bare folder is still a bind mount, a mount point that holds a marker [is missed](bugs/archive-920.md). To guess there [refused ordinary trees](bugs/archive-870.md).
A disk that is mounted above the top [is missed](bugs/archive-1016.md). On exFAT the guess by age [can be wrong](bugs/archive-1014.md).
Only `--replace` [clears a record](bugs/archive-871.md), since otherwise every `add` would have to look for one.
If the record cannot be read, `add` is refused only where the top or a subfolder has lost all its entries, since otherwise one stalled cohort would stop every `add` that deletes a file.
