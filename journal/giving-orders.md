# Only a user gives an order

**What ships.** Whoever signs an order that a user has not just asked it for says so in the write's id. Package [`given`](../internal/protocol/common/given) has the marks, and [`reclaim`](../internal/protocol/client/reclaim/trace.go) reads a log by them.
No message changes, and the earlier release honours every mark that makes an order void. None of these choices was a matter of speed, and only the chosen ones were built.

## The problem

An order counted as its signer's, and was void if that key lacked the right at present. Tests on real processes lost blocks to both rules. A finisher or a fence signed a delete that nobody had asked it for, and a new grant brought void orders back to life.

## Finishing another key's order

| option | verdict |
|---|---|
| Mark it only if its key is revoked | A thief leaves deletes pending while its key is good, and the owner's next `gc` signs them. |
| Mark it only from level 8 | The same, below that level. The reason to wait was that an older writer takes the marked copy for a rival, and reports a conflict for a write that has taken effect. |
| Have each writer put its key in its ids, so that a copy need not change | A thief does not, and an older `gc` would not look. |
| **Always mark it, and drop its condition** | Chosen. A writer of any release then ends with "unknown". The price is that a delete which another key has finished erases nothing until it is given again. |

## Keeping an order void

| option | verdict |
|---|---|
| Compare its stamp with the grant's date | A stamp is only an upper bound. It stays, since it only voids. |
| A revision that says "this key's orders beneath are void" | It leaves other orders alone, but members, an older `gc` and `import` would all pass over it. |
| **Restate the block's orders with the mark, before the key gets rights** | Chosen. It costs a listing for each grant, and voids other orders on the same names. A grant that only takes rights away, the first grant of a collection, and a new home's takeover need none. |

An order that a cancel has restated rests on its giver and on every key that has restated it, while members see only the last signer. So the two must not be able to differ.
A cancel is marked void if the recovery key signs it, or if a third key has restated the order before. To have `prune` ask the client's view first would not have stopped an older `gc`.

## What a cancel leaves

A cancel ends all orders and restates those that stay as one. That had the canceller's key and a new stamp, so a second run picked it.

| option | verdict |
|---|---|
| Never pick a restated order | A thief hides its own there. |
| Take all beneath that it covers to stay | A picked order that a wider one covers comes back when that is cancelled. |
| A bit in the id for each order | Nightly prunes have more than fit. |
| **Note the pick: a key, and how many revisions down** | Chosen. It is believed only if what it leaves has just the effect of the cancel's own fields. Otherwise the cancel is an order of its signer's, as those of the earlier release are. So is one whose orders' stamps are out of order, which no pick describes. |

S3 versions that are to stay deleted are named again in the cancel's content, and not by a mark, so that older gateways and imports read it right.
A delete of a version that gives no order is listed by `orders` all the same. Otherwise a cancel with flags must either undo what it has not shown, or leave versions deleted in silence.

A gateway that deletes a version also prunes all older ones that are deleted, whoever has deleted them. A cancel that brings one of those back ends that prune, and notes no pick.
To prune only past the key's own deletes was rejected: a writer with no right to prune would block all pruning of the object for good, and older gateways would go on as before.

## The balance of a sweep

Exit code 0 was whatever no error had contradicted. A sweep now [goes through what is left](../internal/protocol/client/reclaim/balance.go), and all that is neither needed nor due later is a doubt.
Below level 8 it puts erasures off, since a late one can land beneath a cancel. What the recovery key names is still erased there, and its chunks too if no revision that could name them is kept.
