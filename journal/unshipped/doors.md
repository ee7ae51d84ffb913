# One set of files behind every door

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

**What `03c20a60` has:** `lanternpost-s3 --public` shows folders as buckets, and the commands show buckets as folders. Nothing that is stored has changed.

## The problem

Folders were invisible through S3, and objects to `ls`, `find` and `/files`. S3 refused anonymous readers. After `aws s3 rb --force`, the only way back was to cancel all of one key's orders.

## Buckets as folders

| option | why not |
|---|---|
| Keep an index of each bucket | Every put would write it, so a bucket would take one write at a time. |
| Teach each command about objects | `restore` has the rules that keep it from destroying files, and they would be written twice. |
| **Make a folder's index in memory, from the listing** | Chosen. Each command then works as it is. It costs one read for each object, and their entries in memory. |

That cost is why `/files` serves objects and lists no bucket: any stranger could ask. `ls` with no name lists only folders, since it would otherwise be in doubt whenever a cohort of the buckets was.

## Folders as buckets

An index has each folder's entries together, and S3 sorts whole keys, in which `a-b` comes before `a/b`. So a listing sorts one folder at a time, and enters only those that its page can reach. A test compares it with a real bucket of the same keys, under 24 pairs of prefix and delimiter.

We first passed each anonymous read on as the owner's. The front end resets the account after our hook, so that failed. It now gets a policy that lets anybody read, which is also a second guard against writes.
