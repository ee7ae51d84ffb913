# One key cannot destroy a collection

**What ships.** A delete or a prune is a revision that erases nothing. Members vote for the revision that does erase only once such an order has stood for the collection's retention.
A recovery key skips the wait and replaces the owner. [The manual](../docs/deleting.md) has the commands, and package [`retention`](../internal/protocol/common/retention) the rules.

## The problem

Whoever had the owner's key could erase everything in one command for each block, and the key could not be replaced, since it is the collection's id. A wait in the client is no help, because a thief brings its own client.

None of these choices was a matter of speed, and only the chosen ones were built.

## Where an order waits

| option | verdict |
|---|---|
| Holders erase by themselves when the time is up | One that has missed the cancel erases, and it may be the last holder. Holders would also disagree for a while, which repair and audits take for loss. |
| Orders in the ledger, as a Merkle root over their blocks | Listing and cancelling are trivial. But every delete goes through the stewards to every peer, and whoever finishes a pending erasure lacks its path. |
| One order for a folder's whole space | A prune keeps most of the chunks, so the owner's honest order would let a thief erase those. |
| An order in a block of its own | The target's cohort cannot see that it has been cancelled. |
| **An order in the block's own history, and a second write to erase** | Chosen. Any t voters include an honest one that has the cancel. Repair, audits and release are unchanged, since an erasure is what a prune was. |

The price is two writes for each chunk, and that an order on a live block repeats its content, so a prune now leaves two spare copies where it left one. An order without content would make every read of the newest revision follow a pointer.

## Whose clock

The writer chooses a revision's seq, so it can backdate that. The wait therefore runs from the order's stamp, to the ledger's date, which leases carry. No peer's clock counts, and the client's decides only what it tries.
After a long outage of the stewards stamps are dated early, and the date later leaps. [No wait counts a leap](leaps.md).

## Replacing the owner

| what a proof carries | verdict |
|---|---|
| the registry's signed entry | From 1 to over 20 KB in every bid, where the messages that carry one allow 2. |
| a chain of all owners so far | It grows without bound. |
| **the collection's grant to the recovery key, that key's to the owner, and the owner's to the writer** | Chosen. At most 295 bytes and three signatures, however often the owner changes. Old proofs and plain writes keep their bytes. |

As with any grant, the voters judge whether a key is still good. The chain is why the recovery key cannot itself be changed.

## What is easy to get wrong

- **A thief adds a recovery key,** to a collection that has none, and erases with it. So a late one waits out the retention.
- **A thief keeps changing the entry,** so that a transaction which names its version is always stale. The recovery key has a counter of its own.
- **A thief hides orders** on a million chunks. An order is void once its writer is revoked, so nobody has to find them.
- **A thief hands an erasure to one liar.** A conditional write finishes what it finds pending and signs it anew, and the recovery key's signature needs no wait. So a write asks whether the members would take the order from its own writer, and otherwise finishes it as a plain revision.
- **A revoked writer is granted again.** At first its old orders came back to life, and were due at once. The ledger now dates each grant, and [the orders are marked](giving-orders.md) before it.
- **An export that leaves out what is hidden** lacks chunks that kept revisions need, and lets one stolen key empty the backup. Ours did at first.
- **Nightly prunes** must not restart each other's wait, so all orders since the last cancel stand.

## Hiding

Repair must copy hidden revisions, and anyone may ask as repair does, so peers cannot keep them secret. A member sets one bit when it is asked for such a revision by number, and only then does the client read the log.
A read of the newest revision costs nothing more. A reader that hears only members who lack the order still gets the revision.

## A collection at its quota

With the retention, a prune freed nothing for 30 days. A collection at its quota was stuck for that long, and one from an earlier release has no recovery key, which itself takes 30 days to add.

| option | verdict |
|---|---|
| No wait at the quota | A thief fills the quota, and then erases. |
| The stewards or an inviter allow an early erasure | They cannot tell the owner from a thief, and would gain a power to destroy. |
| A recovery key that works at once after the upgrade | Whoever has the everyday key adds it first. |
| Ask for a larger invitation | It works, and stays. But a job that pruned to make room would stop until a person acts. |
| What waits counts half | Deleting a folder that took 90% leaves 55%, so its corrected copy does not fit. |
| The stewards count both sums, and excuse one quota's worth | Exact, but it needs a second census with its own bounds on liars. Not built. |
| **Each seat excuses what waits, up to its even share of the quota or half of what it holds** | Chosen. No message and no rule of erasure changes, so a thief gains nothing. |

The even share alone would excuse a sixteenth of one block's history among 16 cohorts. Half alone is the fifth option. Together they bound a collection at twice its quota if its names fall by chance, and at three times if they are chosen (calculated).
The price is that much more of the volunteers' disks, which an owner who never runs `gc` keeps taking.

## Telling a thief's orders from the owner's

A stolen key signs as its owner does, so `cancel --by` brought back the owner's own deletes too, and a backup program's old locks. To guess from a block's age or size would miss a thief's order on what was just written.
So `cancel` asks for the time of the theft, and goes by stamps. A cancel ends all of a block's orders, so the same revision restates those that are not picked.
At first they were given again by up to four later writes. A crash in between published what the owner had pruned, and a second run found nothing to do.
A cancel that names a range of orders would leave the others their stamps, but every reader of a log, the store's index and `import` would have to follow ranges. The price of one revision is that all the orders that stay are in force, or all void. Its id [notes what it has picked](giving-orders.md#what-a-cancel-leaves).
For the same reason `orders` leaves nothing out by itself. It sums up, and sorts by what would be erased.

## What is left

A cohort with t bad members can erase with the owner's key at once, and more than f can hide a cancel. A stolen recovery key destroys everything. Nobody is told of an order unless they ask.
