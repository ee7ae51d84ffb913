# Keepers

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

**What `03c20a60` has:** `keep`, a loop around the export that also gives back what the network has lost, and `restore --from`, which reads its files.

## The problem

Placement is by hash, so a library could not choose to be the one honest holder of its own collection. An export was such a copy, but had to be run by hand, yielded no file, and could come back only by `import`, as new revisions that no old receipt covers.

## Where the copy lives

| option | why not |
|---|---|
| A peer without seats, with a peer's store | Repair would release its copies as strays, so the code that deletes data would gain an exception. The store's files need our program, and cannot be read while it runs. |
| **An export** | Chosen. It has the listing, the merge with earlier rounds, and `import` already. Its files are plain proofs and bytes. |

The price is two files for each revision, and that every round lists all the proofs from every member. That suits thousands of revisions better than millions. Nothing of it is shared with the spare copies of repair, which live in peers' stores.

## Giving back

Members already take any valid proof with its bytes from anybody, as read repair and `import` need. So no message or rule was added, and a member that knows of an erasure refuses the copy as before.

An export believes a cohort that is sure that it never had a revision. A keeper must not, or many who deny a revision would outvote its one holder. So it takes no revision that is known to have been cut short, and gives back all that it has taken.

An export used to replace a proof with whatever form the network showed. After a loss that could have cost the only stamp, so a dated proof now stays.

## Erasures

A keeper deletes files only for an order that is anchored. One that former members may have forged takes the revisions out of the index, and leaves them on the disk.

At first it deleted before it fetched, to make room. But a prune repeats the newest bytes in a new revision, so if the network lost those just then, the keeper threw away the last copy. To fetch first would only have put that off by a round, or kept erased bytes for as long as anything was lost. It now copies the bytes to each surviving revision that repeats them, and then deletes.

## Not done

`gateway --from`: the gateway's routes each take a client, and would need an interface between.
