# Telling an unmounted disk from a deletion

**What ships.** `add` looks on disk for each file of the last revision. It refuses if a folder has lost one, other than by a move, and keeps none as it was, unless `--remove` names that folder. It does not ask why.
It also fails if a file that its first look has seen is gone when it uploads.

## The problem

Three bugs had one cause: an empty tree [replaced its folder](replacing.md), then [an empty mount point](bugs/archive-473.md) inside a tree did, and then [one that was touched or held a marker](bugs/archive-625.md).
Each fix guessed from what was left on the disk. But a mount point that was removed or made anew leaves exactly the tree that a deletion does. We first had the earlier `add` write its mount points down, with a guess by a folder's age beside that. Those two had a dozen bugs of their own, in both directions.

## Options

| option | why, or why not |
|---|---|
| Read `/etc/fstab` | It lacks disks that are mounted by hand or by a desktop. |
| Mark mount points in the index | Released programs reject an entry or a manifest with any new bit. |
| Keep the record in the home | A second writer or a restored home would lack it. |
| Keep it in a block that is named after the index | It shipped in `7748687b`. It missed [markers on bind mounts](bugs/archive-920.md) and [disks above the top](bugs/archive-1016.md), and the guess beside it [refused a move on exFAT](bugs/archive-1014.md). |
| **Refuse whenever a folder has lost files and keeps none** | We had rejected this, since each cleared inbox would stop a nightly `add`, and owners would always give `--replace`. But a file that has moved is not lost, and `--remove inbox` confirms one folder and leaves the rest guarded. |

A file counts as kept only if it is unchanged, since a job may have written its log to the bare mount point. So a folder of two files, of which one is edited and one deleted, is refused.

A copy of one of the disk's files on the bare mount point [still passed](bugs/archive-6705.md). So the home also notes the mount points, and below one that has gone nothing counts as kept. Unlike the record that we gave up, this can only add a refusal, and only where files are gone or [differ](bugs/archive-7504.md).

## The top

To add another tree under a name is an ordinary thing to do, and its top keeps nothing.

| option | why, or why not |
|---|---|
| Refuse only a tree with fewer files | It was built first. [As many stray files](bugs/archive-1016.md) passed. |
| Always refuse | Safe, but `add v2 site` after `add v1 site` would need `--remove .`, though nothing is missing from any disk. |
| Pass a tree that has another path than the last | A disk can come back at another mount point. |
| **Look for each of the top's files where it was last added from** | If it is still there, no disk has gone with it. That is seen, and not guessed. |

The home notes that place. A home without the note refuses, so the objection to a record in the home does not apply.

## An index that cannot be read

At first only the number of files was compared, since to add a tree again is how an owner mends a loss. That took "could not find out" for yes.
Now the tree passes only if it comes to the very same root page, which takes one more reading and no network. Any other takes `--replace`.

## A manifest that cannot be read

Its proof still has its hash, so whatever has that hash will do. The home keeps the last manifest that it has added, and the tree is then judged as usual.
Another home makes the manifest again from the tree, with the title and the note that it is given. The date is the only unknown. That lies just before the time in the revision's seq, so each millisecond of one minute is tried.

| option | why not |
|---|---|
| Compare with the last revision that can be read | It lacks the files that the lost one added. |
| Put a hash of the tree in the write's id | A prune repeats the manifest under another id, and only an unchanged tree could pass. |

## What is left

If a gap hides the manifest's proof too, there is nothing to compare with. Only an empty tree or a lone file is then refused, since to add again is promised to work after a write-off.
