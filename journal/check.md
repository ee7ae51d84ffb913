# Checking a collection

`check` is the search of `where`, over any number of names, with [its samples](holding.md). [folders.md](../docs/folders.md#checking-and-mending) describes it.

## The problem

The only true audit was a restore. `where` took one folder, kept every chunk's id in memory, read the list of each large file before it went on, and downloaded every compressed chunk.

## Late members

One member could [make each block wait](bugs/verdict-61.md) for half a minute. A fixed budget for the whole search had been tried, and dropped an honest, busy member for good.
A growing one was then built, in `e7d87ff6`: a member had 12 s, as long again as the others had taken, and 32 ms for each answer. It counted an honest member that was 1 s away for only 11 blocks of 100, so it traded a wait for a wrong answer, and was left out.
The search does read the lists of 64 large files at once, so such a file no longer costs the whole wait by itself.

## Compressed chunks

A compressed chunk's proof does not show that it is the chunk, so `where` reads it. For text that is a whole restore.
`check` asks for the name's log instead. If the cohort confirms that the chunk's first name has only ever had one revision, then that is the one which `add` wrote or read. Otherwise the chunk is read.
So `check` shows that what was added is still there. One case escapes it: a chunk that was saved under a second name and then lost, while another writer of the collection has put other bytes under the first. Nor does it show that a folder which a hostile program has written makes sense.

## Resuming

To skip what an earlier run had checked would report as whole a file that has since been lost. So a resumed check asks again for every proof, and saves only the reading of the disks.

## Mending

| option | why, or why not |
|---|---|
| `add` again | It publishes whatever else is in the copy, which may be what was excluded, and makes a new revision. |
| Cut the whole tree again, and upload the missing hashes | One extra file changes its neighbours' pack. It is used only for pages of the index. |
| **Make each missing pack or chunk from the files that the index names** | It reads only those files. |

A lost list hides the chunks below it, so mending and checking alternate until nothing more is uploaded.

## Speed

One run each, with twelve peers, four stewards and the client all on two cores, over loopback, with data in memory.

| seconds | `check` | `--quick` | `restore` |
|---|---|---|---|
| 546 MiB of random bytes | 3.4 | 1.1 | 3.3 |
| Go's source, 11,478 files | 1.3 | 1.2 | 1.6 |

There the aim of twice the speed of `restore` is missed: seven members hash every byte on the same two cores, and a chunk takes 14 to 21 calls. One request to each member for many chunks would remove most of the calls, and was not built.

A later profile, with seven peers, showed that it would not be enough. Half of all processor time went to the members' reading and hashing of their copies, and `--quick` took only 0.6 s of the 2.2. With loopback held to 400 Mbit/s by `tc`, [`check` is 2.7 times as fast](../docs/performance.md) as `restore`.
