# Freeing a folder's chunks

**What ships.** A chunk that nothing needs is first ordered deleted, which destroys nothing. After [the retention](retention.md), `gc` writes a fence on the folder, marks again, and erases the chunk on condition that the order is still its newest revision.
Package [`reclaim`](../internal/protocol/client/reclaim) has the steps and the argument. It knows nothing of folders, so another format of chunks needs only a `client.Layout`.

## The problem

No space ever came back, and a stranger could read a deleted and pruned file from its chunks. To free a chunk is to claim that nothing needs it, while an `add` may have seen it a moment ago and be about to name it.

## Options

Only the last was built, so the others are reasoned.

| option | verdict |
|---|---|
| Count references | A conditional write for each chunk of every `add`. |
| Spare whatever is young | A laptop can sleep in the middle of an `add` for any time. |
| Close the folder's space, and open another | Our first design, for which the format was made. But every later `add` must read its parent's whole index to reuse old chunks, and every `gc` makes an `add` that is under way upload again. |
| **Order, fence, mark, erase on condition** | An `add` pays nothing unless a fence comes while it runs, and then asks about its chunks once more. |

`add` had to change in three ways. It followed a revision that only repeated its parent without looking at its chunks again. It took any tombstone for the one that it had seen. And it relied on a chunk by an unconfirmed read.

## One way to commit

`add`, S3 and `import` each kept the writer's two rules in their own way, and two of them had holes: a completed upload did not confirm its parts' chunks, and a resumed import wrote manifests over a fence.
`Archive.Commit` now does it for all. It walks what the bytes name, confirms or uploads each chunk, and writes on condition of the base. A caller that has just uploaded everything says so, and pays nothing.
A part of an upload cannot be fenced before it exists, so it is confirmed after its write, and again under the object's name when the upload is completed.

## Who uses a space

A sweep found the users of a space by listing the collection. With seven holders of a copied manifest away for 14 s, the listing had a gap, which the sweep ignored, and it erased the copy's chunks.

| option | verdict |
|---|---|
| Heed the gap | Done, but any other fault of a listing would erase data again. A stale index once did. |
| Refuse to put a copy of a manifest | A block may have any bytes, and earlier releases have stored such copies. |
| Record every user, the owner too | One more block for each folder and each large object, which is never freed. |
| **Record only the further users, and require that the owner was found** | Ordinary writes pay nothing. A sweep that erases reads one more log for each space. |

The roster needs no fence of its own. A sweep reads it after the chunks' orders are confirmed, so a name that enrols later sees those orders when it confirms its chunks.

The listing is still read, and can only add users. At first it was all that protected three kinds:

| kind | what was done | what was not, and why |
|---|---|---|
| A copy by `Client.Put` alone | `Put` enters the name in one common roster if its bytes begin as a manifest or an object. That replaces the calls of `Archive.Enrol` in the command and the gateway. | To find the space's own roster, package `client` would have to read both formats. To refuse such bytes would break programs that copy blocks. |
| An owner whose copy has been added to, since any name with a label passed for an owner | Only the name from which a space follows is its owner. | That rule had been there for folders of earlier releases, whose spaces do not always follow from their names. |
| A copy by an earlier release | Spaces are derived anew, so that those of earlier releases have no owner. Their chunks are kept, unless `gc` has `--trust-listing`. | Nothing but a listing can find a name that nobody recorded, so a census at the upgrade would rest on one too. To tell old chunks by their terms would take the epoch of the raise, and a term can outlast that by two weeks. |

The price is that the flag stays necessary for as long as such a folder is added to. The owner knows what `gc` cannot: whether it has ever copied a manifest.
The parts of an open S3 upload are [found through one entry for the upload](bugs/archive-3300.md).

## Our wrong guesses

- **That chunks should go before their manifests.** A cancel between the two would bring back a folder without files. Manifests go first, and each chunk's order names its folder, so that a crash in between loses no space.
- **That a space belongs to one name.** `get` and `put` copy a manifest, which is how somebody would rename a folder. So the mark reads every small revision of every block.
- **That a listing finds all that an abandoned `add` leaves.** One that was killed after a second left 9 MiB, of which 2 were votes without a proof. `gc` now asks the members for those too.
- **That every order against a needed chunk should be cancelled.** One on an unfinished write was, once the chunk had been written under its next name. The block then looked empty, and its bytes stayed on every member after the folder was erased. [The promise check](outside-check.md) found it. An order that hides nothing saved now stands until the chunk can go. To erase at once would be unsafe, since a read can show a write that was never saved.
- **That a fence, once saved, stays.** In 2 of 400 seeds every disk was wiped while an `add` was stalled, and its condition then held. An `add` whose condition was judged across a gap now asks about its chunks again afterwards.
- **That compaction gives the bytes back.** It waits until half of a file is garbage, so a small secret among live data would stay for ever. Stores now note the files that have erased bytes, and rewrite them at a bounded rate.

## What it measured

These are single runs on `up`, with all 16 nodes and the client on two cores, and the stores in memory.

| | `add` | `delete` | `gc` | all 12 stores, before and after |
|---|---|---|---|---|
| one file of 1 GiB, in 2,058 chunks | 37 s | 12 s | 31 s | 7,204 and 71 MiB |
| 60 MiB, beside 100 MiB that stay | 3.1 s | 1.0 s | 6 s, mostly waiting | 1,128 and 711 MiB |

At first a sweep read one log for each name, and the content of each small block. Most of that time went on checking proofs. A member now says in a listing whether a block may have orders, or older content, and any one member's word makes the sweep look.
These are single runs on four busy cores, with 10,000 small blocks beside a folder of 1 GiB. The client's own processor time, in brackets, is the steadier figure.

| seconds | before | after |
|---|---|---|
| `orders`, with nothing waiting | 9.9 (12.7) | 2.2 (0.4) |
| `gc`, likewise | 11.5 (13.4) | 1.9 (0.3) |
| `delete` of the folder | 6.4 (5.5) | 10.3 (5.1) |
| `gc`, while its chunks wait | 11.0 (14.1) | 8.2 (7.3) |

`delete` has not changed: each chunk takes a log and a conditional write, because its order is what hides it. The mark before an erasure still reads every log, so the argument for safety rests on nothing new.

## How it is tested

`lanternlab sim --sweeps` runs the shipped sweep, members and stores against a model of `add`, with liars, faults, crashes, wrong clocks and a thief. Its judge goes by the votes cast. It finds a lost chunk if the fence is left out. In every third seed a copy of the folder is in no listing, and it finds one if the roster is left out.
`TestOrdersWaitAndSpaceComesBack` does the like with the real `add` on real processes.

## What is left

While any chunk is unneeded, a sweep reads every small block, in case it is a copy of a manifest. Members could say how each begins. Each large S3 object costs a log and a read in every sweep.
A copy that is released, or a proposal that expires, is not noted for rewriting, and a later erasure cannot find it. We saw 300 KB stay so on a former member. To note them all would rewrite most of a large store for each seat that it gives up, since seats share files. To blank them in place needs a log whose replay can tell that from damage.
More than f liars in a manifest's cohort can hide a revision that no later one names as its parent, or let a stale `add` commit.
