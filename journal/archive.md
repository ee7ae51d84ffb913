# Folders: chunks named by their hashes

**What ships.** A file is cut into chunks by a rolling hash, and each chunk is a block that is named by its hash. Listings name the chunks, and one manifest names the whole tree, so one proof covers every byte.
A receipt holds what is needed to check a folder offline. Chunks are never freed. The code is the public package [`archive`](../archive).

## The problem

Blocks hold 1 MiB, and archivists have trees of any size. Adding
one must resume, upload only what changed and stay under 256 MiB, and a receipt
must vouch for the whole tree offline.

## Naming

Chunks could be revisions of blocks named for their place (`path/17`),
or blocks named for their hash. Places need a record of what has been sent, and
upload a renamed file again. With hashes the network is that record: `add` asks
for each chunk's proof and sends the chunk if there is none, so resuming has no
state to lose or to trust. One proof, the manifest's, then covers every byte.
The costs are a read before each write, and that nothing collects unused chunks:
pruning a folder's old manifests frees only the manifests.

A writer can put other bytes under a chunk's name. Readers check the hash and fall
back on the block's log, so that spoils nothing unless the owner then prunes.

## Cutting

With fixed offsets, an insertion changes every later chunk: all of a
1 GiB file, for an edit near its start (by arithmetic; it was not built). A rolling
hash costs little, 4.4 to 4.8 GB/s on one core (`BenchmarkCut`, three runs), because
it skips the first 384 KiB of each chunk. Inserting 9 bytes 1 MB into a 1 GiB file
uploaded 437 KiB.

Small files are a block each. Packing them would save writes, but one changed
file would then upload its neighbours again. It was not tried, since Go's source
tree takes seconds as it is; over slow links it may be worth it.

## Receipts

Receipts hold the listings and chunk lists in the order that a walk asks for
them, so both writing and checking stream, and both are the same walk over a
different source. Holding only the manifest would be smaller, but the checker would
have to cut files exactly as the writer did, for ever, and could not say which file
differs. A receipt shows that the manifest was committed and that the files are the
ones it names. It does not show that the network still has them.

## What it came to

These were measured before `753a175`, one run each against `up`, on 32 cores shared with other work.

| | time | peak RSS |
|---|---|---|
| `add`, Go's source tree (11,478 files, 122 MiB) | 8.5 s | 150 MiB |
| the same again, nothing uploaded | 1.2 s | 94 MiB |
| `restore` of it | 3.4 s | 93 MiB |
| its receipt (784 KB): export, verify | 1.1 s, 0.3 s | 66 MiB, 64 MiB |
| `add`, a file of 1 GiB | 6.0 s | 170 MiB |
| `restore` of it | 2.9 s | 106 MiB |

The program takes 56 MiB to print its version. Transfers have
12 MiB in flight, and the command sets Go's memory limit to 128 MiB.

## Serving

Stored pages get `Content-Security-Policy: sandbox`, without
`allow-scripts`. Allowing scripts in their own origin would keep more old sites
working, but would let a stranger's page send requests from the reader's machine.
A folder's `index.html` does not replace its listing, or `wget -r` and `rclone`
could not find the other files. `wget` saves each listing under that very name, so
`rclone` is the better of the two for a tree that has one.

## Why chunks are never freed

People expect `delete` and `prune` of a folder to give its space back. A chunk may go only if no version of any folder names it, and that is a claim of absence, which no proof can carry.

| option | why, or why not |
|---|---|
| Mark what the catalogue's folders name, and sweep the rest. | An `add` under way relies on chunks that no manifest names yet. A lock with conditional deletes would mend that. But the catalogue and each folder's log are complete only while their cohorts are within f, and with a tenth of the peers bad, 2.6% are not (calculated). Three liars could hide a manifest, and the owner would destroy its files. |
| Count references in each chunk. | That takes a conditional write for every chunk of every version, and those too hold only within f. |
| Name chunks by folder as well as by hash. | Deleting a whole folder would be safe. But old chunks would need another format, nothing would be shared between folders, and pruning still trusts the log. |
| **Keep them, and say so.** | Wasted space can be borne, and a saved folder that loses its bytes cannot. `delete` and `prune` warn when the name is a folder's. |
