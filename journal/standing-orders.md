# Which orders stand, at a member

**What ships.** The store walks a block's log once, a page at a time, and keeps a summary if the walk was long. Each later revision brings that up to date. To judge an erasure, a member seeks one order upward from what is to be erased.
No message, record or key of the index changes.

## The problem

A member went by the newest 1,024 orders and 64 tombstones, since anybody can ask it. Plain use passes both: [7000](bugs/store-7000.md), [7001](bugs/store-7001.md), [7002](bugs/store-7002.md).

## What is hidden or deleted

| option | verdict |
|---|---|
| Larger limits | They move the bug. |
| Walk the whole log each time | A writer sets the cost of each request. |
| Keep the summary in the index | An earlier release would move the index on and leave it behind, unnoticed. |
| **Keep it in memory, for long logs only** | Chosen. It has the last cancel, live revision and delete, and the order that hides most. |

Only the chosen one was built. `BenchmarkOrders` has a block with 100,000 tombstones that are orders too. These are means of five requests, on four cores that other tests shared, with the files in the page cache.

| question | the first after a start | later ones |
|---|---|---|
| is a revision hidden | 89 ms | 7 µs |
| a page of orders for an erasure | 1.3 s | 0.4 ms |

Writers get in between the pages, but for the check of a pending erasure, which holds its lock throughout. A read of a block's newest revision asks none of this.
A first draft let a revision that came during the walk count at once. One from beneath a cancel that the walk had yet to find then wiped out the orders above it.

**What is left.** A log is walked again after a cancel that comes late, after the loss of a revision that the summary names, and once 2,048 other long logs have been used since. So a writer that holds back cancels can cause one walk for each.

## Whether an erasure is allowed

That depends on each order's writer and stamp, on the grants and on the date, so no small summary has it.

| option | verdict |
|---|---|
| Keep every standing order in memory | A writer sets the size. |
| Remember how far the block may be erased | Each write, stamp or grant ends that, and costs a walk. |
| Seek upward, and refuse at a limit | Void orders beneath a good one would keep the bytes for ever. |
| **Seek upward, and at a limit say "busy" and remember the place** | Chosen. Orders that are not due are passed over by the index alone, and void ones without a verification. |

A search that has been left for a while begins again before it refuses, since an order that it had passed may have come due.

The store's other limits, of 1,024 rows and 64 lost races, only bound what may pass a full disk or a spent quota at once. An owner whom they refuse gets more tries after a wait.
