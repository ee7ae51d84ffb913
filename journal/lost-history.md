# History and work that were lost

**What ships.** `33e36b3b` holds, as one commit, all that was done between `7748687b` and it. The separate commits are gone.
So a commit that an entry names may not exist: `git cat-file -e` tells. That is so for the designs that lost in that time too, and for the build of `7748687b` under today's lab. Their figures stand as they were taken, and cannot be repeated from this repository.

## What happened

The work had been kept on an unpublished line of history. CI refused it three times, [twice on a busy host](ci-order.md#a-host-that-is-busy-for-hours) and once for a single test of the stewards. The line was then dropped, and only the files of its main branch were kept.
A second branch, of about 75 commits, had been kept by a merge that changes no file. Nothing of it survived but these notes.

**Our wrong guess was that such a merge is a safe place.** It is only as safe as the branch that carries it, and that branch had never been accepted.
The other mistake was to begin eight designs beside a tree that had yet to land. They used the time and the processors that finding its flaky tests needed.

## What the lost branch had tried

It never passed CI, and no independent record was made of it. An independent reader found three ways to a wrong answer in the part that it read, and a fourth turned up later. So take these figures as leads. They are copied from notes, and **none describes today's product.**

| design | what it gave | what went wrong |
|---|---|---|
| Caches gather readers' nonces under one signed root | The busiest block missed no read, at a p99 of 237, 294 and 225 ms. With 1 MiB, 327. | Reads through caches were 49 of the 78 slowest large reads in `town`. |
| Members give turns on their downlinks | With the other changes, `home` had a p99 of 254 to 303 ms for small reads and 1,343 to 1,655 for large, and a median write of 926. | Repair there ended in time in one run of three. It used about half of an idle line. |
| Confirming through a handover, and beside a caught liar | 0.45% and 0.17% unconfirmed in `town`, against 0.84%, 0.38% and 0.45% | |
| All of those, in `town` | p99 of 174 and 170 ms for small reads, against 195, 215 and 186; and of 344 and 303 for large, against 340, 348 and 332. A third run was void. | Repair took 47 and 98 s. Small gets cost a tenth more. |
| Cohorts of 10 of 16 with 14 holders, stand-ins after 40 s, and even heirs | A simulated year lost 0.15 blocks with 10% liars, and opened 2.9 gaps. Seven holders lost 12 with 1% and 420,000 with 10%. | Three runs of `town` at that size were void, since it took 2.4 times the processor. With signers that hold nothing, "saved" meant that t members had the bytes, and not t holders. |
| 8 of 12 with 7 holders, for the heavy network | 0.009 blocks lost with 1% liars, and 7,600 with 10% | Seats were not whole within the hour. |
| Four stewards with membership agents that store nothing | 40,000 passed. | 100,000 failed. |
| Changing the size of a running network's cohorts; listing without asking every cohort | They worked in their tests. | The first had 300 seeds of the simulator, and the second none. |
