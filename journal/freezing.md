# Freezing a collection after a move

**What ships.** `move` has t members of every old cohort store a freeze that the collection's key has signed, and then lists once more. `freeze` does the same by itself, and `freeze --undo` thaws.

## The problem

`move` asked whether the old network could write just now: whether a steward answered, and whether t members of each cohort held no lease. It closed nothing.
With the stewards started again after exit code 0, as a reboot would do, a grantee's `put` exited with 0, and only the peers that the owner had been told to delete had it.

## Options

| option | verdict |
|---|---|
| Tell operators to stop the stewards for good | What we had. The owner does not control their machines. |
| A transaction in the ledger | The usual reason for a move is that the ledger is gone. |
| A freeze as a revision of a special block | It would need votes, and so leases. |
| Members refuse the whole old network's leases | One owner could then stop all other collections. |
| **A signed note in each member's store, which handovers carry** | Chosen. It replaces the questions to stewards and about leases, so a move from a running network is sound too. |

The freeze counts only as the last listing shows it. A page of `Salvaged` has the freeze that was on disk before the page was read, so one set of t members vouches for the freeze, the term, the store and the list.
Those t share an honest member with the t that acknowledge any write, and with the t that any handover merges.

| question | choice | why not otherwise |
|---|---|---|
| What does a frozen member refuse? | Permits, promises, votes, and its signature on an acknowledgement. It keeps the proof. | To refuse only votes lets a write that has them be saved later: `freeze-stops-only-votes`. |
| When does `move` freeze? | Last, once all that it first listed is in the new network. It then imports what has come since. But [first](bugs/archive-3305.md), if it sees the collection being written. | A move that failed for a quota would leave the collection writable nowhere. |
| Is there a dry run? | No. `export` lists and judges the same, and changes nothing. | A second meaning for the exit code 0 of `move` could get old peers deleted. |
| Which freezes does a handover carry? | All that a source has. `Closed` says whether there are any, so a network without them pays one byte. | A collection has blocks under every prefix. |
| Whose freezes does a peer take? | Those of registered collections. A peer that has restarted without stewards has no registry, so the request brings a proof. | Anybody can sign for a collection of their own making, and fill the disk. |
| What about a stolen key? | A freeze holds only while its key is the owner, so `replace-owner` voids it, and [peers note that on disk](bugs/archive-3304.md). The highest serial is a freeze, so no thief can keep an owner from moving. | A freeze that outlived its key would let a thief do what the recovery key cannot undo. |
| Old networks? | Their peers must run this release in any case, since it speaks no other protocol. The freeze needs no level. | |

## A wrong guess

We first had the higher of two serials win, and a move reuse any freeze that it found. A thaw that reached one member, or that a liar has kept, then undoes a later move.
So a move always signs a freeze above the thaw of the highest that t members show, and a thaw is signed only over a freeze that t members of each cohort have. A serial from the clock would have been shorter, and would have made safety rest on the owner's clocks.

## The model

[`freeze.pml`](../model/freeze.pml) has 3 of 4 with one liar, five serials, any number of terms, and lets anything that was signed arrive at any time. `whole` holds in all 117,944 states.
It fails with each of six rules left out: t lists, t sources, the carrying, the refusal to acknowledge, the new serial, and the firm freeze beneath a thaw.

## Cost

`freeze` lists the collection twice, and a thaw once. On 7 peers and 4 stewards that shared four busy cores, three runs of `freeze` took 0.5 to 0.8 s for one block, and 2.9 to 4.0 s for 3,000. `freeze --undo` took 0.6 to 0.8 s, and 1.9 to 2.2 s.
Every permit, promise, vote and acknowledgement looks up one note in the store's index. That was not measured.

Networks that `7748687b` and `b1b6fac` had filled were moved with exit code 0, once their peers ran this release. The first then refused writes when its stewards returned.

## What is left

- A cohort that loses over f members, and goes on in a gap with peers that never heard of the freeze, takes writes. To end that, returning stewards would have to learn of freezes.
- A write that was proven and not yet saved when the freeze came may still be spread by repair, and read in the old network. Its writer was told that the outcome is unknown.
